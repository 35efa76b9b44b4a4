package dev.hindsight.faults.load;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.RuleRequest;
import dev.hindsight.faults.history.RuleRequest.Verb;
import dev.hindsight.faults.model.Requests;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Claims prefixes and creates empty graphs, which only the catalog knows of. Neither goes to the
 * first store, where a graph would land if its home were forgotten.
 */
final class HomesClient {
  private record Home(String name, boolean isPrefix) {}

  private final Gateways gateways;
  private final Requests requests;
  private final AtomicLong numbers = new AtomicLong();
  private final List<Home> settled = new CopyOnWriteArrayList<>();
  private final Collection<RuleRequest> sent = new ConcurrentLinkedQueue<>();

  HomesClient(Gateways gateways, Requests requests) {
    this.gateways = gateways;
    this.requests = requests;
  }

  boolean step(SplittableRandom random) throws InterruptedException {
    if (settled.isEmpty() || random.nextInt(4) == 0) {
      return settle(random.nextBoolean());
    }
    test(settled.get(random.nextInt(settled.size())));
    return true;
  }

  /** Gives whether it was acknowledged. It changes no shard. */
  boolean settle(boolean isPrefix) throws InterruptedException {
    List<String> stores = requests.homes().stores();
    long number = numbers.incrementAndGet();
    String store = stores.get(stores.size() - 1 - (int) (number % Math.max(1, stores.size() - 1)));
    String name = requests.prefix() + "homed/" + number + "/";
    boolean acknowledged =
        isPrefix
            ? send(Verb.CLAIM, name, "/claim?store=" + store + "&prefix=" + name + "&", "")
            : send(Verb.CREATE, name, in(store), "CREATE GRAPH <" + name + ">");
    if (acknowledged && stores.size() > 1) {
      settled.add(new Home(name, isPrefix));
    }
    return acknowledged;
  }

  /** A created graph stays empty, so that no quad shows its home. */
  private void test(Home home) throws InterruptedException {
    String graph = home.isPrefix() ? home.name() + numbers.incrementAndGet() : home.name();
    String insert =
        "INSERT DATA {GRAPH <%1$s> {<%1$s> <%2$sin> 1}}".formatted(graph, requests.prefix());
    String first = in(requests.homes().stores().getFirst());
    send(Verb.ELSEWHERE, graph, first, insert);
    if (home.isPrefix() && send(Verb.AT_HOME, graph, "/update?", insert)) {
      send(Verb.ELSEWHERE, graph, first, "DROP GRAPH <" + graph + ">");
    }
  }

  private static String in(String store) {
    return "/update?store=" + store + "&";
  }

  private boolean send(Verb verb, String subject, String target, String update)
      throws InterruptedException {
    Gateways.Request request =
        new Gateways.Request(
            "POST", target, List.of("Content-Type", "application/sparql-update"), update);
    Exchange exchange =
        gateways.send(gateways.choose(), request, Exchange.DEADLINE_SECONDS, _ -> {}).exchange();
    sent.add(new RuleRequest(verb, subject, exchange));
    return exchange.succeeded();
  }

  /** Tests every home once more, and gives the record. */
  List<RuleRequest> finish(boolean clusterAnswers) throws InterruptedException {
    if (clusterAnswers) {
      for (Home home : settled) {
        test(home);
      }
    }
    return List.copyOf(sent);
  }
}
