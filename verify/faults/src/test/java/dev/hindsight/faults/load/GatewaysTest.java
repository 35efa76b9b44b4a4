package dev.hindsight.faults.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpServer;
import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.model.Requests;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewaysTest {
  private static final int WRITERS = 32;

  @Test
  void aGatewayThatAnswersNothingIsShunned() throws Exception {
    assertEquals(Set.of(1), choicesWhileTheFirstHolds(new Change.Nothing()));
  }

  @Test
  void butNotOneThatAFaultKeepsBusy() throws Exception {
    assertEquals(Set.of(0, 1), choicesWhileTheFirstHolds(new Change.Ballast(1, 0, 8)));
  }

  private static Set<Integer> choicesWhileTheFirstHolds(Change change) throws Exception {
    CountDownLatch arrived = new CountDownLatch(WRITERS);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
            2 * WRITERS,
            "/",
            _ -> arrived.countDown());
    server.start();
    URI address = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Gateways gateways = new Gateways(List.of(address, address), null, null, new RunClock())) {
      Recorder recorder = new Recorder(gateways, new Requests("urn:", List.of("alpha")));
      for (int writer = 0; writer < WRITERS; writer++) {
        var _ = threads.submit(() -> recorder.write(0, change, Recorder.Repeat.NEVER));
      }
      arrived.await();
      return Stream.generate(gateways::choose).limit(200).collect(Collectors.toSet());
    } finally {
      server.stop(0);
    }
  }
}
