package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Whether a graph exists is read like any other data: rivals end as in some serial order. */
class GraphRacesTest extends OnSmallCluster {
  /** The statuses of two requests that are sent at once, the lower first. */
  private static List<Integer> race(IntFunction<Client.Reply> request) {
    return IntStream.range(0, 2)
        .mapToObj(
            i -> CompletableFuture.supplyAsync(() -> request.apply(i), Thread.ofVirtual()::start))
        .toList()
        .stream()
        .map(reply -> reply.join().status())
        .sorted()
        .toList();
  }

  @RepeatedTest(10)
  void oneOfTwoCreatesWins(RepetitionInfo round) {
    assertEquals(
        List.of(200, 409),
        race(
            i ->
                client.update(
                    "CREATE GRAPH <urn:c%1$d> ; INSERT DATA { GRAPH <urn:c%1$d> { <urn:s> <urn:p> %2$d } }"
                        .formatted(round.getCurrentRepetition(), i))));
    assertEquals(1, client.quads().size());
  }

  @RepeatedTest(10)
  void anUpdateThatReadsTheNamesOfGraphsSeesANewOne(RepetitionInfo round) {
    assertEquals(
        List.of(200, 200),
        race(
            i ->
                client.update(
                    "INSERT { GRAPH <urn:lock%d-%d> { <urn:s> <urn:p> 1 } } WHERE { FILTER NOT EXISTS { GRAPH ?g { } } }"
                        .formatted(round.getCurrentRepetition(), i))));
    assertEquals(1, client.quads().size());
  }

  @RepeatedTest(10)
  void oneOfTwoUploadsMakesAGraphAndOneOfTwoDeletesDropsIt(RepetitionInfo round) {
    String target = "/data?graph=urn:put" + round.getCurrentRepetition();
    for (String method : List.of("PUT", "POST")) {
      assertEquals(
          List.of(200, 201),
          race(i -> client.send(method, target, "text/turtle", "<urn:s> <urn:p> " + i + " .")));
      assertEquals(List.of(200, 404), race(_ -> client.send("DELETE", target)));
    }
  }
}
