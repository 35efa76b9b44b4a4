package dev.hindsight.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class JitWarmupTest {
  @Test
  void everyConnectionHasTheQueryAnsweredOnce() {
    String query = "ASK { ?é ?b 'x & y' }";
    List<String> asked = new CopyOnWriteArrayList<>();

    JitWarmup.hold(
        query,
        (exchange, text) -> {
          asked.add(text);
          exchange.response().json(200, true);
        });

    assertEquals(Collections.nCopies(100, query), asked);
  }
}
