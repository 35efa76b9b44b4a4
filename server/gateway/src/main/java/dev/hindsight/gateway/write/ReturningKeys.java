package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.RestoredKeys;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Idempotency keys that come back with their writes, in a restore or a replay. */
public final class ReturningKeys {
  private static final int PART_BYTES = 16_384 * KeyTable.BARE_KEY_BYTES;

  private ReturningKeys() {}

  /** Bare keys, in parts of which each makes one entry of the ledger's log. */
  public static List<byte[]> inParts(byte[] bare) {
    return IntStream.iterate(0, from -> from < bare.length, from -> from + PART_BYTES)
        .mapToObj(from -> Arrays.copyOfRange(bare, from, Math.min(bare.length, from + PART_BYTES)))
        .toList();
  }

  /** Gives the ledger the bare keys of writes to some stores, and returns the version. */
  public static long remember(Call call, byte[] keys, long stores) {
    Outcome outcome =
        Fiber.await(
            call.backend()
                .ledger()
                .submit(new Command.Remember(RestoredKeys.ofBare(keys, stores))));
    if (outcome instanceof Outcome.Refused refused) {
      throw new HindsightException(
          ErrorCode.WRITE_OUTCOME_UNKNOWN,
          "the idempotency keys were not taken: " + refused.message());
    }
    return ((Outcome.Committed) outcome).version();
  }
}
