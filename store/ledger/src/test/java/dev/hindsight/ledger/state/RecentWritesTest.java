package dev.hindsight.ledger.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes to other graphs and stores do not conflict with a read, however many there are. */
class RecentWritesTest {
  private static final Term VALUE = Term.iri("urn:value");
  private static final Term MINE = Term.iri("urn:mine");

  private static final Shard SHARD =
      Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("n")))).shard(0);

  private RecentWrites recent = new RecentWrites();
  private long version;

  @BeforeEach
  void begin() {
    add(write(MINE, 0));
  }

  private static CommitRecordBuilder write(Term graph, int store) {
    return CommitRecord.builder()
        .graph(graph, store)
        .relyOnHomes(store)
        .deleteMany(store, VALUE, 1);
  }

  private void add(CommitRecordBuilder record) {
    recent.add(++version, record.build(new WriteId(0, 0, version)));
  }

  private void addName(CommitRecordBuilder record) {
    recent.addGraph(version + 1);
    add(record);
  }

  private boolean changed(Region... entries) {
    return recent.changed(new ReadSet(1, List.of(entries), 1));
  }

  private boolean changed(Term graph, int home) {
    return changed(Region.of(null, VALUE, null).in(graph), ReadSet.ofGraphIn(home));
  }

  @Test
  void aReadOlderThanTheWindowIsJudgedByItsGraph() {
    for (int i = 0; i < RecentWrites.WINDOW_WEIGHT / 2; i++) {
      add(write(Term.iri("urn:feed" + i % 2), i % 2));
    }
    byte[] saved = encoded();
    recent = RecentWrites.decode(new Decoder(saved));
    assertArrayEquals(saved, encoded());
    assertFalse(changed(MINE, 0));
    assertTrue(changed(Region.of(null, VALUE, null), ReadSet.ofGraphIn(0)));
    add(write(MINE, 0));
    assertTrue(changed(MINE, 0));
  }

  @Test
  void aReadOlderThanTheWindowIgnoresHiddenStores() {
    add(CommitRecord.builder().graph(MINE, 0).deleteMany(0, Term.iri("urn:unread"), 1));
    for (int i = 0; i < RecentWrites.WINDOW_WEIGHT / 2; i++) {
      add(write(Term.iri("urn:hidden"), 1));
    }

    assertFalse(
        recent.changed(
            new ReadSet(1, List.of(Region.of(null, VALUE, null)), 1).under(1, List.of())));
    Encoder saved = new Encoder();
    add(write(MINE, 0));
    recent.encodeByStore(saved);
    recent = RecentWrites.decode(new Decoder(encoded()));
    recent.decodeByStore(new Decoder(saved.toBytes()));
    assertTrue(
        recent.changed(
            new ReadSet(1, List.of(Region.of(null, VALUE, null)), 1).under(1, List.of())));
  }

  private byte[] encoded() {
    Encoder out = new Encoder();
    recent.encode(out);
    return out.toBytes();
  }

  @Test
  void aWideLoadConflictsOnlyWithReadsOfGraphsThatItMayHold() {
    Term unborn = Term.iri("urn:doc:1");
    add(CommitRecord.builder().vague(1));
    assertFalse(changed(MINE, 0));
    assertFalse(changed(unborn, GraphHomes.NONE));
    addName(CommitRecord.builder().claim(new GraphHomes.Claim(GraphPrefix.parse("urn:doc:"), 1)));
    add(CommitRecord.builder().vague(1));
    assertTrue(changed(unborn, GraphHomes.NONE));
    add(CommitRecord.builder().vague(0));
    assertTrue(changed(MINE, 0));
  }

  @Test
  void aGraphWithNoHomeMayBeAmongThoseThatALoadAdopts() {
    addName(CommitRecord.builder().vague(1).adopt(new StoreOperation.Adopt(1, 7, 1)));
    assertTrue(changed(Term.iri("urn:unborn"), GraphHomes.NONE));
  }

  @Test
  void forgottenPredicatesAreNotKept() {
    Term name = Term.iri("urn:" + "p".repeat(1000));
    add(CommitRecord.builder().forget(0, Collections.nCopies(1000, name)));
    Encoder image = new Encoder();
    recent.encode(image);
    assertTrue(image.size() < 500_000, image.size() + " bytes");
  }

  @Test
  void aStoresNamesChangeOnlyWithItsOwnNewGraphs() {
    addName(write(Term.iri("urn:new"), 1));
    add(write(MINE, 0));
    assertFalse(changed(ReadSet.graphNamesOf(0)));
    assertTrue(changed(ReadSet.graphNamesOf(1)));
    assertTrue(changed(ReadSet.GRAPH_NAMES));
  }

  @Test
  void nothingIsProvenAcrossADropOrARebuild() {
    recent.changeEverything(++version);
    assertTrue(changed(MINE, 0));
  }

  @Test
  void aCountHoldsUntilTheGraphHasGrownByItsBound() {
    Region[] count = {ReadSet.ofGrowthUnder(3).in(MINE), ReadSet.ofGraphIn(0)};
    insert(MINE);
    insert(MINE);
    insert(Term.iri("urn:other"));
    add(write(MINE, 0));
    assertFalse(changed(count));
    assertTrue(changed(count[0], count[1], Region.of(null, VALUE, null).in(MINE)));
    insert(MINE);
    assertTrue(changed(count));
  }

  @Test
  void aCountDoesNotOutliveInsertsThatAreNotListedOrAreForgotten() {
    Region[] count = {ReadSet.ofGrowthUnder(1_000_000).in(MINE), ReadSet.ofGraphIn(0)};
    CommitRecordBuilder many = write(MINE, 0);
    for (int i = 0; i <= CommitRecordBuilder.MAX_KEYS; i++) {
      many.insert(SHARD, new Quad(Term.iri("urn:s" + i), VALUE, VALUE, MINE));
    }
    add(many);
    assertTrue(changed(count));
    for (int i = 0; i < RecentWrites.WINDOW_WEIGHT / 2; i++) {
      add(write(Term.iri("urn:other"), 0));
    }
    assertTrue(changed(count));
  }

  private void insert(Term graph) {
    CommitRecordBuilder record = CommitRecord.builder().relyOnHomes(0);
    record.insert(SHARD, new Quad(VALUE, VALUE, VALUE, graph));
    add(record);
  }
}
