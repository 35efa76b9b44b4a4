package dev.hindsight.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.driver.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** Clients that each send one endless query after another, until they are told to stop. */
final class HeavyClients implements AutoCloseable {
  private static final long REST_NANOS = 100_000_000;

  private final List<Thread> threads = new ArrayList<>();
  private final Map<String, LongAdder> outcomes = new ConcurrentHashMap<>();
  private volatile boolean sending = true;

  /** A cross join in the gateway, a star in one store's replicas, and a sort of every triple. */
  static List<String> queries(String store) {
    return List.of(
        """
        SELECT (COUNT(*) AS ?n) {
          { SELECT ?a { ?s ?p ?a } LIMIT 100000 } { SELECT ?b { ?t ?q ?b } LIMIT 100000 }
          FILTER(STRLEN(STR(?a)) * STRLEN(STR(?b)) = 7) }""",
        """
        SELECT (COUNT(*) AS ?n) FROM <urn:store:%s> {
          ?s ?p ?a; ?q ?b; ?r ?c; ?t ?d; ?u ?e; ?v ?f
          FILTER(STRLEN(CONCAT(STR(?a), STR(?b), STR(?c), STR(?d), STR(?e), STR(?f))) = 7) }"""
            .formatted(store),
        "SELECT * { ?s ?p ?o } ORDER BY ?o ?s OFFSET 1000000000");
  }

  HeavyClients(List<Endpoint> endpoints, List<String> queries, int count, int timeoutSeconds) {
    for (int client = 0; client < count; client++) {
      Endpoint endpoint = endpoints.get(client % endpoints.size());
      int first = client;
      // Interrupting a virtual thread closes the socket that it waits on.
      threads.add(
          Thread.startVirtualThread(
              () -> {
                for (int next = first; sending; next++) {
                  send(endpoint, queries.get(next % queries.size()), timeoutSeconds);
                }
              }));
    }
  }

  private void send(Endpoint endpoint, String query, int timeoutSeconds) {
    String outcome = "200";
    try {
      endpoint.stream(
          "sparql?cache=off&timeout=" + timeoutSeconds,
          "application/sparql-query",
          body -> body.write(query.getBytes(UTF_8)));
    } catch (IOException failed) {
      outcome = ("" + failed.getMessage()).replaceAll("(?s).*\"code\":\"(\\w+)\".*", "$1");
      LockSupport.parkNanos(REST_NANOS);
    }
    if (!Thread.currentThread().isInterrupted()) {
      outcomes.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
    }
  }

  /** How their queries have ended so far. */
  String outcomes() {
    return new TreeMap<>(outcomes).toString();
  }

  /** Lets each wait for the query that it has sent, and send no other. */
  void finish() {
    sending = false;
  }

  /** Drops their connections. */
  @Override
  public void close() {
    finish();
    threads.forEach(Thread::interrupt);
  }
}
