package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.model.Requests;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Fills, copies, clears and drops graphs of blank nodes. No model follows it: its writes are judged
 * by the {@link ChangesClient} alone.
 */
record ChurnClient(Gateways gateways, Requests requests) {
  private static final int GRAPHS = 4;

  /** Too many for a replica to list when they are cleared. */
  private static final int MANY = 5_000;

  void step(SplittableRandom random) throws InterruptedException {
    int number = random.nextInt(GRAPHS);
    String graph = "~churn/" + number;
    String other = "~churn/" + random.nextInt(GRAPHS);
    List<String> stores = requests.homes().stores();
    String home = "store=" + stores.get(number % stores.size()) + "&";
    String target = "graph=" + graph + "&" + home;
    // Or an update would give it a home in the first store.
    send(
        "POST",
        "/update?" + home,
        "application/sparql-update",
        "CREATE SILENT GRAPH <" + graph + ">");
    switch (random.nextInt(9)) {
      case 0 -> send("POST", "/load?" + target, "application/n-triples", triples(MANY));
      case 1, 2 ->
          send("PUT", "/data?" + target, "application/n-triples", triples(random.nextInt(50)));
      case 3 -> update("INSERT DATA { GRAPH <%s> { %s } }".formatted(graph, triples(3)));
      case 4 -> update("DELETE DATA { <~churn> <~churned> 'all' }");
      case 5 -> update("DELETE WHERE { ?s <~churned> \"%d\" }".formatted(random.nextInt(3)));
      case 6 -> update("COPY SILENT <%s> TO <%s>".formatted(other, graph));
      case 7 -> update("MOVE SILENT <%s> TO <%s>".formatted(other, graph));
      default -> update("CLEAR SILENT GRAPH <%s>; DROP SILENT GRAPH <%s>".formatted(graph, other));
    }
  }

  private static String triples(int count) {
    return IntStream.range(0, count)
        .mapToObj(each -> "_:n%d <~churned> \"%d\" .\n".formatted(each / 2, each))
        .collect(Collectors.joining("", "", "<~churn> <~churned> \"all\" .\n"));
  }

  private void update(String text) throws InterruptedException {
    send("POST", "/update?", "application/sparql-update", text);
  }

  private void send(String method, String target, String type, String body)
      throws InterruptedException {
    Gateways.Request request =
        new Gateways.Request(
            method,
            target.replace("~", requests.prefix()),
            List.of("Content-Type", type),
            body.replace("~", requests.prefix()));
    gateways.send(gateways.choose(), request, Exchange.DEADLINE_SECONDS, _ -> {});
  }
}
