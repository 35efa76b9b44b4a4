package dev.hindsight.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives one event loop's TLS handshakes at most half of its time.
 *
 * <p>A client that times out connects again. A loop that did every handshake in order would then do
 * nothing else, and each for a client that had already left. So a connection's first bytes wait
 * here, where its closing is still noticed, and the newest goes first. Only the loop may call.
 */
final class Handshakes {
  private static final long SLICE_NANOS = 1_000_000;

  /** A client sends only its hello before it is answered. */
  private static final int MOST_HELD_BYTES = 64 << 10;

  private final EventExecutor loop;
  private final LongSupplier clock;
  private final LinkedHashMap<Gate, ChannelHandlerContext> waiting = new LinkedHashMap<>();
  private long restUntilNanos;
  private boolean due;

  Handshakes(EventExecutor loop, LongSupplier clock) {
    this.loop = loop;
    this.clock = clock;
    restUntilNanos = clock.getAsLong();
  }

  /** Goes ahead of a new connection's TLS handler, whose time limit also ends its wait here. */
  ChannelHandler newGate() {
    return new Gate();
  }

  private void runSoon() {
    if (!due && !waiting.isEmpty()) {
      due = true;
      long restNanos = Math.max(0, restUntilNanos - clock.getAsLong());
      loop.schedule(this::runSlice, restNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void runSlice() {
    long start = clock.getAsLong();
    while (!waiting.isEmpty() && clock.getAsLong() - start < SLICE_NANOS) {
      Map.Entry<Gate, ChannelHandlerContext> newest = waiting.pollLastEntry();
      newest.getKey().open(newest.getValue());
    }
    long now = clock.getAsLong();
    restUntilNanos = now + (now - start);
    due = false;
    runSoon();
  }

  private final class Gate extends ChannelInboundHandlerAdapter {
    private final List<ByteBuf> held = new ArrayList<>(1);
    private int heldBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      held.add(bytes);
      heldBytes += bytes.readableBytes();
      if (heldBytes > MOST_HELD_BYTES) {
        context.close();
        return;
      }
      waiting.put(this, context);
      runSoon();
    }

    void open(ChannelHandlerContext context) {
      if (context.channel().isActive()) {
        List<ByteBuf> hello = List.copyOf(held);
        held.clear();
        context.pipeline().remove(this);
        hello.forEach(context::fireChannelRead);
        context.fireChannelReadComplete();
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      waiting.remove(this);
      held.forEach(ByteBuf::release);
      held.clear();
    }
  }
}
