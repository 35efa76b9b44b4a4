package dev.hindsight.conformance.http;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.concurrent.CompletableFuture;

/**
 * A gateway's way to the ledger, on which something else happens before each commit, or each
 * command of another kind, arrives.
 */
record BeforeCommits(Network network, Class<? extends Command> kind, Runnable step)
    implements Network {
  BeforeCommits(Network network, Runnable step) {
    this(network, Command.Commit.class, step);
  }

  @Override
  public CompletableFuture<byte[]> call(String node, Service service, byte[] request, long millis) {
    Decoder in = new Decoder(request);
    boolean commits =
        LedgerRequest.of(in) == LedgerRequest.SUBMIT
            && Codec.commands(in).stream().anyMatch(kind::isInstance);
    return commits
        ? CompletableFuture.runAsync(step, Thread::startVirtualThread)
            .thenCompose(_ -> network.call(node, service, request, millis))
        : network.call(node, service, request, millis);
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
