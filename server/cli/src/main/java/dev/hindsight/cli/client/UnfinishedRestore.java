package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.ledger.KeyTable;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.codec.digest.DigestUtils;

/** Recognises a restore that was cut off between its data and its idempotency keys. */
final class UnfinishedRestore {

  /** The part of a key that names it. */
  private static final int NAME_BYTES = 16;

  /** Of lines, in any order. */
  private record Sum(long lines, BigInteger digests) {}

  private UnfinishedRestore() {}

  /** Whether the cluster has exactly the backup's quads, and lacks some of its keys. */
  static boolean isIn(GatewayClient client, Backup backup, Path folder) throws IOException {
    if (backup.keys().length == 0) {
      return false;
    }
    Sum wanted;
    try (InputStream saved =
        new GZIPInputStream(Files.newInputStream(folder.resolve(Backup.DATA)))) {
      wanted = sum(saved, Long.MAX_VALUE);
    }
    try (Export present = new Export(client, null)) {
      return wanted.equals(sum(present, wanted.lines + 1))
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

  private static Sum sum(InputStream quads, long mostLines) {
    return new BufferedReader(new InputStreamReader(quads, UTF_8))
        .lines()
        .limit(mostLines)
        .map(line -> new Sum(1, new BigInteger(DigestUtils.sha256(line))))
        .reduce(
            new Sum(0, BigInteger.ZERO),
            (a, b) -> new Sum(a.lines + b.lines, a.digests.add(b.digests)));
  }
}
