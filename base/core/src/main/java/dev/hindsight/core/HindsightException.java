package dev.hindsight.core;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An expected failure. It has no stack trace, so refusing under load is cheap. */
public class HindsightException extends RuntimeException {
  private static final String NOT_APPLIED = "the write was not applied: ";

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

  /** The failure of a try that has certainly written nothing. */
  public static HindsightException notApplied(@Nullable String why, @Nullable Throwable cause) {
    return new HindsightException(ErrorCode.WRITE_NOT_APPLIED, NOT_APPLIED + why, cause);
  }

  /** Without the words of {@link #notApplied}, for a write that another try may have applied. */
  public HindsightException withoutVerdict() {
    return getMessage().contains(NOT_APPLIED)
        ? new HindsightException(code, getMessage().replace(NOT_APPLIED, ""), getCause())
        : this;
  }

  public ErrorCode code() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
