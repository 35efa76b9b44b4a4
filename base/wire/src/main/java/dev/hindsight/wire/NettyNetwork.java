package dev.hindsight.wire;

import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The {@link Network} over sockets. It owns the node's event loops, which HTTP shares. */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(365);

  private static final int LEAST_LOOPS_FOR_SIDE = 3;

  private final Map<String, Long> silentUntilNanos = new ConcurrentHashMap<>();
  private final String cluster;
  private final String self;
  private final KnownLevel level;
  private final EventLoopGroup loops;

  /** One more loop, whose thread starts only if it is used. */
  private final EventLoopGroup side = Loops.create("side", 1);

  private final boolean wantsSide;
  private final Sockets sockets;
  private final Services services;
  private final List<PeerTable> boards = new ArrayList<>();
  private final IdentityHashMap<EventExecutor, PeerTable> boardsByLoop = new IdentityHashMap<>();
  private final Map<String, Address> addresses = new ConcurrentHashMap<>();
  private volatile ToIntFunction<String> distances = _ -> 0;
  private volatile boolean closed;

  /**
   * Starts the loops. A node then calls {@link #listen}; a mere caller need not.
   *
   * @param cluster the cluster's id; nodes of other clusters are turned away
   * @param credentials null for plain connections, which are accepted only from this machine
   */
  public NettyNetwork(
      String cluster, String self, int loopCount, @Nullable Credentials credentials) {
    this(cluster, self, loopCount, credentials, Release.OWN);
  }

  /** Starts the loops of a network that claims to be of some release, as tests of upgrades need. */
  public NettyNetwork(
      String cluster,
      String self,
      int loopCount,
      @Nullable Credentials credentials,
      Release release) {
    this.level = new KnownLevel(self, release);
    this.cluster = cluster;
    this.self = self;
    this.loops = Loops.create("loop", loopCount);
    loops.forEach(loop -> loop.execute(LoopWatchdog::watchOwnLoop));
    this.sockets = new Sockets(credentials);
    this.services = new Services(self);
    for (EventExecutor loop : loops) {
      PeerTable board = new PeerTable(this, (EventLoop) loop);
      boards.add(board);
      boardsByLoop.put(loop, board);
    }
    wantsSide = loopCount >= LEAST_LOOPS_FOR_SIDE;
    boardsByLoop.put(side.next(), new PeerTable(this, side.next()));
  }

  /** Accepts connections, and returns the address with the port that it got. */
  public Address listen(Address address) {
    Channel listener = sockets.listen(address, loops, this::accept);
    return address instanceof Address.Tcp tcp
        ? new Address.Tcp(tcp.host(), ((InetSocketAddress) listener.localAddress()).getPort())
        : address;
  }

  private void accept(Channel channel) {
    ServerConnection serverConnection =
        new ServerConnection(
            channel, services, Hello.addressedTo(cluster, self), level, () -> closed);
    channel.pipeline().addLast(new FrameDecoder(serverConnection::onInput), serverConnection);
  }

  /** Says where a node is, at any time. Connections to its former address are dropped. */
  public void locate(String node, Address address) {
    Address former = addresses.put(node, address);
    if (former != null && !former.equals(address)) {
      boardsByLoop.values().forEach(board -> board.loop().execute(() -> board.checkAddress(node)));
    }
  }

  /** The node's loops. {@link Loops} names the channel types that run on them. */
  public EventLoopGroup loops() {
    return loops;
  }

  @Override
  public @Nullable ScheduledExecutorService sideLoop() {
    return wantsSide ? side.next() : null;
  }

  @Override
  public boolean sharesMachine(String node) {
    return addresses.get(node) instanceof Address.Unix;
  }

  @Override
  public boolean isSilent(String node) {
    Long until = silentUntilNanos.get(node);
    return until != null && Time.nanos() - until < 0;
  }

  /** Hears that a loop finds a node silent, as it will at each tick while that lasts. */
  void foundSilent(String node) {
    silentUntilNanos.put(node, Time.nanos() + 2 * PeerTable.TICK_MILLIS * 1_000_000);
  }

  /** Says how far away each node is. See {@link #distance}. */
  public void measureBy(ToIntFunction<String> newDistances) {
    distances = newDistances;
  }

  @Override
  public int distance(String node) {
    return distances.applyAsInt(node);
  }

  public KnownLevel knownLevel() {
    return level;
  }

  @Override
  public int level() {
    return level.get();
  }

  @Override
  public void learnLevel(int logged) {
    level.learn(logged);
  }

  @Override
  public String self() {
    return self;
  }

  @Override
  public CompletableFuture<byte[]> call(
      String node, Service service, byte[] request, long timeoutMillis) {
    return call(node, false, service, request, timeoutMillis);
  }

  @Override
  public CompletableFuture<byte[]> callApart(
      String node, Service service, byte[] request, long timeoutMillis) {
    return call(node, true, service, request, timeoutMillis);
  }

  private CompletableFuture<byte[]> call(
      String node, boolean apart, Service service, byte[] request, long timeoutMillis) {
    if (request.length > MAX_MESSAGE_BYTES) {
      return CompletableFuture.failedFuture(Services.tooLarge(request));
    }
    if (!service.isPaced()) {
      RestingPoller.stayAlert();
    }
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    long deadlineNanos =
        Time.nanos() + Math.clamp(timeoutMillis, 0, MAX_TIMEOUT_MILLIS) * 1_000_000;
    if (!withPeer(node, apart, peer -> peer.call(service, request, deadlineNanos, reply))) {
      reply.completeExceptionally(Services.stopping(self));
    }
    return reply;
  }

  @Override
  public void tell(String node, Service service, byte[] request) {
    if (request.length > MAX_MESSAGE_BYTES) {
      throw Services.tooLarge(request);
    }
    Frame frame = new Frame(Frame.Kind.TELL, service.ordinal(), 0, request);
    withPeer(node, false, peer -> peer.send(frame));
  }

  /** Other threads reach a given node through one loop, which keeps their messages in order. */
  private boolean withPeer(String node, boolean apart, Consumer<Peer> action) {
    if (closed) {
      return false;
    }
    PeerTable own = boardsByLoop.get(Fiber.currentLoop());
    if (own != null) {
      action.accept(own.peer(node, apart));
      return true;
    }
    PeerTable board = boards.get(Math.floorMod(node.hashCode(), boards.size()));
    try {
      board.loop().execute(() -> action.accept(board.peer(node, apart)));
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }

  @Override
  public void serve(Service service, Handler handler) {
    services.put(service, handler);
  }

  /** Fails the calls that wait, closes every socket and stops the loops. */
  @Override
  public void close() {
    closed = true;
    for (PeerTable board : boardsByLoop.values()) {
      if (!board.loop().isShuttingDown()) {
        board.loop().submit(() -> board.peers().forEach(Peer::close)).awaitUninterruptibly(2_000);
      }
    }
    side.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(3_000);
  }

  @Nullable Address addressOf(String node) {
    return addresses.get(node);
  }

  Frame hello(String callee) {
    return new Hello(self, level.release())
        .toFrame(Hello.addressedTo(cluster, callee), level.get());
  }

  Sockets sockets() {
    return sockets;
  }

  Services services() {
    return services;
  }
}
