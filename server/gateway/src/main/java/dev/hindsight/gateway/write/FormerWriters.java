package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Problem;
import dev.hindsight.wire.Fiber;

/**
 * A user who has lost the right to write may still have a write whose answer was lost. So the
 * refusal of a keyed write says whether its key was used. The key is only looked up, never taken.
 */
public final class FormerWriters {
  private FormerWriters() {}

  /** As {@link Call#require}, with that word added to a refusal. */
  public static void require(Call call, Right right) {
    try {
      call.require(right);
    } catch (HindsightException refusal) {
      if (right != Right.WRITE
          || refusal.code() != ErrorCode.FORBIDDEN
          || call.exchange().header("Idempotency-Key") == null) {
        throw refusal;
      }
      throw new HindsightException(ErrorCode.FORBIDDEN, stateOfKey(call) + refusal.getMessage());
    }
  }

  /** Empty if the ledger cannot be asked now. */
  private static String stateOfKey(Call call) {
    try {
      String key = new IdempotencyKey(call, () -> "").text();
      call.enter(Admission.Kind.WRITE, "", Call.USUAL_TIMEOUT_MILLIS);
      return Fiber.await(call.backend().writer().recall(key)).isPresent()
          ? Problem.KEY_APPLIED
          : Problem.KEY_UNUSED;
    } catch (HindsightException failure) {
      return failure.getMessage().startsWith(Problem.KEY_USED) ? Problem.KEY_APPLIED : "";
    }
  }
}
