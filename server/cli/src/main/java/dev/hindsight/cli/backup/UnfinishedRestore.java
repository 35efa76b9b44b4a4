package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.hindsight.cli.client.Export;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.ledger.KeyTable;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;

/** Recognises a restore that was cut off between its data and its idempotency keys. */
final class UnfinishedRestore {

  /** The part of a key that names it. */
  private static final int NAME_BYTES = 16;

  /** Of lines, in any order. */
  private record Sum(long lines, BigInteger digests) {
    static final Sum NONE = new Sum(0, BigInteger.ZERO);

    static Sum of(String line) {
      return new Sum(1, new BigInteger(DigestUtils.sha256(line)));
    }

    Sum plus(Sum other) {
      return new Sum(lines + other.lines, digests.add(other.digests));
    }
  }

  private UnfinishedRestore() {}

  /** Whether the cluster has exactly the backup's quads, and lacks some of its keys. */
  static boolean isIn(GatewayClient client, SavedVersion saved) throws IOException {
    Backup backup = saved.manifest();
    if (backup.keys().length == 0) {
      return false;
    }
    AtomicReference<Sum> sum = new AtomicReference<>(Sum.NONE);
    saved.quads(line -> sum.accumulateAndGet(Sum.of(line), Sum::plus));
    Sum wanted = requireNonNull(sum.get());
    try (Export present = new Export(client, null)) {
      return wanted.equals(
              Gzip.reader(present)
                  .lines()
                  .limit(wanted.lines + 1)
                  .map(Sum::of)
                  .reduce(Sum.NONE, Sum::plus))
          && !names(
                  client
                      .json(client.request("/keys", "version", present.version()))
                      .required("keys")
                      .binaryValue())
              .containsAll(names(backup.keys()));
    }
  }

  private static Set<ByteBuffer> names(byte[] keys) {
    return IntStream.range(0, keys.length / KeyTable.BARE_KEY_BYTES)
        .mapToObj(key -> ByteBuffer.wrap(keys, key * KeyTable.BARE_KEY_BYTES, NAME_BYTES))
        .collect(Collectors.toSet());
  }
}
