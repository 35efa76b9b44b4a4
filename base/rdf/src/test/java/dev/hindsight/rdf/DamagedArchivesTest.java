package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.ZstdOutputStream;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipEntry;
import org.apache.commons.compress.archivers.zip.Zip64Mode;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every cut or damaged archive is refused, or loads whole. */
class DamagedArchivesTest {
  private static final Document FILE = new Document("all.zip", Syntax.N_TRIPLES, null, null);

  private static byte[] triples(String subject, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "<urn:%s> <urn:p> \"%d\" .\n".formatted(subject, i))
        .collect(Collectors.joining())
        .getBytes(UTF_8);
  }

  private static byte[] zip(String form, List<Map.Entry<String, byte[]>> files) throws IOException {
    ByteArrayOutputStream streamed = new ByteArrayOutputStream();
    SeekableInMemoryByteChannel saved = new SeekableInMemoryByteChannel();
    boolean streams = form.equals("streamed");
    try (ZipArchiveOutputStream zip =
        streams ? new ZipArchiveOutputStream(streamed) : new ZipArchiveOutputStream(saved)) {
      zip.setUseZip64(form.equals("zip64") ? Zip64Mode.Always : Zip64Mode.Never);
      zip.setComment("PK\5\6 a comment");
      for (Map.Entry<String, byte[]> file : files) {
        ZipArchiveEntry entry = new ZipArchiveEntry(file.getKey());
        entry.setTime(0);
        if (form.equals("stored") || file.getKey().endsWith("docx")) {
          CRC32 checksum = new CRC32();
          checksum.update(file.getValue());
          entry.setMethod(ZipEntry.STORED);
          entry.setSize(file.getValue().length);
          entry.setCrc(checksum.getValue());
        }
        zip.putArchiveEntry(entry);
        zip.write(file.getValue());
        zip.closeArchiveEntry();
      }
      zip.finish();
      return streams ? streamed.toByteArray() : Arrays.copyOf(saved.array(), (int) saved.size());
    }
  }

  private static byte[] packed(String codec, byte[] plain) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out =
        codec.equals("zstd")
            ? new ZstdOutputStream(packed).setChecksum(true)
            : new CompressorStreamFactory().createCompressorOutputStream(codec, packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }

  private static void assertWholeOrRefused(Reading whole, byte[] damaged, String what) {
    try {
      assertEquals(whole, Reading.of(damaged, FILE), what);
    } catch (HindsightException refused) {
      assertTrue(
          List.of(ErrorCode.BAD_DATA, ErrorCode.MEMORY_LIMIT).contains(refused.code()), what);
    }
  }

  /** A cut between two members leaves a file that is valid. */
  private static void damageEverywhere(byte[] file, int triples, int betweenMembers) {
    Reading whole = Reading.of(file, FILE);
    assertEquals(triples, whole.quads().size());
    for (int at = 0; at < file.length; at++) {
      if (at != betweenMembers) {
        assertWholeOrRefused(whole, Arrays.copyOf(file, at), "cut at " + at);
      }
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] flipped = file.clone();
        flipped[at] ^= (byte) (1 << bit);
        assertWholeOrRefused(whole, flipped, "bit " + bit + " of byte " + at);
      }
      byte[] zeroed = file.clone();
      Arrays.fill(zeroed, at, Math.min(file.length, at + 63), (byte) 0);
      assertWholeOrRefused(whole, zeroed, "zeros from " + at);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"saved", "streamed", "stored", "zip64"})
  void ofZip(String form) throws IOException {
    byte[] inner = zip("saved", List.of(Map.entry("word.xml", new byte[1])));
    byte[] file =
        zip(
            form,
            List.of(
                Map.entry("a.nt", triples("a", 3)),
                Map.entry("notes.docx", inner),
                Map.entry("é/b.ttl", triples("b", 3)),
                Map.entry("c.nt.gz", packed("gz", triples("c", 3)))));
    damageEverywhere(file, 9, -1);
    assertEquals(9, Reading.of(Arrays.copyOf(file, 10_240), FILE).quads().size());
    assertThrows(HindsightException.class, () -> Reading.of(ArrayUtils.addAll(file, file), FILE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void ofJoinedMembers(String codec) throws IOException {
    byte[] first = packed(codec, triples("a", 5));
    damageEverywhere(ArrayUtils.addAll(first, packed(codec, triples("b", 5))), 10, first.length);
  }

  @Test
  void longFramesOfZstdLoadWhole() throws IOException {
    byte[] frame = packed("zstd", triples("a", 100_000));
    assertEquals(200_000, Reading.of(ArrayUtils.addAll(frame, frame), FILE).quads().size());
  }

  @Test
  void eachFileOfAZipIsLoadedOrNamed() throws IOException {
    List<Map.Entry<String, byte[]>> files =
        List.of("data/.meta.ttl", ".\\b.nt", "._c.nt", ".part2", "__MACOSX/._d.nt", ".DS_Store")
            .stream()
            .map(name -> Map.entry(name, triples("a", 1)))
            .toList();
    Reading reading = Reading.of(zip("saved", files), FILE);
    assertEquals(3, reading.quads().size());
    assertEquals(List.of("all.zip/.part2"), reading.ignored());
  }

  /** Java's libraries write none of these forms. In a pipe, a file's sizes come after it. */
  private static byte[] zipOfMethod(int method, boolean piped, boolean large, byte[]... files)
      throws IOException {
    ByteBuffer out = ByteBuffer.allocate(1 << 20).order(ByteOrder.LITTLE_ENDIAN);
    ByteBuffer directory = ByteBuffer.allocate(1 << 10).order(ByteOrder.LITTLE_ENDIAN);
    for (int file = 0; file < files.length; file++) {
      byte[] plain = files[file];
      byte[] name = (file + (plain.length > 0 && plain[0] == '<' ? ".nt" : ".bin")).getBytes(UTF_8);
      byte[] data = method == 12 ? packed("bzip2", plain) : method == 9 ? deflated(plain) : plain;
      CRC32 checksum = new CRC32();
      checksum.update(plain);
      int crc = (int) checksum.getValue();
      int flagsAndMethod = (piped ? 8 : 0) | method << 16;
      directory.putInt(0x02014b50).putInt(45 << 16).putInt(flagsAndMethod).putInt(0).putInt(crc);
      directory.putInt(data.length).putInt(plain.length).putInt(name.length).put(new byte[10]);
      directory.putInt(out.position()).put(name);
      out.putInt(0x04034b50).putShort((short) 45).putInt(flagsAndMethod).putInt(0);
      int stated = piped ? 0 : -1;
      out.putInt(crc & stated);
      out.putInt(large ? -1 : data.length & stated).putInt(large ? -1 : plain.length & stated);
      out.putInt(name.length | (large ? 20 << 16 : 0)).put(name);
      if (large) {
        out.putInt(1 | 16 << 16).putLong(plain.length & stated).putLong(data.length & stated);
      }
      out.put(data);
      if (piped && large) {
        out.putInt(0x08074b50).putInt(crc).putLong(data.length).putLong(plain.length);
      } else if (piped) {
        out.putInt(0x08074b50).putInt(crc).putInt(data.length).putInt(plain.length);
      }
    }
    int start = out.position();
    out.put(directory.flip()).putInt(0x06054b50).putInt(0).putInt(files.length * 0x10001);
    out.putInt(directory.limit()).putInt(start).putShort((short) 0);
    return Arrays.copyOf(out.array(), out.position());
  }

  /** With no long match in it, this is Deflate64 too. */
  private static byte[] deflated(byte[] plain) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (Deflater bare = new Deflater(Deflater.BEST_SPEED, true);
        OutputStream out = new DeflaterOutputStream(packed, bare)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }

  @ParameterizedTest
  @CsvSource({
    "0, true, false",
    "0, true, true",
    "9, false, false",
    "9, false, true",
    "9, true, false",
    "12, false, false",
    "12, true, true"
  })
  void ofZipInARarerForm(int method, boolean piped, boolean large) throws IOException {
    byte[] inner = zipOfMethod(0, true, false, new byte[0], triples("x", 1));
    byte[] last = triples("b", 3);
    damageEverywhere(
        zipOfMethod(method, piped, large, triples("a", 3), inner, new byte[0], last), 6, -1);
    byte[] longer = zipOfMethod(method, piped, large, triples("a", 9000), last);
    assertEquals(9003, Reading.of(longer, FILE).quads().size());
  }

  @Test
  void aSoundZipThatCannotBeUnpackedIsNotCalledDamaged() throws IOException {
    byte[] encrypted = zipOfMethod(0, false, false, triples("a", 1));
    encrypted[6] |= 1;
    for (byte[] file : List.of(encrypted, zipOfMethod(98, false, false, triples("a", 1)))) {
      String reason =
          assertThrows(HindsightException.class, () -> Reading.of(file, FILE)).getMessage();
      assertTrue(reason.contains("unpack it first") && !reason.contains("damaged"), reason);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void zerosMayFillTheLastBlockButHideNothing(String codec) throws IOException {
    byte[] member = packed(codec, triples("a", 5));
    byte[] file = ArrayUtils.addAll(member, member);
    for (int zeros :
        new int[] {4, 512, 512 - file.length, 10_240 - file.length, (1 << 18) - file.length}) {
      byte[] padded = Arrays.copyOf(file, file.length + zeros);
      assertEquals(10, Reading.of(padded, FILE).quads().size());
      padded[padded.length - 1] = 'x';
      assertThrows(HindsightException.class, () -> Reading.of(padded, FILE));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void zerosInPlaceOfTheLastMembersAreNoPadding(String codec) throws IOException {
    byte[] member = packed(codec, triples("a", 5));
    for (int members = 2; members < 4; members++) {
      byte[] file = Arrays.copyOf(member, members * member.length);
      assertThrows(HindsightException.class, () -> Reading.of(file, FILE));
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void norAreTheyIfTheyEndWithABlock() throws IOException {
    byte[] file = Arrays.copyOf(packed("gz", triples("a", 5)), 512);
    assertThrows(HindsightException.class, () -> Reading.of(file, FILE));
  }

  /** Its bytes are those of one member that a tape has padded, so it cannot be refused. */
  @Test
  void aFileThatIsZeroedFromAMemberToABlocksEndLoadsAsItsSoundTwin() throws IOException {
    byte[] member = packed("gz", triples("a", 5));
    byte[] zeroed = Arrays.copyOf(ArrayUtils.addAll(member, packed("gz", triples("b", 5))), 512);
    Arrays.fill(zeroed, member.length, zeroed.length, (byte) 0);
    assertArrayEquals(Arrays.copyOf(member, 512), zeroed);
    assertEquals(Reading.of(member, FILE).quads(), Reading.of(zeroed, FILE).quads());
  }
}
