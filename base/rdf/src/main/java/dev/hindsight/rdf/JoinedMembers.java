package dev.hindsight.rdf;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Unpacks one member of a file after another, up to its end or to the zeros that pad it. */
final class JoinedMembers extends InputStream {
  private final Padding padding;
  private final InputStream packed;
  private final IOFunction<InputStream, InputStream> unpacker;
  private InputStream member = nullInputStream();

  /**
   * Reads the first member's header.
   *
   * @param unpacker reads one member, and no byte past it
   */
  JoinedMembers(InputStream packed, IOFunction<InputStream, InputStream> unpacker)
      throws IOException {
    padding = new Padding(packed);
    this.packed = new BufferedInputStream(padding);
    this.unpacker = unpacker;
    next();
  }

  private void next() throws IOException {
    member.close();
    member = unpacker.apply(CloseShieldInputStream.wrap(packed));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    int count;
    while ((count = member.read(into, at, length)) < 0) {
      byte[] following = RdfReader.peek(packed, 1);
      if (following.length == 0 || following[0] == 0) {
        padding.pass(packed);
        break;
      }
      next();
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    try (packed) {
      member.close();
    }
  }
}
