package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.ledger.client.GatewayWitness;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway syncs its high-water mark and its audit line before it acknowledges a write. */
@Timeout(180)
class GatewaySyncsTest {
  /** Its timers never ring, so the gateway never gives up on its disk. */
  private static final class Standstill implements Scheduler {
    @Override
    public long nowMicros() {
      return 0;
    }

    @Override
    public void afterMicros(long micros, Runnable task) {}

    @Override
    public void execute(Runnable task) {
      task.run();
    }
  }

  @TempDir Path folder;
  private final BlockingQueue<Runnable> disk = new LinkedBlockingQueue<>();

  private GatewayWitness witness(Network network) {
    try {
      return new GatewayWitness(folder.resolve("high-water"), network, new Standstill(), disk::add);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Test
  void theAuditLineDoesNotWaitForTheMarkButTheAnswerDoes() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.witness = this::witness;
      Client client = cluster.gateway();
      CompletableFuture<Client.Reply> reply =
          CompletableFuture.supplyAsync(
              () -> client.update("INSERT DATA { <urn:s> <urn:p> <urn:o> }"),
              Thread::startVirtualThread);
      Runnable sync = disk.take();

      await(() -> cluster.auditText().contains("\"result\":\"OK\""));
      assertThrows(TimeoutException.class, () -> reply.get(300, TimeUnit.MILLISECONDS));
      sync.run();
      reply.get().ok();
    }
  }
}
