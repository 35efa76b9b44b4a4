package dev.hindsight.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.faults.history.Cancellation;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.model.Requests;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Begins queries that would take days, and cancels them or hangs up. */
final class CancelClient {
  private static final Duration TIME_TO_STOP = Duration.ofSeconds(3);

  /** Far beyond the check, so that it is not the deadline that stops the query. */
  private static final int DEADLINE_SECONDS = 60;

  private final Gateways gateways;
  private final Requests requests;
  private final RunClock clock;
  private final Collection<Cancellation> cancellations = new ConcurrentLinkedQueue<>();

  CancelClient(Gateways gateways, Requests requests, RunClock clock) {
    this.gateways = gateways;
    this.requests = requests;
    this.clock = clock;
  }

  /** Nothing is recorded unless the query was seen to run, and the gateway can say so again. */
  boolean step(SplittableRandom random) throws IOException, InterruptedException {
    int gateway = gateways.choose();
    long start = clock.micros();
    String mark = "endless-" + start + ".";
    List<String> headers = List.of("Content-Type", "application/sparql-query");
    var request = new Gateways.Request("POST", "/sparql?", headers, requests.endless(mark));
    FutureTask<Exchange> query =
        new FutureTask<>(
            () -> gateways.send(gateway, request, DEADLINE_SECONDS, _ -> {}).exchange());
    Thread.startVirtualThread(query);
    try {
      Thread.sleep(random.nextInt(20, 600));
      Optional<String> id = find(mark, list(gateway));
      boolean hangsUp = random.nextBoolean();
      if (id.isEmpty() || !(hangsUp ? query.cancel(true) : cancel(gateway, id.orElseThrow()))) {
        return false;
      }
      Thread.sleep(TIME_TO_STOP);
      Gateways.Text listing = list(gateway);
      Exchange response = query.state() == Future.State.SUCCESS ? query.resultNow() : null;
      boolean listed = find(mark, listing).isPresent();
      return listing.exchange().succeeded()
          && cancellations.add(
              new Cancellation(start, hangsUp, response, listing.exchange(), listed));
    } finally {
      query.cancel(true);
    }
  }

  private boolean cancel(int gateway, String id) throws InterruptedException {
    return gateways.manage(gateway, "DELETE", "/queries/" + id, "").exchange().succeeded();
  }

  private Gateways.Text list(int gateway) throws InterruptedException {
    return gateways.manage(gateway, "GET", "/queries", "");
  }

  private static Optional<String> find(String mark, Gateways.Text listing) throws IOException {
    if (listing.exchange().succeeded()) {
      for (JsonNode query : new ObjectMapper().readTree(listing.body()).path("queries")) {
        if (query.path("text").asText().contains(mark)) {
          return Optional.of(query.path("id").asText());
        }
      }
    }
    return Optional.empty();
  }

  List<Cancellation> cancellations() {
    return List.copyOf(cancellations);
  }
}
