package dev.hindsight.gateway.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;

/**
 * Turns away the balancers that ask no {@code /ready}, while the gateway is cut off or warming up.
 * For any thread.
 *
 * <p>nginx takes a POST elsewhere only if it has not sent it, so it is the TLS handshake that must
 * fail. A balancer asks for that with a header, which gives the server name that its handshakes
 * use. That bears only on its own address, so anyone may.
 */
public final class PassiveBalancers {
  public static final long PROBE_MILLIS = 500;

  private static final AsciiString HEADER = AsciiString.cached("hindsight-balancer");
  private static final int MOST_ADDRESSES = 1024;
  private static final int LONGEST_NAME = 255;

  private final Cache<InetAddress, String> names =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MOST_ADDRESSES).build();
  private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
  private volatile boolean cutOff;
  private volatile BooleanSupplier warming = () -> false;
  private CompletableFuture<?> probing = CompletableFuture.completedFuture(null);

  /**
   * Starts a probe, unless one is out or no balancer has asked. Its failure means being cut off.
   */
  public synchronized void probe(Supplier<CompletableFuture<?>> probe) {
    if (probing.isDone() && names.estimatedSize() > 0) {
      probing = probe.get().whenComplete((_, failure) -> found(failure != null));
    }
  }

  /** A balancer shows itself by a request, so its first few are answered all the same. */
  public void turnAwayWhile(BooleanSupplier isWarming) {
    warming = isWarming;
  }

  private void found(boolean failed) {
    cutOff = failed;
    if (failed) {
      drainAll();
    }
  }

  private void drainAll() {
    for (ClientConnection connection : List.copyOf(connections)) {
      connections.remove(connection);
      connection.channel.eventLoop().execute(connection::drain);
    }
  }

  void note(Exchange exchange) {
    String name = exchange.header(HEADER);
    ClientConnection connection = exchange.connection();
    if (name != null && name.length() <= LONGEST_NAME && connections.add(connection)) {
      names.put(peerOf(connection.channel), name);
      connection.channel.closeFuture().addListener(_ -> connections.remove(connection));
      if (warming.getAsBoolean()) {
        drainAll();
      }
    }
  }

  /**
   * Has a new connection's handshake fail if it is such a balancer's, and that is to go elsewhere.
   */
  SslHandler screened(SslHandler tls, Channel channel) {
    String name = cutOff || warming.getAsBoolean() ? names.getIfPresent(peerOf(channel)) : null;
    if (name != null) {
      SSLParameters parameters = tls.engine().getSSLParameters();
      parameters.setSNIMatchers(
          List.of(SNIHostName.createSNIMatcher("(?!" + Pattern.quote(name) + "$).*")));
      tls.engine().setSSLParameters(parameters);
    }
    return tls;
  }

  private static InetAddress peerOf(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }
}
