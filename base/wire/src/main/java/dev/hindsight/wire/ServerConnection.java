package dev.hindsight.wire;

import dev.hindsight.core.Decoder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of a connection. It stops reading while its replies are not being taken. */
final class ServerConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);
  private static final int HELLO_TIMEOUT_SECONDS = 30;

  /** A ping can be stuck behind a large request, so steady input is answered too. */
  private static final int BYTES_PER_PONG = 256 << 10;

  private final Channel channel;
  private final Services services;
  private final byte[] addressee;
  private final KnownLevel level;
  private final BooleanSupplier stopping;
  private final Outbox outbox;
  private final Consumer<Frame> replies;
  private @Nullable Hello hello;
  private int toldLevel;
  private int bytesSincePong;

  ServerConnection(
      Channel channel,
      Services services,
      byte[] addressee,
      KnownLevel level,
      BooleanSupplier stopping) {
    this.stopping = stopping;
    this.channel = channel;
    this.services = services;
    this.addressee = addressee;
    this.level = level;
    this.outbox = new Outbox(channel);
    this.replies = this::reply;
    channel.eventLoop().schedule(this::closeUnlessGreeted, HELLO_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void closeUnlessGreeted() {
    if (hello == null) {
      channel.close();
    }
  }

  void onInput(int bytes) {
    bytesSincePong += bytes;
    if (hello != null && bytesSincePong >= BYTES_PER_PONG) {
      pong();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Frame frame = (Frame) message;
    if (hello == null) {
      greet(frame);
      return;
    }
    if (!tellLevel()) {
      return;
    }
    switch (frame.kind()) {
      case CALL, TELL -> {
        RestingPoller.stayAlert();
        services.handle(frame, channel.eventLoop(), replies);
      }
      case PING -> answer(frame);
      default -> throw Decoder.malformed("frame of kind " + frame.kind());
    }
  }

  private void greet(Frame frame) {
    if (!channel.isActive()) {
      return;
    }
    hello = Hello.in(frame, addressee);
    if (hello == null) {
      refuse("its address belongs to another node, cluster or version", 0);
    } else {
      answer(frame);
    }
  }

  private void answer(Frame signal) {
    if (level.learn(signal.id())) {
      pong();
    } else {
      refuse(level.release().refusal("it", signal.id()).getMessage(), 0);
    }
  }

  /** A stopping node's own calls all fail, so it would report sound nodes as unreachable. */
  private void reply(Frame frame) {
    if (!stopping.getAsBoolean() && tellLevel()) {
      outbox.send(frame);
    }
  }

  /** Passes on a rise of the level. Returns whether the caller is still welcome. */
  private boolean tellLevel() {
    if (level.get() > toldLevel) {
      pong();
    }
    return hello != null;
  }

  private void pong() {
    if (hello == null) {
      return;
    }
    bytesSincePong = 0;
    toldLevel = level.get();
    String objection = hello.objection(level.release(), toldLevel);
    if (objection == null) {
      outbox.send(Frame.signal(Frame.Kind.PONG, toldLevel));
    } else {
      refuse(objection, toldLevel);
    }
  }

  private void refuse(String reason, int shownLevel) {
    hello = null;
    outbox.send(Frame.refusal(reason, shownLevel));
    outbox.run();
    channel.close();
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
