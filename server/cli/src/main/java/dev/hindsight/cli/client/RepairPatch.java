package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Slice;
import dev.hindsight.gateway.write.ReturningKeys;
import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.LastRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The patches that undo a bad write and keep the later ones.
 *
 * <p>The stream spells a later removal as the quads that were then present, which leaves out those
 * that the bad write had deleted. They must not come back. The later writes are read twice, since
 * only the last of them tells which have been undone.
 */
final class RepairPatch {
  /** The rank of a quad that stays away. Any other has the place of its store. */
  private static final int OVERRIDDEN = Integer.MAX_VALUE;

  private final GatewayClient client;
  private final @Nullable String store;
  private final long bad;
  private final Consumer<String> out;
  private final LaterWrites later;

  /** The last of the later writes, and the last whose removals are not all known, or 0. */
  private long through;

  private long lastUnrecorded;

  /** That of the last answer, so that all are of one history. */
  private @Nullable Long era;

  /**
   * @param store the only one, or null for all
   * @param out takes the patch's lines
   */
  RepairPatch(GatewayClient client, @Nullable String store, long bad, Consumer<String> out) {
    Usage.require(bad > 0, "a write's version is at least 1");
    this.client = client;
    this.store = store;
    this.bad = bad;
    this.out = out;
    later = new LaterWrites(bad);
  }

  /** Adds the quads that the bad write deleted, if no later write has named or cleared them. */
  void undelete() throws IOException {
    through = read(store, bad, null, List.of("clears", true), later::learn);
    try (LastRows rows = new LastRows(Path.of(System.getProperty("java.io.tmpdir")))) {
      readLater(
          line -> {
            if (later.stands(line) && line.isQuad()) {
              add(rows, line, OVERRIDDEN);
            }
          });
      List<String> stores = storesOfBad();
      for (int place = 0; place < stores.size(); place++) {
        int own = place;
        readMissed(stores.get(own), line -> add(rows, line, OVERRIDDEN));
        readBad(
            stores.get(own),
            List.of(),
            line -> {
              switch (line.kind()) {
                // By these, a graph that has lost its home goes back to its store.
                case STORE, RELEASED -> out.accept(line.text());
                case DELETE -> add(rows, line, own);
                default -> {}
              }
            });
        later.releasesOf(stores.get(own)).forEach(out);
        printAdditions(rows, own);
      }
    }
  }

  private List<String> storesOfBad() throws IOException {
    List<String> stores = new ArrayList<>();
    try (ChangesAnswer stream = ask(store, bad - 1, bad, List.of())) {
      for (ChangeLine line = stream.nextLine();
          line != null && !line.isQuad();
          line = stream.nextLine()) {
        if (line.kind() == ChangeLine.Kind.STORE) {
          stores.add(line.value());
        }
      }
    }
    return stores;
  }

  private void printAdditions(LastRows rows, int wanted) {
    out.accept("TX .");
    rows.drain(
        _ -> true,
        (row, rank) -> {
          if (rank == wanted) {
            out.accept("A" + new String(row.array(), row.offset(), row.length(), UTF_8));
          }
        });
    out.accept("TC .");
  }

  /** Without the letter that says whether it adds or deletes. */
  private static void add(LastRows rows, ChangeLine line, int rank) {
    byte[] bytes = line.text().getBytes(UTF_8);
    rows.add(new Slice().set(bytes, 1, bytes.length - 1), rank);
  }

  /** Deletes what the later writes did not find, and then makes those writes again. */
  void replay() throws IOException {
    through = read(store, bad, null, List.of("clears", true), later::learn);
    out.accept("H %s \"%d\" .".formatted(ReturningKeys.REPLAY, bad));
    out.accept("TX .");
    for (String each : storesOfBad()) {
      readMissed(each, line -> out.accept(line.text()));
    }
    out.accept("TC .");
    readLater(
        line -> {
          // Of several stores' rows some undone ones may stand, and then need their rollback's too.
          if (later.stands(line) || !line.isQuad() || store == null) {
            out.accept(line.text());
          }
        });
  }

  /** Fails if the patch that was given may bring back what a later write has deleted. */
  void requireExact() {
    Usage.require(
        lastUnrecorded == 0,
        "the patch is whole, but may bring back too much: writes up to version %d deleted more triples with no graph than the cluster remembers. Repeat those deletes after you load it"
            .formatted(lastUnrecorded));
  }

  /**
   * The bad write's deletions from a store that a later write would have made, had it found them.
   */
  private void readMissed(String from, Consumer<ChangeLine> rows) throws IOException {
    boolean emptied = later.named(ChangeLine.Kind.EMPTIED, from).contains(from);
    Set<String> cleared = later.named(ChangeLine.Kind.CLEARED, from);
    if (emptied || !cleared.isEmpty()) {
      readBad(
          from,
          List.of(),
          line -> {
            if (line.kind() == ChangeLine.Kind.DELETE
                && (emptied || cleared.contains(line.graph()))) {
              rows.accept(line);
            }
          });
    }
    List<String> runs = later.standing(from, through);
    if (!emptied && !runs.isEmpty()) {
      readBad(
          from,
          runs.stream().flatMap(run -> Stream.of("missed-by", run)).toList(),
          line -> {
            switch (line.kind()) {
              case DELETE -> rows.accept(line);
              case UNRECORDED -> lastUnrecorded = Math.max(lastUnrecorded, line.version());
              default -> {}
            }
          });
    }
  }

  private void readBad(String from, List<?> options, Consumer<ChangeLine> lines)
      throws IOException {
    read(from, bad - 1, bad, options, lines);
  }

  private void readLater(Consumer<ChangeLine> lines) throws IOException {
    read(store, bad, through, List.of(), lines);
  }

  /** Gives the version that it has reached. */
  private long read(
      @Nullable String only,
      long since,
      @Nullable Long until,
      List<?> options,
      Consumer<ChangeLine> lines)
      throws IOException {
    try (ChangesAnswer stream = ask(only, since, until, options)) {
      for (ChangeLine line = stream.nextLine(); line != null; line = stream.nextLine()) {
        lines.accept(line);
      }
      return stream.through();
    }
  }

  private ChangesAnswer ask(
      @Nullable String only, long since, @Nullable Long until, List<?> options) {
    List<@Nullable Object> parameters = new ArrayList<>(options);
    parameters.addAll(Arrays.asList("since", since, "era", era, "until", until, "store", only));
    ChangesAnswer stream = new ChangesAnswer(client, parameters.toArray());
    era = stream.era();
    return stream;
  }
}
