package dev.hindsight.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncementsTest {
  private static final Term GRAPH = Term.iri("urn:graph");
  private static final long LOAD = 7;
  private static final CommitRecord ADOPTION = adopting(LOAD, 1);

  private final Catalog announced =
      Catalog.of(
              Layout.EMPTY
                  .with(new LayoutChange.AddStore("a", List.of(List.of("node"))))
                  .with(new LayoutChange.AddStore("b", List.of(List.of("node")))))
          .atLevel(Release.SECOND_LEVEL)
          .apply(built(CommitRecord.builder().announce(1, LOAD, List.of(GRAPH))));

  @Test
  void aGraphGetsItsHomeOnlyWhenItsLoadCommits() {
    Encoder image = new Encoder();
    announced.encode(image);
    Catalog read = Catalog.decode(new Decoder(image.toBytes()));

    assertEquals(GraphHomes.NONE, read.home(GRAPH));
    assertFalse(read.hasWithdrawn(ADOPTION));
    assertEquals(1, read.apply(ADOPTION).home(GRAPH));
  }

  @Test
  void anotherStoreMayTakeItUntilThen() {
    Catalog taken = announced.apply(built(CommitRecord.builder().graph(GRAPH, 0)));

    assertEquals(0, taken.home(GRAPH));
    assertThrows(HindsightException.class, () -> taken.apply(ADOPTION));
  }

  @Test
  void aLoadThatHasFailedLeavesNothing() {
    Catalog after = announced.apply(adopting(LOAD, 0));

    assertEquals(GraphHomes.NONE, after.home(GRAPH));
    assertTrue(after.hasWithdrawn(ADOPTION));
  }

  @Test
  void thoseOfADeadGatewayGiveWayWhenRoomIsShort() {
    int count =
        (int) ((Catalog.MAX_CONTENT_BYTES - announced.contentBytes()) / Catalog.bytes(GRAPH));
    List<Term> many = Collections.nCopies(count, GRAPH);
    Catalog full = announced.apply(built(CommitRecord.builder().announce(1, LOAD + 1, many)));

    assertTrue(full.hasWithdrawn(ADOPTION));
    assertFalse(full.hasWithdrawn(adopting(LOAD + 1, count)));
  }

  private static CommitRecord adopting(long load, int graphs) {
    return built(CommitRecord.builder().adopt(new StoreOperation.Adopt(1, load, graphs)));
  }

  private static CommitRecord built(CommitRecordBuilder record) {
    return record.build(new WriteId(0, 1, 1));
  }
}
