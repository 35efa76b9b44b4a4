package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeersTest {
  private final Map<String, Peers> peers = new TreeMap<>();
  private final List<String> heard = new ArrayList<>();
  private int told;

  @Test
  void everyGatewayHearsOfADecisionOnceAndNoneTellsMany() {
    for (int count : new int[] {1, 2, 9, 10, 11, 17, 140}) {
      List<String> names = IntStream.range(0, count).mapToObj("g%03d"::formatted).toList();
      peers.clear();
      names.forEach(name -> peers.put(name, new Peers(new Direct(name), names)));
      for (String maker : names) {
        heard.clear();
        peers.get(maker).announce(new Decisions().next("shape", 0, null, 0, "a reason"));

        for (int tick = 0; tick < 2; tick++) {
          for (Peers each : peers.values()) {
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
      peers.get(node).hear(request).forEach(_ -> heard.add(node));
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
