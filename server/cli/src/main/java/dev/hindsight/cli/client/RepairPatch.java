package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.Store;
import dev.hindsight.core.Slice;
import dev.hindsight.gateway.write.PatchReplay;
import dev.hindsight.ledger.VersionSpan;
import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.LastRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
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
  /** The rank of a quad that stays away. In an undelete, others have their store's place. */
  private static final int OVERRIDDEN = Integer.MAX_VALUE;

  // The ranks of one write's rows, whose deletes come first.
  private static final int DELETED = 0;
  private static final int ADDED = 1;

  private static final Path SCRATCH = Path.of(System.getProperty("java.io.tmpdir"));

  private final GatewayClient client;
  private final @Nullable String store;
  private final long bad;
  private final Consumer<String> out;
  private final LaterWrites later;

  /** The last write whose removals are not all known, or 0. */
  private long lastUnrecorded;

  /** That of the last answer, so that all are of one history. */
  private @Nullable Long era;

  /**
   * @param store the only one, or null for all
   * @param through the last of the later writes, or null for the newest
   * @param out takes the patch's lines
   */
  RepairPatch(
      GatewayClient client,
      @Nullable String store,
      long bad,
      @Nullable Long through,
      Consumer<String> out)
      throws IOException {
    Usage.require(bad > 0, "a write's version is at least 1");
    this.client = client;
    this.store = store;
    this.bad = bad;
    this.out = out;
    try (ChangesAnswer stream = ask(store, bad, through, List.of("clears", true))) {
      later = new LaterWrites(bad, stream);
    }
  }

  /** Adds the quads that the bad write deleted, if no later write has named or cleared them. */
  void undelete() throws IOException {
    try (LastRows rows = new LastRows(SCRATCH)) {
      List<String> stores = storesOfBad();
      for (int place = 0; place < stores.size(); place++) {
        int own = place;
        readStanding(
            stores.get(own),
            later.all,
            later.intended(stores.get(own)),
            line -> {
              if (line.isQuad()) {
                add(rows, line, OVERRIDDEN);
              }
            });
        readMissed(
            stores.get(own), later.intended(stores.get(own)), line -> add(rows, line, OVERRIDDEN));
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
            out.accept("A" + text(row));
          }
        });
    out.accept("TC .");
  }

  private static String text(Slice row) {
    return new String(row.array(), row.offset(), row.length(), UTF_8);
  }

  /** Without the letter that says whether it adds or deletes. */
  private static void add(LastRows rows, ChangeLine line, int rank) {
    byte[] bytes = line.text().getBytes(UTF_8);
    rows.add(new Slice().set(bytes, 1, bytes.length - 1), rank);
  }

  /** Deletes what the later writes did not find, and then makes those writes again. */
  void replay() throws IOException {
    out.accept("H %s \"%s\" .".formatted(PatchReplay.HEADER, later.all));
    replayWithout(Map.of());
  }

  /** The same without the writes of some other repairs, which are given by their versions. */
  private void replayWithout(Map<Long, RepairPatch> others) throws IOException {
    deleteMissed(
        each ->
            Stream.concat(later.applied(each).stream(), later.intended(each).stream())
                .flatMap(span -> without(span, others.keySet()).stream())
                .distinct()
                .toList());
    Map<Long, RepairPatch> undone = new HashMap<>(others);
    undone.put(bad, this);
    // The replay of an earlier repair has made such a write again, so it is worked out anew.
    Map<Long, List<LaterWrites.Repair>> outdated =
        later.replays().stream()
            .filter(replay -> undone.keySet().stream().anyMatch(replay.replayed()::has))
            .collect(Collectors.groupingBy(LaterWrites.Repair::version));
    NavigableSet<Long> skipped = new TreeSet<>(others.keySet());
    skipped.addAll(outdated.keySet());
    long reached = bad;
    for (long version : skipped.subSet(bad, false, later.all.through(), true)) {
      copy(new VersionSpan(reached, version - 1));
      reached = version;
      if (!VersionSpan.anyHas(applied(), version)) {
        continue;
      }
      RepairPatch other = others.get(version);
      if (other != null) {
        other.deleteMissed(other.later::intended);
      }
      for (LaterWrites.Repair replay : outdated.getOrDefault(version, List.of())) {
        VersionSpan span = replay.replayed();
        RepairPatch earlier =
            new RepairPatch(client, replay.store(), span.after(), span.through(), out);
        earlier.replayWithout(undone);
        lastUnrecorded = Math.max(lastUnrecorded, earlier.lastUnrecorded);
      }
    }
    copy(new VersionSpan(reached, later.all.through()));
  }

  private static List<VersionSpan> without(VersionSpan span, Set<Long> versions) {
    List<VersionSpan> parts = new ArrayList<>();
    long reached = span.after();
    for (long version : versions.stream().filter(span::has).sorted().toList()) {
      parts.add(new VersionSpan(reached, version - 1));
      reached = version;
    }
    parts.add(new VersionSpan(reached, span.through()));
    parts.removeIf(VersionSpan::isEmpty);
    return parts;
  }

  private void copy(VersionSpan writes) throws IOException {
    long reached = writes.after();
    for (var emptying : later.emptyings(writes).entrySet()) {
      copyWhole(new VersionSpan(reached, emptying.getKey() - 1));
      reached = emptying.getKey();
      copyEmptying(new VersionSpan(reached - 1, reached), emptying.getValue());
    }
    copyWhole(new VersionSpan(reached, writes.through()));
  }

  /**
   * Leaves out the quads of the stores' own graphs that a write has only deleted and put back. The
   * bad write may have added them.
   */
  private void copyEmptying(VersionSpan write, List<String> stores) throws IOException {
    List<String> own = stores.stream().map(Store.GRAPH_PREFIX::concat).toList();
    try (LastRows rows = new LastRows(SCRATCH)) {
      for (String each : stores) {
        try (ChangesAnswer stream =
            ask(each, write.after(), write.through(), List.of("put-back", true))) {
          stream.forEachLine(
              line -> {
                if (line.kind() == ChangeLine.Kind.ADD) {
                  add(rows, line, OVERRIDDEN);
                }
              });
        }
      }
      readStanding(
          store,
          write,
          applied(),
          line -> {
            if (line.isQuad() && own.contains(line.graph())) {
              add(rows, line, line.kind() == ChangeLine.Kind.ADD ? ADDED : DELETED);
              return;
            }
            if (line.kind() == ChangeLine.Kind.COMMIT) {
              printChanges(rows);
            }
            out.accept(line.text());
          });
    }
  }

  private void printChanges(LastRows rows) {
    rows.drain(
        _ -> true,
        (row, rank) -> {
          if (rank != OVERRIDDEN) {
            out.accept((rank == ADDED ? "A" : "D") + text(row));
          }
        });
  }

  private void copyWhole(VersionSpan writes) throws IOException {
    readStanding(store, writes, applied(), line -> out.accept(line.text()));
  }

  /** Of several stores' rows some undone ones may stand, and then need their rollback's too. */
  private List<VersionSpan> applied() {
    return store == null ? List.of(later.all) : later.applied(store);
  }

  private void deleteMissed(Function<String, List<VersionSpan>> writesOf) throws IOException {
    out.accept("TX .");
    for (String each : storesOfBad()) {
      readMissed(each, writesOf.apply(each), line -> out.accept(line.text()));
    }
    out.accept("TC .");
  }

  /** Fails if the patch that was given may bring back what a later write has deleted. */
  void requireExact() {
    Usage.require(
        lastUnrecorded == 0,
        "the patch is whole, but may bring back too much: the cluster does not remember all deletes with no graph up to version %d. Repeat those deletes after you load it"
            .formatted(lastUnrecorded));
  }

  /**
   * The bad write's deletions from a store that a later write would have made, had it found them.
   */
  private void readMissed(String from, List<VersionSpan> writes, Consumer<ChangeLine> rows)
      throws IOException {
    boolean emptied = later.named(ChangeLine.Kind.EMPTIED, writes).contains(from);
    Set<String> cleared = later.named(ChangeLine.Kind.CLEARED, writes);
    if (emptied || !cleared.isEmpty()) {
      readBad(
          from,
          List.of(),
          line -> {
            if (line.kind() == ChangeLine.Kind.DELETE
                && (cleared.contains(line.graph())
                    || (emptied && !line.graph().equals(Store.GRAPH_PREFIX + from)))) {
              rows.accept(line);
            }
          });
    }
    // These also tell whether an emptying was meant for the store's own graph.
    if (!writes.isEmpty()) {
      readBad(
          from,
          writes.stream().flatMap(span -> Stream.of("missed-by", span.toString())).toList(),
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
    try (ChangesAnswer stream = ask(from, bad - 1, bad, options)) {
      stream.forEachLine(lines);
    }
  }

  /** Reads some writes, without the rows of those that do not stand. */
  private void readStanding(
      @Nullable String from,
      VersionSpan writes,
      List<VersionSpan> standing,
      Consumer<ChangeLine> lines)
      throws IOException {
    try (ChangesAnswer stream = ask(from, writes.after(), writes.through(), List.of())) {
      boolean stands = false;
      for (ChangeLine line = stream.nextLine(); line != null; line = stream.nextLine()) {
        if (line.kind() == ChangeLine.Kind.VERSION) {
          stands = VersionSpan.anyHas(standing, line.version());
        }
        if (stands || !line.isQuad()) {
          lines.accept(line);
        }
      }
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
