package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Slice;
import dev.hindsight.rdf.LastRows;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reduces any number of the change stream's rows to the last about each quad. */
final class NetRows implements AutoCloseable {
  private static final long OMITTED = Long.MAX_VALUE;

  private final LastRows rows = new LastRows(Path.of(System.getProperty("java.io.tmpdir")));
  private long count;

  void add(ChangeLine row) {
    add(row, count++ << 1 | (row.kind() == ChangeLine.Kind.ADD ? 1 : 0));
  }

  /** Without the letter that says whether it adds or deletes. */
  private void add(ChangeLine row, long rank) {
    byte[] bytes = row.text().getBytes(UTF_8);
    rows.add(new Slice().set(bytes, 1, bytes.length - 1), rank);
  }

  /** Leaves a row's quad out, whatever comes before or after. */
  void omit(ChangeLine row) {
    add(row, OMITTED);
  }

  /** Gives them in no order. */
  void drain(Consumer<ChangeLine> to) {
    rows.drain(
        _ -> true,
        (row, rank) -> {
          if (rank != OMITTED) {
            String quad = new String(row.array(), row.offset(), row.length(), UTF_8);
            to.accept(ChangeLine.of(((rank & 1) == 1 ? "A" : "D") + quad));
          }
        });
  }

  @Override
  public void close() {
    rows.close();
  }
}
