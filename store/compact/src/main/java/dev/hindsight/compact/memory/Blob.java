package dev.hindsight.compact.memory;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Bytes that never change. They end with a header that locates their parts, and with that header's
 * length in eight bytes, so a word may be read at any place before the header.
 *
 * @param name random, and that of its file once it is saved
 */
public record Blob(long address, int bytes, long name) {
  public Decoder header() {
    long end = address + bytes - Long.BYTES;
    long length = Memory.word(end);
    return new Decoder(Memory.ALL.asSlice(end - length, length).toArray(ValueLayout.JAVA_BYTE));
  }

  /** For another node. */
  public void encode(Encoder out) {
    out.bytes(toBytes());
  }

  public static Blob decode(Decoder in, Allocator allocator) {
    Slice content = in.slice(new Slice());
    Blob blob = allocator.allocate(content.length(), ThreadLocalRandom.current().nextLong());
    blob.buffer().put(content.array(), content.offset(), content.length());
    return blob;
  }

  byte[] toBytes() {
    return Memory.ALL.asSlice(address, bytes).toArray(ValueLayout.JAVA_BYTE);
  }

  /** For saving it, or for filling a new one. */
  public ByteBuffer buffer() {
    return Memory.ALL.asSlice(address, bytes).asByteBuffer();
  }
}
