package dev.hindsight.wire;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens listening and calling sockets, with their options and TLS. */
record Sockets(@Nullable Credentials credentials) {
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  /** The unsent bytes past which a connection takes no more. */
  private static final WriteBufferWaterMark BACKLOG = new WriteBufferWaterMark(48 << 20, 64 << 20);

  Channel listen(Address address, EventLoopGroup loops, Consumer<Channel> setUp) {
    if (credentials == null && address instanceof Address.Tcp tcp && !tcp.isLoopback()) {
      throw new HindsightException(
          ErrorCode.ADDRESS_NOT_ALLOWED,
          "will not listen on " + address + " without credentials; 'cluster init' makes them");
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(
                address instanceof Address.Tcp
                    ? Loops.serverChannel()
                    : EpollServerDomainSocketChannel.class)
            .option(ChannelOption.RECVBUF_ALLOCATOR, Loops.acceptAll())
            .childHandler(
                initializer(
                    channel -> {
                      if (credentials != null) {
                        channel
                            .pipeline()
                            .addLast(credentials.server().newHandler(channel.alloc()));
                      }
                      setUp.accept(channel);
                    }))
            .bind(address.resolve())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new HindsightException(
          ErrorCode.CONFLICT, "cannot listen on " + address + ": " + bound.cause().getMessage());
    }
    return bound.channel();
  }

  ChannelFuture connect(
      String node, SocketAddress address, EventLoop loop, Consumer<Channel> setUp) {
    return new Bootstrap()
        .group(loop)
        .channel(
            address instanceof InetSocketAddress
                ? Loops.socketChannel()
                : EpollDomainSocketChannel.class)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            initializer(
                channel -> {
                  if (credentials != null) {
                    channel
                        .pipeline()
                        .addLast(credentials.client().newHandler(channel.alloc(), node, 0));
                  }
                  setUp.accept(channel);
                }))
        .connect(address);
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        // A read that fills its buffer costs a second system call, so buffers never get small.
        channel
            .config()
            .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 1 << 20))
            .setWriteBufferWaterMark(BACKLOG)
            .setOption(ChannelOption.SO_KEEPALIVE, true);
        setUp.accept(channel);
      }
    };
  }
}
