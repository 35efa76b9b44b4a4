package dev.hindsight.ledger.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A part of a whole log, as it is stored and sent.
 *
 * <pre>
 * log   = image Logged*
 * image = State+ Logged* Seam     settled state, the entries after it, and their outline
 * </pre>
 *
 * The tags are stored: never reuse one.
 */
public sealed interface LogRecord {
  /** A slice of the encoded state. */
  record State(byte[] bytes) implements LogRecord {}

  record Logged(Entry entry) implements LogRecord {}

  /** Ends the image. A log that lacks it is worth nothing. */
  record Seam(LogOutline outline) implements LogRecord {}

  /** The outline of a log through this record, which is null before the seam. */
  default @Nullable LogOutline after(@Nullable LogOutline before) {
    return switch (this) {
      case State _ -> null;
      case Seam(LogOutline outline) -> outline;
      case Logged(Entry entry) -> before == null ? null : before.then(entry);
    };
  }

  default byte[] toBytes() {
    Encoder out = new Encoder();
    switch (this) {
      case State(byte[] bytes) -> out.number(0).bytes(bytes);
      case Logged(Entry entry) -> entry.encode(out.number(1));
      case Seam(LogOutline outline) -> outline.encode(out.number(2));
    }
    return out.toBytes();
  }

  static LogRecord of(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    return switch (in.natural()) {
      case 0 -> new State(in.bytes());
      case 1 -> new Logged(Entry.decode(in));
      case 2 -> new Seam(LogOutline.decode(in));
      default -> throw Decoder.malformed("unknown record of the kept log");
    };
  }
}
