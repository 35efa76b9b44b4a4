package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NetworkTest {
  private static final long PATIENT_MILLIS = 60_000;

  private final LocalNetworks networks = new LocalNetworks();
  private final NettyNetwork a = networks.start("a", 2);
  private final NettyNetwork b = echoing(networks.start("b"));

  static NettyNetwork echoing(NettyNetwork network) {
    network.serve(Service.NODE, CompletableFuture::completedFuture);
    return network;
  }

  static HindsightException failureOf(CompletableFuture<?> call) {
    return assertThrows(HindsightException.class, () -> Fiber.await(call));
  }

  static CompletableFuture<byte[]> call(Network from, String to, byte... request) {
    return from.call(to, Service.NODE, request, PATIENT_MILLIS);
  }

  @AfterEach
  void stop() {
    networks.close();
  }

  @Test
  void eachOfManyCallsGetsItsOwnReply() {
    Random random = new Random(1);
    IdentityHashMap<byte[], CompletableFuture<byte[]>> calls = new IdentityHashMap<>();
    for (int i = 0; i < 2_000; i++) {
      byte[] request = new byte[random.nextInt(i % 200 == 0 ? 3_000_000 : 300)];
      random.nextBytes(request);
      calls.put(request, call(a, "b", request));
    }
    calls.forEach((request, reply) -> assertArrayEquals(request, reply.join()));
  }

  @Test
  void callCompletesOnTheLoopThatMadeIt() {
    echoing(a);
    for (EventExecutor loop : a.loops()) {
      for (String to : List.of("a", "b")) {
        assertTrue(
            Fiber.start(loop, () -> Fiber.await(call(a, to).thenApply(_ -> loop.inEventLoop())))
                .join());
      }
    }
  }

  @Test
  void tellsArriveInOrder() {
    List<Byte> heard = Collections.synchronizedList(new ArrayList<>());
    b.serve(
        Service.GUARD,
        request -> {
          heard.add(request[0]);
          return CompletableFuture.completedFuture(request);
        });
    a.tell("b", Service.GUARD, new byte[] {1});
    a.tell("b", Service.GUARD, new byte[] {2});
    call(a, "b").join();
    assertEquals(List.of((byte) 1, (byte) 2), heard);
  }

  @Test
  void handlersFailureKeepsItsCodeAndMessage() {
    b.serve(
        Service.NODE,
        _ -> {
          throw new HindsightException(ErrorCode.VERSION_GONE, "too old");
        });
    HindsightException failure = failureOf(call(a, "b"));
    assertEquals(ErrorCode.VERSION_GONE, failure.code());
    assertEquals("too old", failure.getMessage());
  }

  @Test
  void aStoppingNodeDoesNotReportItsOwnCallsFailure() {
    CompletableFuture<Boolean> asked = new CompletableFuture<>();
    networks
        .start("c")
        .serve(
            Service.NODE,
            _ -> {
              asked.complete(true);
              return new CompletableFuture<>();
            });
    b.serve(Service.NODE, _ -> call(b, "c").exceptionally(_ -> new byte[] {1}));
    CompletableFuture<byte[]> reply = call(a, "b");
    asked.join();
    networks.stop("b");
    assertEquals(ErrorCode.NODE_UNREACHABLE, failureOf(reply).code());
  }

  @Test
  void serviceWithNoHandlerIsNotReady() {
    assertEquals(ErrorCode.NOT_READY, failureOf(call(b, "a")).code());
  }

  @Test
  void unansweredCallTimesOutAndSparesOthers() {
    CompletableFuture<byte[]> held = new CompletableFuture<>();
    b.serve(Service.NODE, _ -> held);
    CompletableFuture<byte[]> patient = call(a, "b");
    assertEquals(
        "b is unreachable: no reply in time",
        failureOf(a.call("b", Service.NODE, new byte[0], 20)).getMessage());
    held.complete(new byte[] {7});
    assertArrayEquals(new byte[] {7}, patient.join());
  }

  @Test
  void callsFailWhileThePeerIsDownAndWorkAtItsNewAddress() {
    b.serve(Service.NODE, _ -> new CompletableFuture<>());
    CompletableFuture<byte[]> inFlight = call(a, "b");
    networks.stop("b");
    assertEquals(ErrorCode.NODE_UNREACHABLE, failureOf(inFlight).code());
    assertEquals(ErrorCode.NODE_UNREACHABLE, failureOf(call(a, "b")).code());
    echoing(networks.start("b"));
    assertArrayEquals(new byte[] {3}, call(a, "b", (byte) 3).join());
  }

  @Test
  void oversizedMessagesAreRefusedBothWays() {
    byte[] huge = new byte[Network.MAX_MESSAGE_BYTES + 1];
    assertEquals(ErrorCode.REQUEST_TOO_LARGE, failureOf(call(a, "b", huge)).code());
    b.serve(Service.NODE, _ -> CompletableFuture.completedFuture(huge));
    assertEquals(ErrorCode.REQUEST_TOO_LARGE, failureOf(call(a, "b")).code());
  }

  @Test
  void nodeOfAnotherClusterIsTurnedAway() {
    try (NettyNetwork stranger = new NettyNetwork("other", "a", 1, null)) {
      stranger.locate("b", b.listen(Address.parse("127.0.0.1:0")));
      assertTrue(failureOf(call(stranger, "b")).getMessage().contains("another node, cluster"));
    }
  }

  @Test
  void willNotListenBeyondLoopbackWithoutCredentials() {
    assertEquals(
        ErrorCode.ADDRESS_NOT_ALLOWED,
        assertThrows(HindsightException.class, () -> a.listen(Address.parse("0.0.0.0:0"))).code());
  }

  @Test
  void unixSocketsCarryCalls() {
    org.junit.jupiter.api.Assumptions.assumeTrue(Address.Unix.isSupported());
    a.locate("b", b.listen(Address.parse("@hindsight-test-" + java.util.UUID.randomUUID())));
    assertArrayEquals(new byte[] {5}, call(a, "b", (byte) 5).join());
  }
}
