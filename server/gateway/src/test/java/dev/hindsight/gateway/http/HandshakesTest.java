package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  private static final long HANDSHAKE_MILLIS = 10;

  private final EmbeddedChannel loop = new EmbeddedChannel();
  private final List<String> shaken = new ArrayList<>();
  private long nowNanos;
  private final Handshakes handshakes = new Handshakes(loop.eventLoop(), () -> nowNanos);

  @BeforeEach
  void stopTheClock() {
    loop.freezeTime();
  }

  @Test
  void theNewestGoesFirstAndTheLoopRestsAsLongAsItWorked() {
    List.of("old", "middle", "new").forEach(name -> connect(name, 500));

    pass(0);
    assertEquals(List.of("new"), shaken);
    pass(HANDSHAKE_MILLIS - 1);
    assertEquals(List.of("new"), shaken);
    pass(1);
    assertEquals(List.of("new", "middle"), shaken);
    pass(HANDSHAKE_MILLIS);
    assertEquals(List.of("new", "middle", "old"), shaken);
  }

  @Test
  void aClientThatHasLeftCostsNoHandshake() {
    connect("patient", 500);
    connect("gone", 500).close();

    pass(0);
    pass(1000);

    assertEquals(List.of("patient"), shaken);
  }

  @Test
  void aWaitingClientCannotFillTheMemory() {
    assertFalse(connect("loud", 1 << 20).isActive());
  }

  private EmbeddedChannel connect(String name, int helloBytes) {
    EmbeddedChannel client =
        new EmbeddedChannel(
            handshakes.newGate(),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf hello) {
                shaken.add(name);
                tick(HANDSHAKE_MILLIS);
              }
            });
    client.writeInbound(Unpooled.wrappedBuffer(new byte[helloBytes]));
    return client;
  }

  private void pass(long millis) {
    tick(millis);
    loop.runScheduledPendingTasks();
  }

  private void tick(long millis) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
    loop.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
  }
}
