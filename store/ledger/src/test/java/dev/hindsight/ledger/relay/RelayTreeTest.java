package dev.hindsight.ledger.relay;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelayTreeTest {
  @Test
  void noNodeGetsMoreReadersAsTheClusterGrows() {
    for (int gateways = 32; gateways <= 2_000; gateways++) {
      RelayTree tree =
          new RelayTree(
              IntStream.range(0, RelayTree.sizeFor(gateways)).mapToObj(i -> "r" + i).toList());
      Map<String, Integer> readers = new HashMap<>();
      tree.all()
          .forEach(
              relay ->
                  readers.merge(
                      tree.above(relay).stream().findFirst().orElse("members"), 1, Integer::sum));
      assertTrue(readers.get("members") <= 16, gateways + " gateways");
      assertTrue(Collections.max(readers.values()) <= 20, gateways + " gateways");
      assertTrue(gateways / tree.lower().size() < 24, gateways + " gateways");
    }
  }
}
