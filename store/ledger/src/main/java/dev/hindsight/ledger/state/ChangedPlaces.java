package dev.hindsight.ledger.state;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The last version that changed each store and graph. It proves that reads of some graphs still
 * hold, however much was written elsewhere.
 */
final class ChangedPlaces {
  private static final int GRAPH_BUCKETS = 16_384;

  /** It knows of every later version. */
  private final long since;

  private final long[] byGraph = new long[GRAPH_BUCKETS];
  private final long[] byStore = new long[Store.MAX_STORES];
  private final long[] vagueByStore = new long[Store.MAX_STORES];
  private final long[] namesByStore = new long[Store.MAX_STORES];
  private long lastClaim;

  ChangedPlaces(long since) {
    this.since = since;
  }

  /**
   * Notes a commit.
   *
   * @param namesChanged whether the record has listed a graph, or changed a claim
   */
  void add(long version, CommitRecord record, boolean namesChanged) {
    for (CommitRecord.GraphHome home : record.graphs()) {
      addGraph(version, home.graph());
      addStore(version, home.store(), namesChanged);
    }
    for (StoreOperation operation : record.operations()) {
      addStore(version, operation.store(), namesChanged);
      // Both give homes to graphs that the record does not list.
      if (namesChanged
          && (operation instanceof GraphHomes.Claim || operation instanceof StoreOperation.Adopt)) {
        lastClaim = version;
      }
    }
    if (record.isVague()) {
      BitSet.valueOf(new long[] {record.wholeStores()}).stream()
          .forEach(store -> byStore[store] = vagueByStore[store] = version);
    }
  }

  void addGraph(long version, Term graph) {
    byGraph[bucket(Digests.hashOf(graph))] = version;
  }

  private void addStore(long version, int store, boolean namesChanged) {
    byStore[store] = version;
    if (namesChanged) {
      namesByStore[store] = version;
    }
  }

  /** Whether no store that the reader can see has been written since it read. */
  boolean isUnchangedFor(ReadSet reads) {
    return reads.version() >= since
        && Store.idsIn(reads.visible()).allMatch(store -> byStore[store] <= reads.version());
  }

  /** The entries that may have changed, without marks. */
  List<Region> doubtful(ReadSet reads) {
    long version = reads.version();
    int[] homes = reads.homes();
    boolean known = version >= since && homes.length > 0;
    boolean storesHold =
        known && Arrays.stream(homes).allMatch(home -> home >= 0 && byStore[home] <= version);
    // Only a vague record changes a graph that it does not list.
    boolean listed =
        known
            && Arrays.stream(homes)
                .allMatch(
                    home -> (home == GraphHomes.NONE ? lastClaim : vagueByStore[home]) <= version);
    List<Region> doubtful = new ArrayList<>();
    for (Region entry : reads.entries()) {
      boolean holds =
          entry.graph() != Region.ANY
              && (storesHold || (listed && byGraph[bucket(entry.graph())] <= version));
      if (!ReadSet.isMark(entry) && !holds) {
        doubtful.add(entry);
      }
    }
    if (Arrays.stream(reads.listedStores())
        .anyMatch(store -> version < since || namesByStore[store] > version)) {
      doubtful.add(ReadSet.GRAPH_NAMES);
    }
    return doubtful;
  }

  private static int bucket(long graphHash) {
    return (int) graphHash & (GRAPH_BUCKETS - 1);
  }

  private List<long[]> tables() {
    return List.of(byGraph, byStore, vagueByStore, namesByStore);
  }

  void encode(Encoder out) {
    out.number(since).number(lastClaim);
    tables().forEach(table -> Arrays.stream(table).forEach(out::number));
  }

  static ChangedPlaces decode(Decoder in) {
    ChangedPlaces places = new ChangedPlaces(in.number());
    places.lastClaim = in.number();
    places.tables().forEach(table -> Arrays.setAll(table, _ -> in.number()));
    return places;
  }
}
