package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.RestoredKeys;
import dev.hindsight.wire.Fiber;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Idempotency keys that come back with their writes. An instance collects those of a patch from
 * {@code changes --replay-after}, which makes the writes again that a restore has undone.
 */
public final class ReturningKeys implements AutoCloseable {
  /** The header that begins such a patch. Any other patch may have been edited or inverted. */
  public static final String REPLAY = "replays";

  private static final int PART_BYTES = 16_384 * KeyTable.BARE_KEY_BYTES;
  private static final Pattern BARE_KEY = Pattern.compile("[A-Za-z0-9+/]{43}=");

  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private final Map<Integer, ByteArrayOutputStream> byStore = new TreeMap<>();
  private final Rights rights;
  private boolean replays;

  ReturningKeys(Rights rights) {
    this.rights = rights;
  }

  /** Takes a header of the patch, which is about a store, or none if that is negative. */
  void header(String name, String value, int store) {
    if (name.equals(REPLAY)) {
      // Whoever may give keys can have anyone's write acknowledged and not applied.
      replays = rights.admin() == Rights.ALL;
    } else if (replays && store >= 0 && name.equals("key") && BARE_KEY.matcher(value).matches()) {
      memory.add(3 * KeyTable.BARE_KEY_BYTES);
      byStore
          .computeIfAbsent(store, _ -> new ByteArrayOutputStream())
          .writeBytes(Base64.getDecoder().decode(value));
    }
  }

  /** Call it once the patch has committed. If it fails, the patch can be loaded again. */
  void remember(Call call) {
    byStore.forEach(
        (store, keys) ->
            inParts(keys.toByteArray()).forEach(part -> remember(call, part, 1L << store)));
  }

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

  @Override
  public void close() {
    memory.close();
  }
}
