package dev.hindsight.ledger.state;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The slices of one {@link Command.Restore} that have come so far. Several members send each. */
public final class RestoreParts {
  private static final int PART_BYTES = 2 << 20;

  private final List<byte[]> parts = new ArrayList<>();
  private long nonce;

  public static List<Command.RestorePart> of(Command.Restore restore) {
    byte[] whole = Codec.command(new Encoder(), restore).toBytes();
    List<Command.RestorePart> parts = new ArrayList<>();
    for (int from = 0; from < whole.length; from += PART_BYTES) {
      int to = Math.min(whole.length, from + PART_BYTES);
      parts.add(
          new Command.RestorePart(
              restore.nonce(),
              parts.size(),
              to == whole.length,
              Arrays.copyOfRange(whole, from, to)));
    }
    return parts;
  }

  /** Returns false if an earlier part is missing, because another restore came between. */
  boolean add(Command.RestorePart part) {
    if (part.nonce() != nonce) {
      nonce = part.nonce();
      clear();
    }
    if (part.index() == parts.size()) {
      parts.add(part.bytes());
    }
    return part.index() < parts.size();
  }

  Command.Restore whole() {
    Encoder bytes = new Encoder();
    parts.forEach(part -> bytes.raw(part, 0, part.length));
    return (Command.Restore) Codec.command(new Decoder(bytes.array(), 0, bytes.size()));
  }

  void clear() {
    parts.clear();
  }

  void encode(Encoder out) {
    out.fixed(nonce).list(parts, Encoder::bytes);
  }

  static RestoreParts decode(Decoder in) {
    RestoreParts held = new RestoreParts();
    held.nonce = in.fixed();
    held.parts.addAll(in.list(Decoder::bytes));
    return held;
  }
}
