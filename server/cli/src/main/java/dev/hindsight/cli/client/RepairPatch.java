package dev.hindsight.cli.client;

import static dev.hindsight.cli.client.PastWrites.only;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.Store;
import dev.hindsight.cli.client.ChangeLine.Kind;
import dev.hindsight.cli.client.StandingWrites.Revert;
import dev.hindsight.cli.client.StandingWrites.Way;
import dev.hindsight.gateway.write.PatchRepair;
import dev.hindsight.ledger.VersionSpan;
import dev.hindsight.node.config.Usage;
import dev.hindsight.rdf.RowChecksum;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The patch that undoes a bad write and keeps the later ones. In either way, and whatever was
 * repaired before, it leaves a store as its {@link StandingWrites} alone would have.
 *
 * <p>The stream spells a removal as the quads that were then present, which leaves out those that a
 * bad write had deleted. They must not come back.
 */
final class RepairPatch {
  private final PastWrites past;
  private final @Nullable String store;
  private final long bad;
  private final Way way;
  private final Consumer<ChangeLine> out;
  private final MissedDeletes missed;
  private final OwnUndeletes ownUndeletes;
  private final RowChecksum checksum = new RowChecksum();

  /** The last amended replay that had to be worked out anew, or 0. */
  private long lastAmended;

  /**
   * @param store the only one, or null for all
   * @param out takes the patch's lines
   */
  RepairPatch(
      GatewayClient client, @Nullable String store, long bad, Way way, Consumer<ChangeLine> out) {
    Usage.require(bad > 0, "a write's version is at least 1");
    past = new PastWrites(client, store);
    missed = new MissedDeletes(past);
    ownUndeletes = new OwnUndeletes(past, bad, way);
    this.store = store;
    this.bad = bad;
    this.way = way;
    this.out = out.andThen(this::sum);
  }

  private void sum(ChangeLine line) {
    if (line.isQuad()) {
      byte[] bytes = line.text().getBytes(UTF_8);
      checksum.add(bytes, 0, bytes.length);
    }
  }

  void print() throws IOException {
    LaterWrites later = past.after(bad);
    List<String> touched = past.storesOf(bad);
    Set<String> stores = new LinkedHashSet<>(touched);
    if (store != null) {
      stores.add(store);
    }
    // What a delete did not find in a store may have been kept out of that store's repair.
    stores.addAll(way == Way.REPLAY ? later.stores : later.repaired);
    for (String each : List.copyOf(stores)) {
      // That is no reason to drop an operator's edits there.
      if (way == Way.UNDELETE && !touched.contains(each) && hasAmendedReplay(each)) {
        stores.remove(each);
      }
    }
    String purpose = way == Way.REPLAY ? PatchRepair.REPLAYS : PatchRepair.UNDELETES;
    header(purpose, later.all);
    for (String each : stores) {
      header("store", each);
      header(purpose, later.all);
    }
    transaction(() -> {});
    if (way == Way.REPLAY) {
      replay(stores, later);
    } else {
      for (String each : stores) {
        undelete(each);
      }
    }
    header(PatchRepair.CHECKSUM, past.era() + " " + checksum.value());
    transaction(() -> {});
  }

  private boolean hasAmendedReplay(String of) throws IOException {
    return past.repairsOf(of, bad).headers.values().stream()
        .anyMatch(header -> header.kind() == Kind.AMENDED);
  }

  /** Adds the quads that a store should have and lacks. */
  private void undelete(String to) throws IOException {
    try (NetRows wanted = new NetRows();
        NetRows present = new NetRows()) {
      past.read(
          to,
          new VersionSpan(bad - 1, past.after(bad).all.through()),
          List.of(),
          (line, _) -> {
            if (line.isQuad()) {
              present.add(line);
            }
          });
      present.drain(additions(wanted::omit));
      addUndeleted(to, new TreeSet<>(Set.of(bad)), wanted);
    }
  }

  /** Makes the standing writes again, in stores that are taken back to before the bad one. */
  private void replay(Set<String> stores, LaterWrites later) throws IOException {
    if (!later.repaired.isEmpty()) {
      for (String each : stores) {
        try (NetRows wanted = new NetRows()) {
          addUndeleted(each, rework(each, bad, out), wanted);
        }
      }
    } else {
      // All stores have the same standing writes, so each of those is printed whole.
      StandingWrites all = new StandingWrites(later.all, new TreeMap<>(), bad, way);
      for (String each : stores) {
        missed.give(each, bad, later, all.after(bad), out);
      }
      copy(store, later.all, later, all, out);
    }
  }

  /**
   * Adds what should be present of the quads that some undeleted writes, or later ones, have named.
   */
  private void addUndeleted(String to, NavigableSet<Long> deletes, NetRows wanted)
      throws IOException {
    Set<ChangeLine> releases = new LinkedHashSet<>();
    for (Long delete = deletes.pollLast(); delete != null; delete = deletes.pollLast()) {
      try (NetRows rows = new NetRows()) {
        Consumer<ChangeLine> lines =
            line -> {
              if (line.isQuad()) {
                rows.add(line);
              } else if (line.kind() == Kind.RELEASED) {
                releases.add(line);
              }
            };
        past.read(
            to,
            only(delete),
            List.of(),
            (line, _) -> lines.accept(line.isQuad() ? line.as(Kind.ADD) : line));
        deletes.addAll(rework(to, delete, lines));
        rows.drain(additions(wanted::add));
      }
    }
    // By these, a graph that has lost its home goes back to its store.
    header("store", to);
    releases.forEach(out);
    transaction(() -> wanted.drain(out));
  }

  /**
   * Gives the writes that lead from what a store held just before an undone write to what it should
   * hold now. They lack the quads of earlier writes that have since been undeleted, which it names.
   */
  private NavigableSet<Long> rework(String of, long undone, Consumer<ChangeLine> lines)
      throws IOException {
    LaterWrites later = past.after(undone);
    long first =
        past.repairsOf(of, undone).headers.values().stream()
            .filter(header -> header.kind() == Kind.REPLAYED || header.kind() == Kind.AMENDED)
            .mapToLong(header -> VersionSpan.parse(header.value()).after())
            .reduce(undone, Math::min);
    StandingWrites standing =
        new StandingWrites(later.all, past.repairsOf(of, first).headers, bad, way);
    lastAmended = Math.max(lastAmended, standing.lastAmended());
    if (undone == bad) {
      ownUndeletes.check(of, standing);
    }
    Map.Entry<Long, Revert> earlier = standing.reverts.headMap(undone, false).firstEntry();
    if (earlier != null) {
      goBack(of, undone - 1, earlier.getValue(), lines);
      return rework(of, earlier.getKey(), lines);
    }
    Revert overAll = standing.overAll();
    if (overAll != null) {
      goBack(of, undone - 1, overAll, lines);
    }
    missed.give(of, undone, later, standing.after(undone), lines);
    long reached = undone;
    for (long hiding : standing.hiding) {
      copy(of, new VersionSpan(reached, hiding), later, standing, lines);
      missed.give(of, hiding, later, standing.after(hiding), lines);
      reached = hiding;
    }
    copy(of, new VersionSpan(reached, later.all.through()), later, standing, lines);
    return new TreeSet<>(standing.undone.headMap(undone).keySet());
  }

  /** Leads from a store's content at a version to what a revert, which spells all of it, gave. */
  private void goBack(String of, long from, Revert revert, Consumer<ChangeLine> lines)
      throws IOException {
    lines.accept(ChangeLine.BEGIN);
    past.read(
        of,
        new VersionSpan(Math.min(from, revert.version()), Math.max(from, revert.version() - 1)),
        List.of(),
        (line, _) -> {
          if (line.kind() == (from < revert.version() ? Kind.DELETE : Kind.ADD)) {
            lines.accept(line.as(Kind.DELETE));
          }
        });
    lines.accept(ChangeLine.COMMIT);
    past.read(of, only(revert.version()), List.of(), (line, _) -> lines.accept(line));
  }

  private void copy(
      @Nullable String from,
      VersionSpan writes,
      LaterWrites later,
      StandingWrites standing,
      Consumer<ChangeLine> lines)
      throws IOException {
    long reached = writes.after();
    for (LaterWrites.Replacement replacement : later.replacements(writes)) {
      if ((from == null || from.equals(replacement.store()))
          && standing.stands(replacement.version())) {
        copyAsWritten(
            from, new VersionSpan(reached, replacement.version()), later, standing, lines);
        reached = replacement.version();
        complete(replacement, later.all.after(), lines);
      }
    }
    copyAsWritten(from, new VersionSpan(reached, writes.through()), later, standing, lines);
  }

  /**
   * A replacement holds only its difference to what the store then had, with the effects of undone
   * writes. So each quad that any write since has named is given the state that it then had.
   */
  private void complete(
      LaterWrites.Replacement replacement, long undone, Consumer<ChangeLine> lines)
      throws IOException {
    try (NetRows rows = new NetRows()) {
      past.read(
          replacement.store(),
          new VersionSpan(undone - 1, replacement.version()),
          List.of(),
          (line, _) -> {
            if (line.isQuad()
                && (replacement.graph() == null || replacement.graph().equals(line.graph()))) {
              rows.add(line);
            }
          });
      lines.accept(ChangeLine.BEGIN);
      rows.drain(lines);
      lines.accept(ChangeLine.COMMIT);
    }
  }

  private void copyAsWritten(
      @Nullable String from,
      VersionSpan writes,
      LaterWrites later,
      StandingWrites standing,
      Consumer<ChangeLine> lines)
      throws IOException {
    long reached = writes.after();
    for (var emptying : later.emptyings(List.of(writes)).entrySet()) {
      readStanding(from, new VersionSpan(reached, emptying.getKey() - 1), standing, lines);
      reached = emptying.getKey();
      copyEmptying(from, reached, emptying.getValue(), standing, lines);
    }
    readStanding(from, new VersionSpan(reached, writes.through()), standing, lines);
  }

  /**
   * Leaves out the quads of the stores' own graphs that a write has only deleted and put back. A
   * bad write may have added them.
   */
  private void copyEmptying(
      @Nullable String from,
      long version,
      List<String> stores,
      StandingWrites standing,
      Consumer<ChangeLine> lines)
      throws IOException {
    List<String> own = stores.stream().map(Store.GRAPH_PREFIX::concat).toList();
    try (NetRows rows = new NetRows()) {
      for (String each : stores) {
        past.read(
            each,
            only(version),
            List.of("put-back", true),
            (line, _) -> additions(rows::omit).accept(line));
      }
      readStanding(
          from,
          only(version),
          standing,
          line -> {
            if (line.isQuad() && own.contains(line.graph())) {
              rows.add(line);
              return;
            }
            if (line.kind() == Kind.COMMIT) {
              rows.drain(lines);
            }
            lines.accept(line);
          });
    }
  }

  private void readStanding(
      @Nullable String from,
      VersionSpan writes,
      StandingWrites standing,
      Consumer<ChangeLine> lines)
      throws IOException {
    past.read(
        from,
        writes,
        List.of(),
        (line, version) -> {
          if (standing.keeps(version, line)) {
            lines.accept(line);
          }
        });
  }

  /** Fails if the patch that was given may go against a later write. */
  void requireExact() {
    ownUndeletes.requireIndependent();
    Usage.require(
        lastAmended == 0,
        "the patch is whole, but takes the replay of version %d as it was printed. That was edited, or loaded after other writes. Repeat such changes after you load this patch"
            .formatted(lastAmended));
    Usage.require(
        missed.lastUnrecorded() == 0,
        "the patch is whole, but may bring back too much: the cluster does not remember all deletes with no graph up to version %d, or shows them only to a token that reads every store. Repeat those deletes after you load it"
            .formatted(missed.lastUnrecorded()));
  }

  private static Consumer<ChangeLine> additions(Consumer<ChangeLine> to) {
    return line -> {
      if (line.kind() == Kind.ADD) {
        to.accept(line);
      }
    };
  }

  private void header(String name, Object value) {
    out.accept(ChangeLine.of("H %s \"%s\" .".formatted(name, value)));
  }

  private void transaction(Runnable rows) {
    out.accept(ChangeLine.BEGIN);
    rows.run();
    out.accept(ChangeLine.COMMIT);
  }
}
