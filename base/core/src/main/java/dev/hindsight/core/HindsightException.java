package dev.hindsight.core;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An expected failure. It has no stack trace, so refusing under load is cheap. */
public class HindsightException extends RuntimeException {
  private final ErrorCode code;

  public HindsightException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public HindsightException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.code = code;
  }

  /** Unwraps the failure of a future. Anything unexpected becomes {@code INTERNAL}. */
  public static HindsightException of(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return of(cause);
    }
    return failure instanceof HindsightException known
        ? known
        : new HindsightException(ErrorCode.INTERNAL, failure.toString(), failure);
  }

  public ErrorCode code() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
