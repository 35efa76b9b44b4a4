package dev.hindsight.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.core.Slice;
import dev.hindsight.rdf.LastRows;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One version that a {@link Chain} spans: its base, with the writes up to there applied. Each term
 * has one spelling, so quads are compared as text.
 */
final class SavedVersion implements AutoCloseable {
  private static final int FILTER_BITS = 1 << 27;

  private final Chain chain;
  private final Path data;
  private final Backup manifest;

  /** The rank of a row is twice its place, and one more if it deletes. The base's have 0. */
  private final LastRows rows = new LastRows(Path.of(System.getProperty("java.io.tmpdir")));

  /** By hash, the quads that a write may have named. The base's others need not wait in rows. */
  private final BitSet named = new BitSet();

  private final Slice row = new Slice();
  private long count;
  private long writtenMillis;

  /** The last version up to one that was committed by some time. It checks all that it needs. */
  SavedVersion(Chain chain, long through, Instant latest) throws IOException {
    this.chain = chain;
    data = Backup.checkedData(chain.folder());
    try {
      manifest = readChanges(through, latest);
    } catch (IOException | RuntimeException failure) {
      rows.close();
      throw failure;
    }
  }

  private Backup readChanges(long through, Instant latest) throws IOException {
    ManifestEditor editor = new ManifestEditor(chain.base());
    ChainReader reader = new ChainReader(chain);
    TimeCut cut = new TimeCut(through, latest);
    long version =
        reader.read(
            chain.base().version(),
            through,
            new Source.Visitor() {

              @Override
              public boolean takes(long next, Instant time) {
                return cut.takes(next, time);
              }

              @Override
              public void line(ChangeLine line) {
                editor.take(line);
                if (line.isQuad()) {
                  String quad = line.quad();
                  named.set(bitOf(quad));
                  add(quad, ++count << 1 | (line.kind() == ChangeLine.Kind.DELETE ? 1 : 0));
                }
              }
            });
    cut.confirm(reader, version);
    writtenMillis = cut.lastMillis();
    return version == chain.base().version() ? chain.base() : editor.at(version);
  }

  private static int bitOf(String quad) {
    return quad.hashCode() & (FILTER_BITS - 1);
  }

  private void add(String quad, long rank) {
    byte[] bytes = quad.getBytes(UTF_8);
    rows.add(row.set(bytes, 0, bytes.length), rank);
  }

  Backup manifest() {
    return manifest;
  }

  /** The date of its last write, or 0 if it is the base. */
  long writtenMillis() {
    return writtenMillis;
  }

  /** Up to which version a cluster with these eras has had the same writes; 0 for another one. */
  long lastVersionSharedWith(Map<Long, Long> others) throws IOException {
    Map<Long, Long> own = chain.hasHead() ? chain.head().eras() : manifest.eras();
    OptionalLong common =
        own.keySet().stream().filter(others::containsKey).mapToLong(Long::longValue).max();
    return common.isEmpty()
        ? 0
        : Stream.of(own, others)
            .flatMap(eras -> eras.entrySet().stream())
            .filter(era -> era.getKey() > common.getAsLong())
            .mapToLong(Map.Entry::getValue)
            .reduce(manifest.version(), Math::min);
  }

  /** The file that has exactly its quads, if there is one. */
  @Nullable Path file() {
    return count == 0 ? data : null;
  }

  /** Hands over each quad once, as a line of N-Quads. */
  void quads(IOConsumer<String> quads) throws IOException {
    try (BufferedReader base =
        Gzip.reader(new GZIPInputStream(Files.newInputStream(data), Gzip.BUFFER_BYTES))) {
      for (String quad = base.readLine(); quad != null; quad = base.readLine()) {
        if (count > 0 && named.get(bitOf(quad))) {
          add(quad, 0);
        } else {
          quads.accept(quad);
        }
      }
    }
    rows.drain(
        _ -> true,
        (quad, rank) -> {
          if ((rank & 1) == 0) {
            quads
                .asConsumer()
                .accept(new String(quad.array(), quad.offset(), quad.length(), UTF_8));
          }
        });
  }

  @Override
  public void close() {
    rows.close();
  }
}
