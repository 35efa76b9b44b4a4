package dev.hindsight.faults.cluster;

import dev.hindsight.faults.history.RealTime;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * A loopback proxy for each ordered pair of nodes. It behaves as TCP does on a bad network: bytes
 * that cannot pass wait and arrive in order later, and loss shows as stalls and reset connections.
 */
public final class Links implements AutoCloseable {
  private static final int CHUNK_BYTES = 32 << 10;
  private static final int MAX_WAITING_CHUNKS = 512;
  private static final int RETRANSMIT_MILLIS = 200;

  /**
   * What happens to the bytes from one node to another, whichever of the two connected.
   *
   * @param stalls the share of packets that arrive only when they are sent again
   * @param resets the share of packets that are lost for good, with their connection
   */
  public record Rule(
      BiPredicate<String, String> applies,
      boolean blocked,
      int delayMillis,
      double stalls,
      double resets) {
    public static Rule block(BiPredicate<String, String> applies) {
      return new Rule(applies, true, 0, 0, 0);
    }

    /** By this much, and up to half as much again. */
    public static Rule delay(BiPredicate<String, String> applies, int millis) {
      return new Rule(applies, false, millis, 0, 0);
    }

    public static Rule lose(BiPredicate<String, String> applies, double stalls, double resets) {
      return new Rule(applies, false, 0, stalls, resets);
    }
  }

  private record Chunk(long dueNanos, byte[] bytes) {}

  private final class Connection {
    final String client;
    final Socket near;
    final Socket far = new Socket(Proxy.NO_PROXY);
    volatile boolean held;

    Connection(String client, Socket near) {
      this.client = client;
      this.near = near;
    }

    void close() throws IOException {
      connections.remove(this);
      near.close();
      far.close();
    }
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final Collection<Rule> rules = new ConcurrentLinkedQueue<>();

  /** Opens the proxy through which one node reaches another, and gives its address. */
  String open(String from, String to, int port) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    ServerSocket listener = new ServerSocket(0, 128, loopback);
    spawn(
        () -> {
          try (listener) {
            while (true) {
              Connection connection = new Connection(from, listener.accept());
              spawn(() -> connect(connection, to, new InetSocketAddress(loopback, port)));
            }
          }
        });
    return "127.0.0.1:" + listener.getLocalPort();
  }

  private void spawn(Callable<?> task) {
    threads.submit(task);
  }

  private boolean connect(Connection connection, String to, InetSocketAddress target)
      throws IOException {
    connections.add(connection);
    try {
      connection.far.connect(target);
      connection.far.setTcpNoDelay(true);
      connection.near.setTcpNoDelay(true);
    } catch (IOException down) {
      connection.close();
      return false;
    }
    carry(connection, connection.client, connection.near, to, connection.far);
    carry(connection, to, connection.far, connection.client, connection.near);
    return true;
  }

  private void carry(Connection connection, String from, Socket source, String to, Socket sink) {
    BlockingQueue<Chunk> queue = new ArrayBlockingQueue<>(MAX_WAITING_CHUNKS);
    spawn(
        () -> {
          byte[] buffer = new byte[CHUNK_BYTES];
          try {
            InputStream input = source.getInputStream();
            for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
              queue.put(new Chunk(due(connection, from, to), Arrays.copyOf(buffer, count)));
            }
          } finally {
            queue.put(new Chunk(RealTime.nanos(), new byte[0]));
          }
          return true;
        });
    spawn(
        () -> {
          while (true) {
            Chunk chunk = queue.take();
            TimeUnit.NANOSECONDS.sleep(chunk.dueNanos() - RealTime.nanos());
            while (connection.held || matching(from, to).anyMatch(Rule::blocked)) {
              Thread.sleep(20);
            }
            if (chunk.bytes().length == 0) {
              connection.close();
              return true;
            }
            deliver(chunk, sink);
          }
        });
  }

  /** Bytes for a dead node are dropped; the other direction ends the connection once drained. */
  private static boolean deliver(Chunk chunk, Socket sink) {
    try {
      sink.getOutputStream().write(chunk.bytes());
      return true;
    } catch (IOException dead) {
      return false;
    }
  }

  private long due(Connection connection, String from, String to) throws IOException {
    Random random = ThreadLocalRandom.current();
    long millis = 0;
    for (Rule rule : matching(from, to).toList()) {
      millis += rule.delayMillis() + random.nextInt(rule.delayMillis() / 2 + 1);
      if (random.nextDouble() < rule.stalls()) {
        millis += RETRANSMIT_MILLIS;
      }
      if (random.nextDouble() < rule.resets()) {
        connection.close();
      }
    }
    return RealTime.nanos() + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  private Stream<Rule> matching(String from, String to) {
    return rules.stream().filter(rule -> rule.applies().test(from, to));
  }

  public void add(Rule rule) {
    rules.add(rule);
  }

  public void remove(Rule rule) {
    rules.remove(rule);
  }

  /**
   * Holds all that is under way on the connections that a node has open, even past its death. New
   * connections pass. Gives what lets it go.
   */
  public Runnable holdOpenConnections(String node) {
    List<Connection> open = connections.stream().filter(c -> c.client.equals(node)).toList();
    open.forEach(connection -> connection.held = true);
    return () -> open.forEach(connection -> connection.held = false);
  }

  /** Ends the connections that are held, and drops what is under way on them. */
  public void resetHeldConnections() throws IOException {
    for (Connection connection : connections) {
      if (connection.held) {
        connection.close();
        connection.held = false;
      }
    }
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    for (Connection connection : connections) {
      connection.close();
    }
  }
}
