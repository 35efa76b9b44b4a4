package dev.hindsight.text.index;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A read of a segment. Lucene declares failures of a disk, which memory does not have. */
interface InMemory<T extends @Nullable Object> {
  T read() throws IOException;

  static <T extends @Nullable Object> T get(InMemory<T> reading) {
    try {
      return reading.read();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }
}
