package dev.hindsight.gateway.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Compresses one body part by part. It holds native memory until its last part, or its release. */
final class Compressor {
  private final OutputStream stream;
  private ByteArrayOutputStream part = new ByteArrayOutputStream();

  Compressor(ContentCoding coding) {
    OutputStream intoPart =
        new OutputStream() {
          @Override
          public void write(int unit) {
            part.write(unit);
          }

          @Override
          public void write(byte[] bytes, int from, int length) {
            part.write(bytes, from, length);
          }
        };
    try {
      stream = coding.open(intoPart);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Gives all that a client needs to read the body up to the end of this part. */
  byte[] compress(byte[] bytes, int length, boolean last) {
    try {
      stream.write(bytes, 0, length);
      if (last) {
        stream.close();
      } else {
        stream.flush();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    byte[] compressed = part.toByteArray();
    // It would stay as large as the largest part, for as long as a slow client takes.
    part = new ByteArrayOutputStream();
    return compressed;
  }

  void release() {
    try {
      stream.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
