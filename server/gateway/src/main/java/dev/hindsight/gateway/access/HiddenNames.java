package dev.hindsight.gateway.access;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.regex.Pattern;

/**
 * Keeps the names of stores and of their nodes out of failures, for those who may not read every
 * store. Other failures name only the stores that a request needs.
 */
public final class HiddenNames {
  /**
   * A ledger that waits for stores says so with no mark but these words. Writers and relays pass
   * them on under codes of their own.
   */
  private static final Pattern WAITING =
      Pattern.compile("the ledger (has started again, and )?is waiting for ");

  private HiddenNames() {}

  static boolean mayBeIn(HindsightException failure) {
    return failure.code().httpStatus() == ErrorCode.STORE_UNREACHABLE.httpStatus()
        && WAITING.matcher(failure.getMessage()).find();
  }

  /** The failure as anyone may hear of it. */
  public static HindsightException removedFrom(HindsightException failure) {
    if (!mayBeIn(failure)) {
      return failure;
    }
    return new HindsightException(
        failure.code() == ErrorCode.STORE_UNREACHABLE
            ? ErrorCode.LEDGER_UNREACHABLE
            : failure.code(),
        "the ledger waits for a store; 'hindsight cluster status' names it");
  }
}
