package dev.hindsight.rdf;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * Passes on a text, and tells whether the charset that its sender named could give it another
 * meaning than the encoding in which it is read. Many clients name ISO-8859-1 for any text, which
 * does no harm to ASCII.
 */
public final class DeclaredCharset extends InputStream {
  private final InputStream input;
  private final @Nullable String declared;
  private boolean beyondAscii;

  public DeclaredCharset(InputStream input, @Nullable String declared) {
    this.input = input;
    // MIME takes a part that names no charset to be in ASCII.
    this.declared = declared == null || family(declared).equals("US-ASCII") ? null : declared;
  }

  @Override
  public int read() throws IOException {
    int unit = input.read();
    beyondAscii |= unit > Byte.MAX_VALUE;
    return unit;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int count = input.read(bytes, offset, length);
    for (int at = offset; declared != null && !beyondAscii && at < offset + count; at++) {
      beyondAscii = bytes[at] < 0;
    }
    return count;
  }

  /** Says what is wrong with having read the bytes so far in this encoding, or returns null. */
  public @Nullable String problem(Charset encoding) {
    return declared == null || !beyondAscii || family(declared).equals(family(encoding.name()))
        ? null
        : "its Content-Type has charset=%.40s, but such a text is read as %s"
            .formatted(declared, encoding);
  }

  private static String family(String name) {
    try {
      return Charset.forName(name.replace("\"", "").strip()).name().replaceFirst("[BL]E$", "");
    } catch (IllegalArgumentException _) {
      // Such as "binary", which says nothing of the text.
      return "US-ASCII";
    }
  }
}
