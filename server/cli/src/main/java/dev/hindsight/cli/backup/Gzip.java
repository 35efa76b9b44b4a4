package dev.hindsight.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Compression that keeps up with a gateway. */
final class Gzip extends GZIPOutputStream {
  static final int BUFFER_BYTES = 64 << 10;

  Gzip(OutputStream packed) throws IOException {
    super(packed, BUFFER_BYTES);
    def.setLevel(Deflater.BEST_SPEED);
  }

  static BufferedWriter writer(OutputStream packed) throws IOException {
    return new BufferedWriter(new OutputStreamWriter(new Gzip(packed), UTF_8));
  }

  static BufferedReader reader(InputStream unpacked) {
    return new BufferedReader(new InputStreamReader(unpacked, UTF_8));
  }
}
