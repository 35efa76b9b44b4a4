package dev.hindsight.cli.node;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.wire.Network;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves {@link Service#NODE}: what operators' commands ask of a node. */
public final class NodeControl implements Network.Handler {
  /** Ordinals are sent: only append. */
  public enum Request {
    /** Gives a {@link NodeReport}. */
    REPORT,
    /** Ends the process, for its service manager to start again. */
    EXIT;

    public byte[] encode() {
      return new Encoder().number(ordinal()).toBytes();
    }
  }

  private final Supplier<NodeReport> report;

  NodeControl(Supplier<NodeReport> report) {
    this.report = report;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    if (new Decoder(request).oneOf(Request.values()) == Request.EXIT) {
      Thread.ofPlatform().start(() -> System.exit(0));
    }
    return CompletableFuture.completedFuture(report.get().encode());
  }
}
