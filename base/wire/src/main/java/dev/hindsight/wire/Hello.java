package dev.hindsight.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A caller's first frame: the cluster and the node that it means to reach, then its own name and
 * release. Every release reads this: only append to it.
 */
record Hello(String caller, Release release) {
  static byte[] addressedTo(String cluster, String callee) {
    return ("hindsight 7 " + cluster + " " + callee + "\n").getBytes(UTF_8);
  }

  Frame toFrame(byte[] addressee, int level) {
    byte[] sender = release.encode(new Encoder().string(caller)).toBytes();
    return new Frame(
        Frame.Kind.HELLO,
        0,
        level,
        ByteBuffer.allocate(addressee.length + sender.length).put(addressee).put(sender).array());
  }

  /** Null unless the frame is a hello for this addressee. */
  static @Nullable Hello in(Frame frame, byte[] addressee) {
    byte[] body = frame.body();
    if (frame.kind() != Frame.Kind.HELLO
        || !MessageDigest.isEqual(Arrays.copyOf(body, addressee.length), addressee)) {
      return null;
    }
    Decoder in = new Decoder(body, addressee.length, body.length - addressee.length);
    return new Hello(in.string(), Release.decode(in));
  }

  /** Why a node must not talk to this caller, or null. */
  @Nullable String objection(Release own, int level) {
    if (level > release.highestLevel()) {
      return release.refusal(caller, level).getMessage();
    }
    if (!release.sharesLevelWith(own)) {
      return "it has %s, and %s has %s".formatted(own.levels(), caller, release.levels());
    }
    return own.mixesWith(release, level)
        ? null
        : "it has release %s, and at level %d it does not work with %s, which has release %s"
            .formatted(own.name(), level, caller, release.name());
  }
}
