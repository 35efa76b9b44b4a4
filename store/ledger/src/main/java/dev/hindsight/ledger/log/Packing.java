package dev.hindsight.ledger.log;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Deflates an entry's commands. Every keeper stores them and seldom reads them, so this is paid
 * once and saves for each.
 *
 * <pre>
 * commands = command* | DEFLATED length:number deflated(command*)
 * </pre>
 */
public final class Packing {
  /** No command has this tag. */
  private static final int DEFLATED = 127;

  /** Less takes no more of a disk's blocks than it would if deflated. */
  private static final int LEAST_BYTES = 4 << 10;

  /** More would hold up the leader's thread. It is then a load's record, and rare. */
  private static final int MOST_BYTES = 1 << 20;

  private Packing() {}

  public static byte[] pack(Encoder commands) {
    if (commands.size() < LEAST_BYTES || commands.size() > MOST_BYTES) {
      return commands.toBytes();
    }
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true)) {
      deflater.setInput(commands.array(), 0, commands.size());
      deflater.finish();
      byte[] room = new byte[commands.size() - commands.size() / 8];
      int length = deflater.deflate(room);
      return deflater.finished()
          ? new Encoder(length + Long.BYTES)
              .number(DEFLATED)
              .number(commands.size())
              .raw(room, 0, length)
              .toBytes()
          : commands.toBytes();
    }
  }

  public static Decoder unpack(byte[] packed) {
    Decoder in = new Decoder(packed);
    if (!in.hasMore() || in.number() != DEFLATED) {
      return new Decoder(packed);
    }
    byte[] commands = new byte[in.below(MOST_BYTES + 1)];
    try (Inflater inflater = new Inflater(true)) {
      inflater.setInput(packed, packed.length - in.remaining(), in.remaining());
      if (inflater.inflate(commands) != commands.length) {
        throw Decoder.malformed("an entry's commands are cut short");
      }
    } catch (DataFormatException damaged) {
      throw Decoder.malformed("an entry's commands do not inflate: " + damaged.getMessage());
    }
    return new Decoder(commands);
  }
}
