package dev.hindsight.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static List<Frame> randomFrames(Random random) {
    List<Frame> frames = new ArrayList<>();
    for (int left = 1 + random.nextInt(8); left > 0; left--) {
      byte[] body = new byte[random.nextInt(200)];
      random.nextBytes(body);
      Frame.Kind kind = Frame.Kind.values()[random.nextInt(Frame.Kind.values().length)];
      frames.add(new Frame(kind, random.nextInt(256), random.nextInt(), body));
    }
    return frames;
  }

  private static byte[] encode(List<Frame> frames) {
    ByteBuf bytes = Unpooled.buffer();
    frames.forEach(frame -> frame.writeTo(bytes));
    return Arrays.copyOf(bytes.array(), bytes.writerIndex());
  }

  /** Feeds the bytes in random pieces. Each failure must be the decoder's own. */
  private static List<Frame> decode(byte[] bytes, Random random, List<Throwable> failures) {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(_ -> {}));
    for (int at = 0; at < bytes.length; ) {
      int length = Math.min(bytes.length - at, 1 + random.nextInt(100));
      try {
        channel.writeInbound(Unpooled.copiedBuffer(bytes, at, length));
      } catch (DecoderException failure) {
        assertEquals(ErrorCode.CORRUPT, HindsightException.of(failure.getCause()).code());
        failures.add(failure);
      }
      at += length;
    }
    channel.finish();
    return channel.inboundMessages().stream().map(Frame.class::cast).toList();
  }

  @Test
  void aNodeDoesNotGreetAsAReleaseWithOtherMessagesDid() {
    assertNotEquals(
        "hindsight 3 cluster node", new String(Hello.addressedTo("cluster", "node"), UTF_8));
  }

  @Test
  void framesSurviveAnyFragmentation() {
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + 2_000; seed++) {
      Random random = new Random(seed);
      byte[] bytes = encode(randomFrames(random));
      assertArrayEquals(bytes, encode(decode(bytes, random, List.of())), "seed " + seed);
    }
  }

  @Test
  void damagedInputYieldsOnlyAPrefixOfItselfAndAtMostOneFailure() {
    int refused = 0;
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + 20_000; seed++) {
      Random random = new Random(seed);
      byte[] bytes = encode(randomFrames(random));
      for (int left = 1 + random.nextInt(20); left > 0; left--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      List<Throwable> failures = new ArrayList<>();
      byte[] decoded = encode(decode(bytes, random, failures));
      assertArrayEquals(Arrays.copyOf(bytes, decoded.length), decoded, "seed " + seed);
      assertTrue(failures.size() <= 1, "seed " + seed);
      refused += failures.size();
    }
    assertTrue(refused > 0);
  }

  @Test
  void strangersLargeFirstFrameIsRefused() {
    byte[] body = new byte[FrameDecoder.MAX_FIRST_BODY_BYTES + 1];
    List<Throwable> failures = new ArrayList<>();
    byte[] bytes = encode(List.of(new Frame(Frame.Kind.HELLO, 0, 0, body)));
    assertEquals(List.of(), decode(bytes, new Random(1), failures));
    assertEquals(1, failures.size());
  }
}
