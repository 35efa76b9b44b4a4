package dev.hindsight.gateway.routes;

import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Puts one question to all gateways but this one. For a fiber. */
record OtherGateways(Network network, Supplier<List<String>> gateways) {
  private static final long ASK_MILLIS = 1000;

  /** By name, the replies that come in time and are not empty. */
  Map<String, byte[]> ask(Service service, byte[] request) {
    Map<String, CompletableFuture<byte[]>> asked = new LinkedHashMap<>();
    for (String name : gateways.get()) {
      if (!name.equals(network.self())) {
        asked.put(name, network.call(name, service, request, ASK_MILLIS));
      }
    }
    Map<String, byte[]> replies = new LinkedHashMap<>();
    asked.forEach(
        (name, reply) -> {
          byte[] bytes = Fiber.await(reply.exceptionally(_ -> new byte[0]));
          if (bytes.length > 0) {
            replies.put(name, bytes);
          }
        });
    return replies;
  }
}
