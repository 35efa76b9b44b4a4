package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.Write;
import dev.hindsight.writer.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RightOfWayTest {
  /** For so long, a gateway that only writes may not have heard of a claim. */
  private static final long SPREAD_MILLIS = 1200;

  private static final Quad READ =
      new Quad(Term.iri("urn:s"), Term.iri("urn:p"), Term.TRUE, Term.iri("urn:store:a"));

  /** A way to the ledger on which a rival gets ahead of each commit, until it hears of a claim. */
  private record Overtaken(Network network, Writer rival, CompletableFuture<Boolean> heard)
      implements Network {
    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long millis) {
      Decoder in = new Decoder(request);
      LedgerRequest kind = LedgerRequest.of(in);
      while (kind == LedgerRequest.SUBMIT && in.hasMore()) {
        Command command = Codec.command(in);
        if (command instanceof Command.Amend) {
          heard.completeOnTimeout(true, SPREAD_MILLIS, TimeUnit.MILLISECONDS);
        } else if (command instanceof Command.Commit && !heard.isDone()) {
          return rival
              .write(Write.of(List.of(), List.of(), List.of(READ)))
              .thenCompose(_ -> network.call(node, service, request, millis));
        }
      }
      return network.call(node, service, request, millis);
    }

    @Override
    public String self() {
      return network.self();
    }

    @Override
    public void serve(Service service, Handler handler) {
      network.serve(service, handler);
    }
  }

  @Test
  void aQuickUpdateHasAttemptsLeftOnceItsClaimHasSpread(@TempDir Path folder) throws Exception {
    CompletableFuture<Boolean> heard = new CompletableFuture<>();
    try (SmallCluster cluster = new SmallCluster(folder);
        Writer rival =
            new Writer(
                cluster.networks.start("rival"), cluster.ledger(), folder.resolve("rival"))) {
      cluster.toLedger = network -> new Overtaken(network, rival, heard);

      Client.Reply reply =
          cluster
              .gateway()
              .update("INSERT { <urn:s> <urn:q> 1 } WHERE { OPTIONAL { <urn:s> <urn:p> ?o } }");

      assertEquals(200, reply.status(), reply::body);
      assertTrue(heard.isDone());
    }
  }
}
