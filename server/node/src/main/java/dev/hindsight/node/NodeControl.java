package dev.hindsight.node;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Serves {@link Service#NODE}: what operators' commands and other nodes ask of a node. */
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
    ROOT_HASH,
    /** Tells a ledger member of a replica node, which its configuration may be too old to list. */
    INTRODUCE,
    /** Gives its {@link Release}. */
    RELEASE,
    /** As {@link #INTRODUCE}, for a gateway. */
    INTRODUCE_GATEWAY;

    public byte[] encode() {
      return new Encoder().number(ordinal()).toBytes();
    }
  }

  /** Hears of nodes that introduce themselves. */
  interface Introductions {
    void meet(Role role, String node, String address);
  }

  private static final long AUDIT_TIMEOUT_MILLIS = 3_000;

  private final Supplier<NodeReport> report;
  private final Consumer<Map<String, Object>> audit;

  private final Supplier<String> rootHash;
  private final Introductions meet;

  NodeControl(
      Supplier<NodeReport> report,
      Supplier<String> rootHash,
      Consumer<Map<String, Object>> audit,
      Introductions meet) {
    this.meet = meet;
    this.report = report;
    this.rootHash = rootHash;
    this.audit = audit;
  }

  /** Has the gateways that answer note a change in their audit logs, and says whether any did. */
  public static boolean audit(
      Network network, List<String> gateways, String user, String command, String result) {
    byte[] event =
        new Encoder()
            .number(Request.AUDIT.ordinal())
            .string(user)
            .string(command)
            .string(result)
            .toBytes();
    List<CompletableFuture<Boolean>> noted =
        gateways.stream()
            .map(node -> network.call(node, Service.NODE, event, AUDIT_TIMEOUT_MILLIS))
            .map(reply -> reply.handle((_, failure) -> failure == null))
            .toList();
    return noted.stream().map(Fiber::await).reduce(false, Boolean::logicalOr);
  }

  public static Map<String, Object> auditLine(String user, String command, String result) {
    return Json.object(
        "event", "cluster", "caller", "operator " + user, "request", command, "result", result);
  }

  static byte[] introducing(NodeConfig node, Request kind) {
    return new Encoder()
        .number(kind.ordinal())
        .string(node.name())
        .string(node.address())
        .toBytes();
  }

  /** Asks a node which release it runs. */
  public static CompletableFuture<Release> release(
      Network network, String node, long timeoutMillis) {
    return network
        .call(node, Service.NODE, Request.RELEASE.encode(), timeoutMillis)
        .thenApply(reply -> Release.decode(new Decoder(reply)));
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    switch (in.oneOf(Request.values())) {
      case REPORT -> {}
      case ROOT_HASH -> {
        return CompletableFuture.completedFuture(new Encoder().string(rootHash.get()).toBytes());
      }
      case RELEASE -> {
        return CompletableFuture.completedFuture(Release.OWN.encode(new Encoder()).toBytes());
      }
      case INTRODUCE -> meet.meet(Role.REPLICA, in.string(), in.string());
      case INTRODUCE_GATEWAY -> meet.meet(Role.GATEWAY, in.string(), in.string());
      case EXIT -> Thread.ofPlatform().start(() -> System.exit(0));
      case AUDIT -> audit.accept(auditLine(in.string(), in.string(), in.string()));
    }
    return CompletableFuture.completedFuture(report.get().encode());
  }
}
