package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RestingPollerTest {
  private final EventLoopGroup loop = Loops.create("resting", 1);

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private void rest() throws Exception {
    loop.submit(() -> RestingPoller.restUntil(System.nanoTime() + TimeUnit.HOURS.toNanos(1))).get();
  }

  @Test
  void runsTasksAndTimersDuringARest() throws Exception {
    rest();
    for (int turn = 0; turn < 1_000; turn++) {
      assertTrue(loop.submit(() -> true).get(30, TimeUnit.SECONDS));
    }
    assertTrue(loop.schedule(() -> true, 5, TimeUnit.MILLISECONDS).get(30, TimeUnit.SECONDS));
  }

  @Test
  void leavesSocketsAloneUntilThereIsTrafficBetweenNodes() throws Exception {
    CountDownLatch accepted = new CountDownLatch(1);
    Channel listener =
        new ServerBootstrap()
            .group(loop)
            .channel(Loops.serverChannel())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accepted.countDown();
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    loop.submit(() -> {}).get();
    rest();
    Thread.sleep(100);
    try (Socket _ =
        new Socket(
            InetAddress.getLoopbackAddress(),
            ((InetSocketAddress) listener.localAddress()).getPort())) {
      assertFalse(accepted.await(100, TimeUnit.MILLISECONDS));
      loop.execute(RestingPoller::stayAlert);
      assertTrue(accepted.await(30, TimeUnit.SECONDS));
    }
  }
}
