package dev.hindsight.algebra;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A long table of terms as the bytes of one term, so that it is one parameter of a small shape. */
public final class PackedRows {
  private final Encoder out = new Encoder().number(TermKind.STRING.tag());

  /** Adds the next cell, row by row. Null is UNDEF. */
  public void add(@Nullable Term cell) {
    out.bytes(cell == null ? new byte[0] : cell.bytes());
  }

  public Term toTerm() {
    return Term.wrap(out.toBytes());
  }

  /** Gives each cell's bytes in turn. UNDEF has none. */
  public static void forEachCell(Term packed, Consumer<Slice> reader) {
    Decoder in = new Decoder(packed.bytes(), 1, packed.bytes().length - 1);
    Slice cell = new Slice();
    while (in.hasMore()) {
      reader.accept(in.slice(cell));
    }
  }

  public static int cells(Term packed) {
    int[] count = {0};
    forEachCell(packed, _ -> count[0]++);
    return count[0];
  }
}
