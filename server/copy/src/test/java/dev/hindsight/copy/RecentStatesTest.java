package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentStatesTest {
  private static final Term NAME = Term.iri("urn:p");

  private static long triples(ServingCopy.State state) {
    try (ShardView view = state.open(-1)) {
      ShardView.Cursor cursor = view.cursor();
      cursor.seekTriples(0, 0, 0, null);
      return cursor.skipAll();
    }
  }

  @Test
  void aVersionKeepsItsOwnStateUntilItsPlaceIsTaken() {
    RecentStates states = new RecentStates();
    try (CompactStore tables = CompactStore.build(List.of(), new Workers(1, () -> {}))) {
      assertSame(ServingCopy.State.NONE, states.at(0));
      for (int version = 11; version <= 13; version++) {
        Quad quad = new Quad(NAME, NAME, Term.integer(version), NAME);
        long own = tables.apply(0, ShardChange.of(List.of(), List.of(), List.of(quad)), null);
        states.publish(version, tables, own, Coverage.NONE, version == 12 ? 0 : -1);
      }
      assertEquals(1, triples(states.at(11)));
      assertEquals(0, triples(states.at(12)));
      assertEquals(3, triples(states.at(13)));
      assertSame(ServingCopy.State.NONE, states.at(11 + RecentStates.VERSIONS_KEPT));

      states.publish(11 + RecentStates.VERSIONS_KEPT, tables, 2, Coverage.NONE, -1);
      assertSame(ServingCopy.State.NONE, states.at(11));
      assertEquals(2, triples(states.at(11 + RecentStates.VERSIONS_KEPT)));
    }
  }
}
