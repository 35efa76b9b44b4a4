package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Slice;
import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.LastRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The patches that undo a bad write and keep the later ones.
 *
 * <p>The stream spells a later clear as the quads that were then present, which leaves out those
 * that the bad write had deleted. They must not come back.
 */
final class RepairPatch {
  /** The rank of a quad that stays away. Any other has the place of its store. */
  private static final int OVERRIDDEN = Integer.MAX_VALUE;

  private final GatewayClient client;
  private final @Nullable String store;
  private final long bad;
  private final Consumer<String> out;
  private final UndoneWrites writes;
  private final Set<String> clearedGraphs = new HashSet<>();
  private final Set<String> emptiedStores = new HashSet<>();

  /** By store, the headers of prefixes that it gave up while the deleted graphs were empty. */
  private final Map<String, List<String>> laterReleases = new HashMap<>();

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
    writes = new UndoneWrites(bad);
  }

  /** Adds the quads that the bad write deleted, if no later write has named or cleared them. */
  void undelete() throws IOException {
    try (LastRows rows = new LastRows(Path.of(System.getProperty("java.io.tmpdir")))) {
      readLater(line -> add(rows, line, OVERRIDDEN));

      readCleared(line -> add(rows, line, OVERRIDDEN));
      List<List<ChangeLine>> stores = headersByStore();
      for (int place = 0; place < stores.size(); place++) {
        int own = place;
        readDeleted(stores.get(own).getFirst().value(), line -> add(rows, line, own));
      }
      for (int place = 0; place < stores.size(); place++) {
        stores.get(place).forEach(header -> out.accept(header.text()));
        laterReleases.getOrDefault(stores.get(place).getFirst().value(), List.of()).forEach(out);
        printAdditions(rows, place);
      }
    }
  }

  /** Those of the bad write by which a graph that has lost its home goes back to its store. */
  private List<List<ChangeLine>> headersByStore() throws IOException {
    List<List<ChangeLine>> stores = new ArrayList<>();
    read(
        store,
        bad - 1,
        bad,
        line -> {
          switch (line.kind()) {
            case STORE -> stores.add(new ArrayList<>(List.of(line)));
            case RELEASED -> stores.getLast().add(line);
            default -> {}
          }
        });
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

  /** Deletes what the later writes' clears did not find, and then makes those writes again. */
  void replay() throws IOException {
    long through = readLater(_ -> {});
    out.accept("TX .");
    readCleared(line -> out.accept(line.text()));
    out.accept("TC .");
    read(
        store,
        bad,
        through,
        line -> {
          // Of several stores' rows some undone ones may stand, and then need their rollback's too.
          if (!writes.stands(line) && line.isQuad() && store != null) {
            return;
          }
          switch (line.kind()) {
            case CLEARED, EMPTIED, REVERTED -> {}

            default -> out.accept(line.text());
          }
        });
  }

  /**
   * Notes the clears of the later writes that stand, passes on their rows, and gives the last
   * version.
   */
  private long readLater(Consumer<ChangeLine> rows) throws IOException {

    long through =
        read(
            store,
            bad,
            null,
            line -> {
              writes.learn(line);
              if (line.kind() == ChangeLine.Kind.RELEASED) {
                laterReleases
                    .computeIfAbsent(writes.store(), _ -> new ArrayList<>())
                    .add(line.text());
              }
            });
    return read(
        store,
        bad,
        through,
        line -> {
          if (writes.stands(line)) {
            switch (line.kind()) {
              case CLEARED -> clearedGraphs.add(line.value());
              case EMPTIED -> emptiedStores.add(line.value());
              case ADD, DELETE -> rows.accept(line);
              default -> {}
            }
          }
        });
  }

  /** The bad write's deletions from what was cleared later. */
  private void readCleared(Consumer<ChangeLine> rows) throws IOException {
    for (String emptied : emptiedStores) {
      readDeleted(emptied, rows);
    }
    if (!clearedGraphs.isEmpty()) {
      readDeleted(
          store,
          line -> {
            if (clearedGraphs.contains(line.graph())) {
              rows.accept(line);
            }
          });
    }
  }

  private void readDeleted(@Nullable String from, Consumer<ChangeLine> rows) throws IOException {
    read(
        from,
        bad - 1,
        bad,
        line -> {
          if (line.kind() == ChangeLine.Kind.DELETE) {
            rows.accept(line);
          }
        });
  }

  /** Gives the version that it has reached. */
  private long read(
      @Nullable String only, long since, @Nullable Long until, Consumer<ChangeLine> lines)
      throws IOException {
    try (ChangesAnswer stream =
        new ChangesAnswer(
            client,
            "since",
            since,
            "era",
            era,
            "until",
            until,
            "store",
            only,
            "clears",
            since == bad)) {
      era = stream.era();
      for (ChangeLine line = stream.nextLine(); line != null; line = stream.nextLine()) {
        lines.accept(line);
      }
      return stream.through();
    }
  }
}
