package dev.hindsight.copy;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Knows whether a bulk load is passing through any gateway. From level 3, each tells the top of the
 * {@link GatewayTree} while one is, and that passes the news down. Commits do not show that, since
 * minutes may pass between two.
 */
final class RunningLoads {
  static final int NOTICE = 7;

  private static final long REPEAT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A gateway that is loading is busy, so its notices may be late. */
  private static final long BELIEVED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Network network;
  private final BooleanSupplier loadingHere;
  private final Audience top;
  private final Audience children;

  /** When each other gateway last said that it knows of a load. */
  private final Map<String, Long> heard = new ConcurrentHashMap<>();

  /** Some gateways, and what they were last told. For the asking thread. */
  private final class Audience {
    private final Supplier<List<String>> gateways;
    private boolean told;
    private long toldNanos;

    Audience(Supplier<List<String>> gateways) {
      this.gateways = gateways;
    }

    void keepInformed(boolean loading, long nanos) {
      boolean isDue = loading ? !told || nanos - toldNanos >= REPEAT_NANOS : told;
      if (isDue && network.level() >= Release.THIRD_LEVEL) {
        byte[] notice = new Encoder().number(NOTICE).string(network.self()).bool(loading).toBytes();
        gateways.get().stream()
            .filter(name -> !name.equals(network.self()))
            .forEach(name -> network.tell(name, Service.COPY, notice));
        told = loading;
        toldNanos = nanos;
      }
    }
  }

  RunningLoads(Network network, Supplier<List<String>> gateways, BooleanSupplier loadingHere) {
    this.network = network;
    this.loadingHere = loadingHere;
    top = new Audience(() -> new GatewayTree(gateways.get()).top());
    children = new Audience(() -> new GatewayTree(gateways.get()).childrenOf(network.self()));
  }

  /** One thread asks several times a second, which also keeps the other gateways informed. */
  boolean anyAt(long nanos) {
    boolean here = loadingHere.getAsBoolean();
    top.keepInformed(here, nanos);
    heard.values().removeIf(then -> nanos - then > BELIEVED_NANOS);
    boolean any = here || !heard.isEmpty();
    children.keepInformed(any, nanos);
    return any;
  }

  /** Takes the rest of a notice. For any thread. */
  void hear(Decoder notice, long nanos) {
    String gateway = notice.string();
    if (notice.bool()) {
      heard.put(gateway, nanos);
    } else {
      heard.remove(gateway);
    }
  }
}
