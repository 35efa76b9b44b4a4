package dev.hindsight.node;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Network;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves {@link Service#NODE}: what operators' commands ask of a node. */
public final class NodeControl implements Network.Handler {
  /** Ordinals are sent: only append. */
  public enum Request {
    /** Gives a {@link NodeReport}. */
    REPORT,
    /** Ends the process, for its service manager to start again. */
    EXIT,
    /** Adds a line to a gateway's audit log. */
    AUDIT,
    /** Gives the hash of the root token that a gateway takes, or the empty string. */
    ROOT_HASH;

    public byte[] encode() {
      return new Encoder().number(ordinal()).toBytes();
    }
  }

  private final Supplier<NodeReport> report;
  private final Consumer<Map<String, Object>> audit;

  private final Supplier<String> rootHash;

  NodeControl(
      Supplier<NodeReport> report, Supplier<String> rootHash, Consumer<Map<String, Object>> audit) {
    this.report = report;
    this.rootHash = rootHash;
    this.audit = audit;
  }

  public static byte[] auditing(String user, String command, String result) {
    return new Encoder()
        .number(Request.AUDIT.ordinal())
        .string(user)
        .string(command)
        .string(result)
        .toBytes();
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    switch (in.oneOf(Request.values())) {
      case REPORT -> {}
      case ROOT_HASH -> {
        return CompletableFuture.completedFuture(new Encoder().string(rootHash.get()).toBytes());
      }
      case EXIT -> Thread.ofPlatform().start(() -> System.exit(0));
      case AUDIT ->
          audit.accept(
              Json.object(
                  "event",
                  "cluster",
                  "caller",
                  "operator " + in.string(),
                  "request",
                  in.string(),
                  "result",
                  in.string()));
    }
    return CompletableFuture.completedFuture(report.get().encode());
  }
}
