package dev.hindsight.writer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StagingTest {
  /** Notes how long each call may take, and answers none. */
  private record Unanswered(List<Long> timeoutsMillis) implements Network {
    @Override
    public String self() {
      return "gateway";
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      timeoutsMillis.add(timeoutMillis);
      return new CompletableFuture<>();
    }
  }

  @Test
  void aVoterMayTakeAsLongToAnswerAsALoadAllows() {
    Catalog catalog =
        Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("a", List.of(List.of("voter")))));
    Term term = Term.iri("urn:store:a");
    Write write = Write.of(List.of(), List.of(), List.of(new Quad(term, term, term, term)));
    Unanswered network = new Unanswered(new ArrayList<>());
    long answerMillis = TimeUnit.HOURS.toMillis(2);

    new Staging(
            network,
            LoopClock.CALLERS,
            new SplitWrite(catalog, write),
            new WriteId(0, 1, 1),
            new Majorities.Limits(0, 0, answerMillis))
        .start();

    assertEquals(List.of(answerMillis), network.timeoutsMillis());
  }
}
