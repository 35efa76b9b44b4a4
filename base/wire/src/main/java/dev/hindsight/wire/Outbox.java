package dev.hindsight.wire;

import dev.hindsight.core.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.SingleThreadEventLoop;
import org.jspecify.annotations.Nullable;

/** Gathers one connection's frames and writes them once, at the end of the loop's turn. */
final class Outbox implements Runnable {
  private static final int CHUNK_BYTES = 16 << 10;
  private static final int UNCHARGED_BYTES = 256 << 10;

  private final Channel channel;
  private @Nullable ByteBuf chunk;
  private boolean flushDue;

  Outbox(Channel channel) {
    this.channel = channel;
  }

  void send(Frame frame) {
    int size = Frame.HEADER_BYTES + frame.body().length;
    if (chunk == null || chunk.writableBytes() < size) {
      handOver();
      chunk = channel.alloc().ioBuffer(Math.max(size, CHUNK_BYTES));
    }
    frame.writeTo(chunk);
    if (size > UNCHARGED_BYTES) {
      handOver();
    }
    if (!flushDue) {
      flushDue = true;
      ((SingleThreadEventLoop) channel.eventLoop()).executeAfterEventLoopIteration(this);
    }
  }

  @Override
  public void run() {
    flushDue = false;
    handOver();
    channel.flush();
  }

  private void handOver() {
    ByteBuf full = chunk;
    chunk = null;
    if (full != null && full.readableBytes() > UNCHARGED_BYTES) {
      // It lies outside the heap, in memory that has the same limit.
      MemoryAccount.Holding unsent = MemoryAccount.PROCESS.open();
      unsent.insist(full.readableBytes());
      channel
          .write(full)
          .addListener(_ -> unsent.close())
          .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    } else if (full != null) {
      channel.write(full, channel.voidPromise());
    }
  }
}
