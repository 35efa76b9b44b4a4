package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import dev.hindsight.core.MemoryAccount;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

/** The history that a compressed file asks for is charged while the file is read. */
class UnpackingMemoryTest {
  private static final int WINDOW_BYTES = 16 << 20;
  private static final byte[] TRIPLE = "<urn:s> <urn:p> <urn:o> .\n".getBytes(UTF_8);

  private final ByteArrayOutputStream file = new ByteArrayOutputStream();

  @Test
  void xzIsChargedItsDictionaryOnceForAllItsBlocks() throws IOException {
    LZMA2Options options = new LZMA2Options(0);
    options.setDictSize(WINDOW_BYTES);
    try (XZOutputStream xz = new XZOutputStream(file, options)) {
      for (int block = 0; block < 3; block++) {
        xz.write(TRIPLE);
        xz.endBlock();
      }
    }
    assertChargedTheWindow();
  }

  @Test
  void zstdIsChargedTheWindowOfALaterFrame() throws IOException {
    file.write(Zstd.compress(TRIPLE));
    try (OutputStream zstd = new ZstdOutputStream(file).setLong(24)) {
      zstd.write(TRIPLE);
    }
    assertChargedTheWindow();
  }

  private void assertChargedTheWindow() {
    long before = MemoryAccount.PROCESS.heldBytes();
    AtomicLong charged = new AtomicLong();
    QuadSink sink = (_, _, _, _) -> charged.set(MemoryAccount.PROCESS.heldBytes() - before);
    new RdfReader(
            Runnable::run, _ -> new ByteArrayInputStream(TRIPLE), new Reading(List.of(), List.of()))
        .read(
            new ByteArrayInputStream(file.toByteArray()),
            new Document("file", Syntax.N_TRIPLES, null, null),
            List.of(sink));

    assertTrue(charged.get() >= WINDOW_BYTES && charged.get() < 2 * WINDOW_BYTES, "" + charged);
    assertEquals(before, MemoryAccount.PROCESS.heldBytes());
  }
}
