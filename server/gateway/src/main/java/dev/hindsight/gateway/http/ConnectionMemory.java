package dev.hindsight.gateway.http;

import dev.hindsight.core.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;

/** Charges what one connection holds besides its request. It stands before the HTTP decoder. */
final class ConnectionMemory extends ChannelInboundHandlerAdapter {
  private static final int PLAIN_BYTES = 3 << 10;
  private static final int TLS_BYTES = 12 << 10;

  /** The decoder's buffer for a line that is no longer is part of the above. */
  private static final int USUAL_LINE_BYTES = 512;

  /** Up to this much of an incomplete line is never a reason to close. */
  private static final int FREE_UNDECODED_BYTES = 16 << 10;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final MemoryAccount OPEN = MemoryAccount.PROCESS.share(HEAP_BYTES / 3);
  private static final MemoryAccount LINES = MemoryAccount.PROCESS.share(HEAP_BYTES / 16);

  private final MemoryAccount.Holding own = OPEN.openExact();

  /** The decoder keeps a buffer for its longest line until the connection closes. */
  private final MemoryAccount.Holding line = LINES.openExact();

  private final MemoryAccount.Holding buffered = MemoryAccount.PROCESS.open();
  private long undecodedBytes;
  private boolean midLine;

  ConnectionMemory(Channel channel, boolean secure) {
    own.insist(secure ? TLS_BYTES : PLAIN_BYTES);
    channel.closeFuture().addListener(_ -> release());
  }

  static boolean hasRoomForAnother() {
    return OPEN.heldBytes() < OPEN.limitBytes();
  }

  /** Whether connections should read no further ahead than they must. */
  static boolean isShort() {
    return MemoryAccount.PROCESS.isShort();
  }

  static int bytesOf(Object message) {
    if (message instanceof RequestHead head) {
      return head.bytes();
    }
    return message instanceof HttpContent content ? content.content().readableBytes() : 0;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes && bytes.isReadable()) {
      midLine = bytes.getByte(bytes.writerIndex() - 1) != '\n';
      // The decoder drops whatever follows a line that is too long.
      undecodedBytes = Math.min(HttpServer.MAX_LINE_BYTES, undecodedBytes + bytes.readableBytes());
    }
    context.fireChannelRead(message);
  }

  /** Whether the input so far stops short of a line's end. */
  boolean isMidLine() {
    return midLine;
  }

  /** Hears of a decoded message, and says whether the connection may stay open after it. */
  boolean decoded(Object message) {
    undecodedBytes = 0;
    int head = message instanceof RequestHead ? bytesOf(message) : 0;
    if (head <= USUAL_LINE_BYTES || 2L * head <= line.bytes() || own.bytes() == 0) {
      return true;
    }
    line.insist(2L * head);
    return LINES.heldBytes() <= LINES.limitBytes();
  }

  /**
   * Charges what waits to be handled or sent. False if there is no room for a line that is still
   * arriving.
   */
  boolean buffers(long waitingBytes) {
    long bytes = own.bytes() == 0 ? 0 : waitingBytes + 2 * undecodedBytes;
    if (undecodedBytes > FREE_UNDECODED_BYTES) {
      return buffered.tryResize(bytes);
    }
    buffered.insist(bytes);
    return true;
  }

  private void release() {
    own.close();
    line.close();
    buffered.close();
  }
}
