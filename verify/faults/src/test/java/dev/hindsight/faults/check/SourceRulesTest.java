package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Following;
import dev.hindsight.faults.model.Editions;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceRulesTest extends MadeUpHistory {
  private void look(String row, Exchange exchange) {
    following.looks().add(new Following.Look(row, 6, 0, exchange));
  }

  @Test
  void anEditionIsWholeAndNoOlderThanTheLastRefresh() {
    following.refreshes().add(new Following.Refresh(2, ok(10, 7)));
    look(Editions.rowOf(1), ok(5, 6));
    look(Editions.rowOf(4), ok(20, 9));
    assertBroken();

    // A part, one that was cut short, one from the future, and one that goes back.
    for (String row : List.of("250,1,1", Editions.rowOf(3), Editions.rowOf(7), Editions.rowOf(2))) {
      look(row, ok(30, 12));
      assertBroken(Promise.SOURCES);
      following.looks().removeLast();
    }
    following.looks().clear();
    look(Editions.rowOf(1), ok(20, 6));
    assertBroken(Promise.SOURCES);
  }

  @Test
  void aRefreshSucceedsJustIfItsEditionCanBeRead() {
    following.refreshes().add(new Following.Refresh(3, failed(10, 502, "SERVICE_FAILED", "")));
    assertBroken();

    following.refreshes().add(new Following.Refresh(4, failed(20, 502, "SERVICE_FAILED", "")));
    assertBroken(Promise.WRITABLE);

    following.refreshes().set(1, new Following.Refresh(9, ok(20, 9)));
    assertBroken(Promise.SOURCES, Promise.WRITABLE);
  }
}
