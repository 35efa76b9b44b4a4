package dev.hindsight.wire;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;

/** Event loops and the channel types that go with them: epoll on Linux, NIO elsewhere. */
public final class Loops {
  static final boolean EPOLL = io.netty.channel.epoll.Epoll.isAvailable();

  /** A plan's steps call one another, up to thousands deep. Only the pages touched are resident. */
  private static final long STACK_BYTES = 32L << 20;

  private Loops() {}

  public static EventLoopGroup create(String name, int count) {
    IoHandlerFactory pollers = EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    return new MultiThreadIoEventLoopGroup(
        count,
        new DefaultThreadFactory(name, true) {
          @Override
          protected Thread newThread(Runnable task, String threadName) {
            return new FastThreadLocalThread(threadGroup, task, threadName, STACK_BYTES);
          }
        },
        loop -> new RestingPoller(pollers.newHandler(loop)));
  }

  public static Class<? extends ServerSocketChannel> serverChannel() {
    return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /**
   * A listener's {@code RECVBUF_ALLOCATOR}, with which it accepts every waiting connection in one
   * turn. By default it takes one, and a busy loop turns seldom.
   */
  public static RecvByteBufAllocator acceptAll() {
    // On epoll an accept counts as a short read, which would end the turn's accepting.
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(8192);
  }

  public static Class<? extends SocketChannel> socketChannel() {
    return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  }
}
