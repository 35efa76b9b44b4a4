package dev.hindsight.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Decoder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of one connection, from the name lookup until it closes. It is never reopened.
 *
 * <p>A partition or a paused peer closes no socket. So a connection that has sent something and
 * heard nothing pings, and gives up if the silence lasts. Silence is counted in ticks of this loop,
 * not by the clock, so that a pause of this process is not blamed on the peer.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final int PING_AFTER_TICKS = 2;
  private static final int CLOSE_AFTER_TICKS = 10;
  private static final int MAX_EARLY_BYTES = 64 << 20;

  private final Peer peer;
  private final Address address;
  private final KnownLevel level;
  private final List<Frame> early = new ArrayList<>();
  private long earlyBytes;
  private @Nullable Channel channel;
  private @Nullable Outbox outbox;
  private boolean greeted;
  private boolean closed;
  private boolean unanswered;
  private int silentTicks;
  private int toldLevel;

  Connection(Peer peer, Address address, KnownLevel level) {
    this.level = level;
    this.peer = peer;
    this.address = address;
  }

  void open(Sockets sockets, EventLoop loop, Frame hello) {
    toldLevel = hello.id();
    enqueue(hello);
    CompletableFuture.supplyAsync(address::resolve, Thread::startVirtualThread)
        .thenAcceptAsync(resolved -> connect(sockets, loop, resolved), loop);
  }

  private void connect(Sockets sockets, EventLoop loop, SocketAddress resolved) {
    if (resolved instanceof InetSocketAddress inet && inet.isUnresolved()) {
      close("no host is called " + inet.getHostString());
    }
    if (closed) {
      return;
    }
    ChannelFuture connecting =
        sockets.connect(
            peer.name(),
            resolved,
            loop,
            opened -> opened.pipeline().addLast(new FrameDecoder(_ -> heard()), this));
    channel = connecting.channel();
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            outbox = new Outbox(connecting.channel());
            early.forEach(outbox::send);
            early.clear();
          } else {
            close("cannot connect to " + address);
          }
        });
  }

  Address address() {
    return address;
  }

  boolean wasGreeted() {
    return greeted;
  }

  /** Whether a whole tick has gone by with no answer to the hello. */
  boolean isStalled() {
    return !greeted && silentTicks > 1;
  }

  /** Whether one has gone by with no answer to a ping. */
  boolean isSilent() {
    return silentTicks > PING_AFTER_TICKS;
  }

  boolean isFull() {
    return (outbox == null || channel == null)
        ? earlyBytes > MAX_EARLY_BYTES
        : !channel.isWritable();
  }

  void send(Frame frame) {
    if (level.get() > toldLevel) {
      ping();
    }
    enqueue(frame);
  }

  private void ping() {
    toldLevel = level.get();
    enqueue(Frame.signal(Frame.Kind.PING, toldLevel));
  }

  private void enqueue(Frame frame) {
    unanswered = true;
    if (outbox != null) {
      outbox.send(frame);
    } else {
      early.add(frame);
      earlyBytes += Frame.HEADER_BYTES + frame.body().length;
    }
  }

  private void heard() {
    unanswered = false;
    silentTicks = 0;
  }

  /** Returns whether it needs another tick. */
  boolean tick(boolean callsWaiting) {
    if (!unanswered && !callsWaiting) {
      return false;
    }
    silentTicks++;
    if (silentTicks == PING_AFTER_TICKS) {
      ping();
    } else if (silentTicks >= CLOSE_AFTER_TICKS) {
      close("it has gone silent");
    }
    return true;
  }

  void close(String reason) {
    if (!closed) {
      closed = true;
      if (channel != null) {
        // From the head of the pipeline, so that TLS does not wait to say goodbye.
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
          first.close();
        }
      }
      peer.lost(this, reason);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Frame frame = (Frame) message;
    switch (frame.kind()) {
      case REPLY, FAILURE -> peer.answer(frame);
      case PONG -> {
        greeted = true;
        if (!level.learn(frame.id())) {
          close("the cluster's level is too new for this release");
        }
      }
      case REFUSAL -> {
        level.learn(frame.id());
        close(new String(frame.body(), UTF_8));
      }
      default -> throw Decoder.malformed("frame of kind " + frame.kind());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("the connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    close(String.valueOf(failure.getMessage()));
  }
}
