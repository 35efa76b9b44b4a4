package dev.hindsight.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import io.netty.buffer.ByteBuf;
import java.util.stream.Stream;

/**
 * One message. Layout: body length (4 bytes, big-endian), kind (1), service (1), call id (4), body.
 * In place of a call id, a hello, ping, pong or refusal has its sender's {@link KnownLevel}.
 */
record Frame(Kind kind, int service, int id, byte[] body) {
  static final int HEADER_BYTES = 10;
  static final byte[] EMPTY = new byte[0];

  /** Ordinals are sent: only append. */
  enum Kind {
    /** A caller's first frame. See {@link Hello}. */
    HELLO,
    CALL,
    TELL,
    REPLY,
    /** The body is an error code's name and a message. */
    FAILURE,
    PING,
    /** A sign of life: the answer to a hello, to a ping, or to a long stretch of input. */
    PONG,
    /** Turns down a hello. The body is the reason. */
    REFUSAL
  }

  static Frame signal(Kind kind, int level) {
    return new Frame(kind, 0, level, EMPTY);
  }

  static Frame refusal(String reason, int level) {
    return new Frame(Kind.REFUSAL, 0, level, reason.getBytes(UTF_8));
  }

  static Frame failure(int id, HindsightException failure) {
    byte[] body =
        new Encoder().string(failure.code().name()).string(failure.getMessage()).toBytes();
    return new Frame(Kind.FAILURE, 0, id, body);
  }

  void writeTo(ByteBuf out) {
    out.writeInt(body.length).writeByte(kind.ordinal()).writeByte(service).writeInt(id);
    out.writeBytes(body);
  }

  HindsightException asFailure() {
    Decoder decoder = new Decoder(body);
    String name = decoder.string();
    ErrorCode code =
        Stream.of(ErrorCode.values())
            .filter(known -> known.name().equals(name))
            .findAny()
            .orElse(ErrorCode.INTERNAL);
    return new HindsightException(code, decoder.string());
  }
}
