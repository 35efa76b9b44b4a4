package dev.hindsight.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Slice;
import dev.hindsight.rdf.LastRows;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.BitSet;
import java.util.stream.Collectors;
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

  private final Path data;
  private final Backup manifest;

  /** The rank of a row is twice its place, and one more if it deletes. The base's have 0. */
  private final LastRows rows = new LastRows(Path.of(System.getProperty("java.io.tmpdir")));

  /** By hash, the quads that a write may have named. The base's others need not wait in rows. */
  private final BitSet named = new BitSet();

  private final Slice row = new Slice();
  private long count;

  /** The last version up to one that was committed by some time. It checks all that it needs. */
  SavedVersion(Chain chain, long through, Instant latest) throws IOException {
    data = Backup.checkedData(chain.folder());
    ManifestEditor editor = new ManifestEditor(chain.base());
    long version =
        new ChainReader(chain)
            .read(
                chain.base().version(),
                through,
                new ChainReader.Visitor() {
                  @Override
                  public boolean takes(Instant time) {
                    return !time.isAfter(latest);
                  }

                  @Override
                  public void line(String line) {
                    if (!editor.takes(line)) {
                      String quad = asExported(line.substring("A ".length()));
                      named.set(bitOf(quad));
                      add(quad, ++count << 1 | (line.startsWith("D") ? 1 : 0));
                    }
                  }
                });
    manifest = version == chain.base().version() ? chain.base() : editor.at(version);
  }

  /**
   * The change stream has blank nodes in brackets. Only a literal, which is an object, may hold a
   * space.
   */
  private static String asExported(String quad) {
    if (!quad.contains("<_:")) {
      return quad;
    }
    int predicate = quad.indexOf(' ') + 1;
    int object = quad.indexOf(' ', predicate) + 1;
    int end = quad.length() - " .".length();
    int graph = quad.lastIndexOf(' ', end - 1) + 1;
    return Stream.of(
            quad.substring(0, predicate - 1),
            quad.substring(predicate, object - 1),
            quad.substring(object, graph - 1),
            quad.substring(graph, end))
        .map(term -> term.startsWith("<_:") ? Backup.nameOf(term) : term)
        .collect(Collectors.joining(" ", "", " ."));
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
