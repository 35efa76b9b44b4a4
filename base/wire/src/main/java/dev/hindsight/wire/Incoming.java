package dev.hindsight.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Decoder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of a connection. It stops reading while its replies are not being taken. */
final class Incoming extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Incoming.class);
  private static final int HELLO_TIMEOUT_SECONDS = 30;

  /** A ping can be stuck behind a large request, so steady input is answered too. */
  private static final int BYTES_PER_PONG = 256 << 10;

  private final Channel channel;
  private final Services services;
  private final Frame expectedHello;
  private final Outbox outbox;
  private final Consumer<Frame> replies;
  private boolean greeted;
  private int bytesSincePong;

  Incoming(Channel channel, Services services, Frame expectedHello) {
    this.channel = channel;
    this.services = services;
    this.expectedHello = expectedHello;
    this.outbox = new Outbox(channel);
    this.replies = outbox::send;
    channel.eventLoop().schedule(this::closeUnlessGreeted, HELLO_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void closeUnlessGreeted() {
    if (!greeted) {
      channel.close();
    }
  }

  void onInput(int bytes) {
    bytesSincePong += bytes;
    if (greeted && bytesSincePong >= BYTES_PER_PONG) {
      pong();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Frame frame = (Frame) message;
    if (!greeted) {
      greet(frame);
      return;
    }
    switch (frame.kind()) {
      case CALL, TELL -> services.handle(frame, channel.eventLoop(), replies);
      case PING -> pong();
      default -> throw Decoder.malformed("frame of kind " + frame.kind());
    }
  }

  private void greet(Frame frame) {
    if (!channel.isActive()) {
      return;
    }
    if (frame.kind() == Frame.Kind.HELLO
        && MessageDigest.isEqual(frame.body(), expectedHello.body())) {
      greeted = true;
      pong();
    } else {
      byte[] reason = "its address belongs to another node, cluster or version".getBytes(UTF_8);
      outbox.send(new Frame(Frame.Kind.REFUSAL, 0, 0, reason));
      outbox.run();
      channel.close();
    }
  }

  private void pong() {
    bytesSincePong = 0;
    outbox.send(Frame.signal(Frame.Kind.PONG));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      LOG.warn("Closing the connection from {}: {}", channel.remoteAddress(), failure.toString());
    }
    channel.close();
  }
}
