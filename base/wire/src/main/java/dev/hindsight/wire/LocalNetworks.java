package dev.hindsight.wire;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Several nodes' networks inside one process, on real loopback sockets. For tests of other modules.
 */
public final class LocalNetworks implements AutoCloseable {
  private static final Address NOWHERE = new Address.Tcp("127.0.0.1", 0);

  private final Map<String, NettyNetwork> networks = new LinkedHashMap<>();
  private final Map<String, Address> addresses = new HashMap<>();
  private final Set<String> isolated = new HashSet<>();
  private boolean hasStoppedAny;

  /** Starts a node with one loop. If the name is in use, that node is stopped first. */
  public NettyNetwork start(String name) {
    return start(name, 1);
  }

  public synchronized NettyNetwork start(String name, int loops) {
    stop(name);
    NettyNetwork network = new NettyNetwork("local", name, loops, null);
    networks.put(name, network);
    addresses.put(name, network.listen(NOWHERE));
    rewire();
    return network;
  }

  public synchronized void stop(String name) {
    NettyNetwork network = networks.remove(name);
    if (network != null) {
      hasStoppedAny = true;
      network.close();
      addresses.put(name, NOWHERE);
      rewire();
    }
  }

  public synchronized boolean hasStoppedAny() {
    return hasStoppedAny;
  }

  /** Sees each request that a node sends, and says whether it gets through. */
  public interface Filter {
    boolean passes(String node, Service service, byte[] request);
  }

  /** The same network, on which a request that the filter stops is never answered. */
  public static Network filtered(Network network, Filter filter) {
    return new ForwardingNetwork(network) {

      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long timeoutMillis) {
        return filter.passes(node, service, request)
            ? network.call(node, service, request, timeoutMillis)
            : new CompletableFuture<>();
      }
    };
  }

  /** Cuts the node off from all others, both ways, until {@link #heal}. */
  public synchronized void isolate(String name) {
    isolated.add(name);
    rewire();
  }

  public synchronized void heal() {
    isolated.clear();
    rewire();
  }

  private void rewire() {
    networks.forEach(
        (from, network) -> {
          addresses.forEach(
              (to, address) ->
                  network.locate(
                      to, isolated.contains(from) || isolated.contains(to) ? NOWHERE : address));
          network.loops().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
        });
  }

  @Override
  public synchronized void close() {
    networks.values().forEach(NettyNetwork::close);
    networks.clear();
  }
}
