package dev.hindsight.views;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** Ends work on a view that has grown past what it is worth. No client ever sees it. */
final class TooLarge extends HindsightException {
  TooLarge() {
    super(ErrorCode.LIMIT_EXCEEDED, "a view has grown too large");
  }

  /** A view reads more than its query asked for, which may be what has failed. */
  static boolean mayBe(HindsightException failure) {
    return failure.code() == ErrorCode.MEMORY_LIMIT || failure.code() == ErrorCode.LIMIT_EXCEEDED;
  }
}
