package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Shape;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerBroadcastTest {
  private final Map<String, PeerBroadcast> peers = new TreeMap<>();
  private final List<String> heard = new ArrayList<>();
  private int told;
  private final Map<String, SearchOrder> turns = new HashMap<>();
  private long nowNanos;

  @Test
  void everyGatewayHearsOfADecisionOnceAndNoneTellsMany() {
    for (int count : new int[] {1, 2, 9, 10, 11, 17, 140}) {
      List<String> names = IntStream.range(0, count).mapToObj("g%03d"::formatted).toList();
      peers.clear();
      names.forEach(name -> peers.put(name, new PeerBroadcast(new Direct(name), () -> names)));
      for (String maker : names) {
        heard.clear();
        peers.get(maker).announce(new Decisions().next("shape", 0, null, 0, "a reason"));

        for (int tick = 0; tick < 2; tick++) {
          for (PeerBroadcast each : peers.values()) {
            told = 0;
            each.flush();
            assertTrue(told <= Math.max(8, 2 * Math.sqrt(count)));
          }
        }

        assertEquals(
            names.stream().filter(name -> !name.equals(maker)).toList(),
            heard.stream().sorted().toList());
      }
    }
  }

  @Test
  void twoHundredGatewaysSearchNoMoreOftenThanTwo() {
    assertEquals(3, searches(2, 1));
    assertEquals(3, searches(200, 1));
  }

  @Test
  void aShapeIsSearchedThoughMostGatewaysNeverSeeIt() {
    for (int every : new int[] {7, 30, 200}) {
      int searches = searches(200, every);
      assertTrue(searches >= 3 && searches <= 6, searches + " searches");
    }
  }

  /** Fruitless searches in 15 s, where so many of the gateways have a class that is worth three. */
  private int searches(int count, int every) {
    List<String> names = IntStream.range(0, count).mapToObj("g%03d"::formatted).toList();
    Shape shape = Queries.parse("ASK { ?s ?p ?o }", null).shape();
    Map<String, KnownClass> knownClasses = new HashMap<>();
    peers.clear();
    nowNanos = 0;
    for (String name : names) {
      peers.put(name, new PeerBroadcast(new Direct(name), () -> names));
      turns.put(name, new SearchOrder(peers.get(name)));
      if ((names.indexOf(name) + 1) % every == 0) {
        knownClasses.put(name, new KnownClass(new KnownShape(shape, KnownShape.Arrival.NEW), 0));
        knownClasses.get(name).classState.silentSinceNanos = 0;
      }
    }
    int searches = 0;
    for (; nowNanos < 15_000_000_000L; nowNanos += 250_000_000) {
      for (String name : names) {
        KnownClass knownClass = knownClasses.get(name);
        if (knownClass != null) {
          turns.get(name).catchUp(knownClass);
          if (knownClass.classState.misses < 3 && turns.get(name).isMine(knownClass, nowNanos)) {
            knownClass.classState.reject(++knownClass.classState.misses, "lost");
            turns.get(name).tell(knownClass);
            searches++;
          }
        }
        peers.get(name).flush();
      }
    }
    knownClasses
        .values()
        .forEach(
            knownClass ->
                assertEquals(Set.of(1L, 2L, 3L), knownClass.classState.verdicts.keySet()));
    return searches;
  }

  private final class Direct implements Network {
    private final String self;

    Direct(String self) {
      this.self = self;
    }

    @Override
    public String self() {
      return self;
    }

    @Override
    public void tell(String node, Service service, byte[] request) {
      told++;
      PeerBroadcast.News news = peers.get(node).hear(request);
      news.decisions().forEach(_ -> heard.add(node));
      news.searches().forEach(search -> turns.get(node).hear(search, nowNanos));
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void serve(Service service, Handler handler) {
      throw new UnsupportedOperationException();
    }
  }
}
