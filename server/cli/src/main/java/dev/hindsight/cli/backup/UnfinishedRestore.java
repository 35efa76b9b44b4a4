package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.cli.client.Export;
import dev.hindsight.cli.client.GatewayClient;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.codec.digest.DigestUtils;

/** Recognises a restore that was cut off after its data had been committed, or that has ended. */
final class UnfinishedRestore {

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

  /** Whether the cluster has exactly the backup's quads, but for those of some stores. */
  static boolean isIn(GatewayClient client, SavedVersion saved, Set<String> excepted)
      throws IOException {
    Homes homes = saved.manifest().homes();
    AtomicReference<Sum> sum = new AtomicReference<>(Sum.NONE);
    saved.quads(
        line -> {
          String store = excepted.isEmpty() ? null : homes.storeOf(ChangeLine.graphOf(line));
          if (store == null || !excepted.contains(store)) {
            sum.accumulateAndGet(Sum.of(line), Sum::plus);
          }
        });
    Sum wanted = requireNonNull(sum.get());
    Sum present = Sum.NONE;
    for (String store : Backup.stores(client, null).keySet()) {
      if (!excepted.contains(store)) {
        try (Export export = Export.forBackup(client, store, null)) {
          present =
              Gzip.reader(export)
                  .lines()
                  .limit(wanted.lines + 1)
                  .map(Sum::of)
                  .reduce(present, Sum::plus);
        }
      }
    }
    return wanted.equals(present);
  }
}
