package dev.hindsight.catalog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private static final List<String> LEFT = List.of("a", "b", "c");
  private static final List<String> RIGHT = List.of("d", "e", "f");
  private static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("drugs", List.of(LEFT, LEFT, LEFT)))
          .with(new LayoutChange.AddStore("genes", List.of(RIGHT)));
  private static final WriteId ID = new WriteId(0, 1, 2);
  private static final Term NAME = Term.iri("http://example.org/name");

  private static CommitRecord insert(int store, String subject) {
    Term iri = Term.iri(subject);
    return CommitRecord.builder()
        .insert(
            LAYOUT.shardFor(store, iri.hash()),
            new Quad(iri, NAME, Term.string("x"), LAYOUT.store(store).graph()))
        .build(ID);
  }

  private static byte[] bytes(Catalog catalog) {
    Encoder out = new Encoder();
    catalog.encode(out);
    return out.toBytes();
  }

  @Test
  void contentBytesBoundTheEncodingAndSurviveIt() {
    Random random = new Random(1);
    Layout layout =
        Layout.EMPTY
            .with(new LayoutChange.AddStore("a", List.of(List.of("n"))))
            .with(new LayoutChange.AddStore("b", List.of(List.of("n"))));
    Catalog catalog = Catalog.of(layout);
    for (int step = 0; step < 2_000; step++) {
      Map<Long, Long> heaviest = new HashMap<>();
      random.longs(random.nextInt(70)).forEach(hash -> heaviest.put(hash, 1L << 40));
      Degrees degrees = new Degrees(1L << 40, 1, heaviest);
      CommitRecord.Effect effect =
          new CommitRecord.Effect(
              random.nextInt(2),
              Term.iri("urn:p" + random.nextInt(300)),
              Namespaces.of(random.ints(1 + random.nextInt(9)).toArray()),
              Namespaces.of(random.ints(random.nextInt(9)).toArray()),
              random.nextInt(-100, 200),
              random.nextInt(9) == 0 ? new Counts(1L << 40, degrees, degrees) : null,
              null);
      CommitRecord.GraphHome home =
          new CommitRecord.GraphHome(Term.iri("urn:g" + random.nextInt(99)), 0);
      catalog =
          catalog.apply(
              new CommitRecord(
                  new WriteId(0, 0, step), new int[0], List.of(home), List.of(effect), 0));
    }
    Encoder out = new Encoder();
    catalog.encode(out);

    assertTrue(out.size() <= catalog.contentBytes() && catalog.contentBytes() < 2L * out.size());
    assertEquals(catalog.contentBytes(), Catalog.decode(new Decoder(out.toBytes())).contentBytes());
  }

  @Test
  void everyKeyHasOneShardAfterAnySplits() {
    Random random = new Random(1);
    Layout layout = LAYOUT;
    for (int split = 0; split < 20; split++) {
      layout = layout.with(new LayoutChange.SplitShard(layout.shardFor(0, random.nextLong()).id()));
      for (long hash : new long[] {0, -1, Long.MIN_VALUE, random.nextLong(), random.nextLong()}) {
        assertEquals(
            List.of(layout.shardFor(0, hash)),
            layout.shardsOf(0).stream().filter(shard -> shard.owns(hash)).toList());
      }
    }
  }

  @Test
  void halvesOfASplitShardStartFromItsLastCommit() {
    Catalog catalog =
        Catalog.of(LAYOUT)
            .apply(insert(1, "urn:g:1"))
            .apply(new Change.Setting("k", "v"))
            .apply(new LayoutChange.SplitShard(3));

    assertEquals(
        List.of(1L, 1L),
        catalog.layout().shardsOf(1).stream()
            .map(shard -> catalog.lastCommit(shard.id()))
            .toList());
    assertTrue(catalog.layout().shard(3).retired());
  }

  @Test
  void aMirrorFollowsWithoutMakingWritesStale() {
    Layout mirrored = LAYOUT.with(new LayoutChange.AddMirror("drugs", "genes"));

    assertEquals(
        RIGHT.stream().map(node -> new Shard.Follower(node, 1)).toList(),
        mirrored.shard(2).followers());
    assertEquals(LAYOUT.shard(2).epoch(), mirrored.shard(2).epoch());
    assertEquals(
        LAYOUT.shards(), mirrored.with(new LayoutChange.DropMirror("drugs", "genes")).shards());
  }

  @Test
  void impossibleLayoutChangesAreRefused() {
    for (LayoutChange change :
        List.of(
            new LayoutChange.AddStore("drugs", List.of(LEFT)),
            new LayoutChange.AddStore("a b", List.of(LEFT)),
            new LayoutChange.AddStore("new", List.of()),
            new LayoutChange.AddVoter(0, "a"),
            new LayoutChange.DropNode(0, "d"),
            new LayoutChange.SplitShard(-1),
            new LayoutChange.AddMirror("drugs", "none"))) {
      assertThrows(HindsightException.class, () -> LAYOUT.with(change), change.toString());
    }
  }

  @Test
  void theSummaryIsANewObjectOnlyWhenItWidens() {
    Catalog first = Catalog.of(LAYOUT).apply(insert(1, "urn:g:1"));
    Summary wider = first.apply(insert(0, "urn:d:1")).summary();

    assertSame(first.summary(), first.apply(insert(1, "urn:g:2")).summary());
    assertEquals(0b10, first.summary().stores(NAME));
    assertEquals(0b11, wider.stores(NAME));
    int drug = Term.iri("urn:d:9").namespace();
    int gene = Term.iri("urn:g:9").namespace();
    assertTrue(wider.subjects(0, NAME).contains(drug) && !wider.subjects(1, NAME).contains(drug));
    assertTrue(wider.subjects(1, NAME).contains(gene) && !wider.subjects(0, NAME).contains(gene));
    assertTrue(!wider.objects(0, NAME).contains(gene) && !wider.objects(1, NAME).contains(gene));
  }

  @Test
  void theSummaryStaysASupersetPastItsCap() {
    Catalog catalog = Catalog.of(LAYOUT);
    for (int i = 0; i < 2 * Namespaces.CAP; i++) {
      catalog = catalog.apply(insert(0, "urn:" + i + ":x"));
      for (int earlier = 0; earlier <= i; earlier++) {
        assertTrue(
            catalog
                .summary()
                .subjects(0, NAME)
                .contains(Term.iri("urn:" + earlier + ":x").namespace()));
      }
    }
    assertSame(Namespaces.ANY, catalog.summary().subjects(0, NAME));
    assertTrue(
        Namespaces.ANY.intersects(Namespaces.of(1)) && Namespaces.of(1).intersects(Namespaces.ANY));
    assertFalse(Namespaces.ANY.intersects(Namespaces.NONE));
  }

  @Test
  void theStatisticsEpochMovesOnALoadAndOnDriftPastAQuarter() {
    Counts loaded =
        new Counts(
            1000, new Degrees(500, 3000, Map.of(7L, 20L)), new Degrees(1000, 1000, Map.of()));
    Catalog catalog =
        Catalog.of(LAYOUT)
            .apply(
                CommitRecord.builder()
                    .load(0, NAME, Namespaces.ANY, Namespaces.ANY, loaded)
                    .build(ID));
    assertEquals(loaded, catalog.counts(0, NAME));
    for (int i = 0; i < 250; i++) {
      catalog = catalog.apply(insert(0, "urn:d:" + i));
    }

    assertEquals(1, catalog.statisticsEpoch());
    assertEquals(625, catalog.counts(0, NAME).subjects().distinct());
    Catalog drifted = catalog.apply(insert(0, "urn:d:last"));
    assertEquals(2, drifted.statisticsEpoch());
    assertFalse(drifted.hasSameCounts(catalog, NAME));
  }

  @Test
  void aLoadChangesTheCountsOfItsOwnPredicatesAlone() {
    Catalog before = Catalog.of(LAYOUT).apply(insert(0, "urn:d:1"));
    Term other = Term.iri("urn:x:other");
    Counts counts = new Counts(9, Degrees.NONE, Degrees.NONE);
    CommitRecord load =
        CommitRecord.builder().load(0, other, Namespaces.ANY, Namespaces.ANY, counts).build(ID);
    Catalog once = before.apply(load);
    Catalog twice = once.apply(load);

    assertTrue(twice.hasSameCounts(before, NAME));
    assertFalse(once.hasSameCounts(before, other));
    assertFalse(twice.hasSameCounts(once, other));
  }

  @Test
  void aCatalogAndItsChangesSurviveEncoding() {
    Catalog direct = Catalog.of(LAYOUT);
    Catalog copied = direct;
    for (Change change :
        List.of(
            insert(0, "urn:d:1"),
            CommitRecord.builder()
                .load(
                    1,
                    NAME,
                    Namespaces.ANY,
                    Namespaces.of(3, 1),
                    new Counts(9, new Degrees(2, 41, Map.of(5L, 5L, -4L, 4L)), Degrees.NONE))
                .graph(NAME, 1)
                .deleteAny(0)
                .build(ID),
            CommitRecord.builder()
                .claim(new GraphHomes.Claim(GraphPrefix.parse("urn:old:"), 0))
                .relyOnHomes(0)
                .build(ID)
                .carrying(new byte[1]),
            CommitRecord.builder().empty(0).tidy(0).relyOnDrop(1).build(ID),
            new Change.NoteMirror(new Mirror("drugs", "genes"), true),
            new Change.RaiseLevel(1),
            new Change.Setting("k", "v"),
            new LayoutChange.AddStore("new", List.of(LEFT)),
            new LayoutChange.AddFollower(0, "g"),
            new LayoutChange.AddVoter(0, "g"),
            new LayoutChange.DropNode(0, "a"),
            new LayoutChange.AddMirror("drugs", "genes"),
            new LayoutChange.SplitShard(1),
            new LayoutChange.DropMirror("drugs", "genes"),
            new LayoutChange.SetAddress("g", "host:1"))) {
      Encoder out = new Encoder();
      Change.encode(out, change);
      direct = direct.apply(change);
      copied =
          Catalog.decode(new Decoder(bytes(copied)))
              .apply(Change.decode(new Decoder(out.toBytes())));

      assertArrayEquals(bytes(direct), bytes(copied));
    }
    assertEquals(List.of("b", "c", "g"), copied.layout().shard(0).voters());
    assertEquals(1, copied.home(NAME));
    assertEquals(List.of(new Mirror("drugs", "genes")), copied.mirrors());
    assertEquals("urn:old:", copied.releasedAfter(0, 0).getFirst().prefix().toString());
    assertEquals(ID.toString(), copied.origin());
    assertEquals(Map.of("k", "v"), copied.settings());
  }
}
