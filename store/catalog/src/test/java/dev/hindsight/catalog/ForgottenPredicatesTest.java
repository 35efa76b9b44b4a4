package dev.hindsight.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForgottenPredicatesTest {
  private static final Term SHARED = Term.iri("urn:shared");
  private static final Term OTHER = Term.iri("urn:other");

  private final Catalog before = filled();
  private final Catalog after =
      before.apply(begunAt(before, CommitRecord.builder().forget(0, List.of(SHARED))));

  private static Catalog filled() {
    List<List<String>> voters = List.of(List.of("node"));
    Layout layout =
        Layout.EMPTY
            .with(new LayoutChange.AddStore("a", voters))
            .with(new LayoutChange.AddStore("b", voters));
    CommitRecordBuilder record = CommitRecord.builder();
    for (Shard shard : layout.shards()) {
      for (Term name : List.of(SHARED, OTHER)) {
        record.insert(shard, new Quad(name, name, name, layout.store(shard.store()).graph()));
      }
    }
    Catalog empty = Catalog.of(layout);
    return empty.apply(begunAt(empty, record));
  }

  private static CommitRecord begunAt(Catalog catalog, CommitRecordBuilder record) {
    return record.build(new WriteId(catalog.version(), 1, 1));
  }

  @Test
  void onlyThatStoresEntryGoes() {
    assertEquals(0b10, after.summary().stores(SHARED));
    assertEquals(before.summary().objects(1, SHARED), after.summary().objects(1, SHARED));
    assertEquals(0, after.counts(0, SHARED).triples());
    assertEquals(1, after.counts(1, SHARED).triples());
    assertEquals(1, after.counts(0, OTHER).triples());
    assertTrue(after.contentBytes() < before.contentBytes());
    assertEquals(0b01, after.narrowedAfter(before.version(), -1));
    Encoder image = new Encoder();
    after.encode(image);
    assertEquals(after.contentBytes(), Catalog.decode(new Decoder(image.toBytes())).contentBytes());
  }

  @Test
  void aWideLoadThatBeganEarlierMustDeclareItsPredicatesAgain() {
    assertTrue(after.hasWithdrawn(begunAt(before, CommitRecord.builder().vague(0))));
    assertFalse(after.hasWithdrawn(begunAt(before, CommitRecord.builder().vague(1))));
    assertFalse(after.hasWithdrawn(begunAt(after, CommitRecord.builder().vague(0))));
  }

  @Test
  void aNewPredicateTakesOverNoCount() {
    Catalog later = with(after, List.of(name(1), name(1), name(2)));

    assertEquals(2, later.counts(0, name(1)).triples());
    assertEquals(1, later.counts(0, name(2)).triples());
    assertEquals(0, later.counts(0, SHARED).triples());
    assertEquals(1, later.counts(0, OTHER).triples());
    assertEquals(1, later.counts(1, SHARED).triples());
    assertEquals(1, later.counts(1, OTHER).triples());
  }

  @Test
  void forgettingOnePredicateCopiesNoneOfTheOthers() {
    Catalog wide = with(before, IntStream.range(0, 10_000).mapToObj(i -> name(i)).toList());
    CommitRecord forget = begunAt(wide, CommitRecord.builder().forget(0, List.of(SHARED)));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    long start = threads.getCurrentThreadAllocatedBytes();
    Catalog narrower = wide.apply(forget);
    long bytes = threads.getCurrentThreadAllocatedBytes() - start;

    assertEquals(1, narrower.counts(0, name(7)).triples());
    assertTrue(bytes < wide.contentBytes() / 10, bytes + " bytes");
  }

  private static Term name(int number) {
    return Term.iri("urn:p" + number);
  }

  private static Catalog with(Catalog catalog, List<Term> predicates) {
    Layout layout = catalog.layout();
    CommitRecordBuilder record = CommitRecord.builder();
    for (Term name : predicates) {
      record.insert(layout.shard(0), new Quad(name, name, name, layout.store(0).graph()));
    }
    return catalog.apply(begunAt(catalog, record));
  }
}
