package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that is no RDF is refused as what it is, whichever syntax it is said to have. */
class ForeignFormatTest {
  private static final byte[] TRIPLES = "<urn:a> <urn:p> <urn:o> .\n".repeat(3).getBytes(UTF_8);

  private static void assertRefusedAs(String kind, byte[] file) {
    for (Syntax syntax : Syntax.values()) {
      Document skipping = new Document("dump", syntax, Reading.BASE, _ -> {});
      String reason =
          assertThrows(HindsightException.class, () -> Reading.of(file, skipping)).getMessage();
      assertTrue(reason.contains(kind), reason);
    }
  }

  private static byte[] gzip(byte[] plain) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(plain);
    }
    return packed.toByteArray();
  }

  @Test
  void aTarArchive() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(file)) {
      TarArchiveEntry entry = new TarArchiveEntry("a.nt");
      entry.setSize(TRIPLES.length);
      tar.putArchiveEntry(entry);
      tar.write(TRIPLES);
      tar.closeArchiveEntry();
    }
    assertRefusedAs("a tar archive", file.toByteArray());
    assertRefusedAs("a tar archive", gzip(file.toByteArray()));
  }

  @Test
  void aFileThatIsPackedTwice() throws IOException {
    assertRefusedAs("packed twice", gzip(gzip(TRIPLES)));
  }

  @ParameterizedTest
  @CsvSource({
    "functional syntax, 'Prefix(:=<urn:o#>)\nOntology(<urn:o>)'",
    "functional syntax, '\357\273\277# Drugs\r\n\r\nOntology (<urn:o>)'",
    "Manchester syntax, 'Prefix: dc: <urn:dc#>\nOntology: <urn:o>'",
    "OBO, 'format-version: 1.2\n[Term]'",
    "an HDT file, $HDT\1<http://purl.org/HDT/hdt#HDTv1>",
    "7z archive, 7z\274\257\47\34x",
    "Git LFS, version https://git-lfs.github.com/spec/v1"
  })
  void anotherFormat(String kind, String start) {
    assertRefusedAs(kind, start.getBytes(ISO_8859_1));
  }

  @ParameterizedTest
  @CsvSource({
    "TURTLE, '# Ontology(\n<urn:a> <urn:p> \"<Ontology ontologyIRI=\" .'",
    "RDF_XML, '<Ontology xmlns=\"http://www.w3.org/2002/07/owl#\"/>'"
  })
  void rdfThatLooksSimilarLoads(Syntax syntax, String text) {
    assertEquals(1, Reading.of(text, syntax).quads().size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ontologyIRI='urn:o'>", "> <Declaration/>"})
  void owlXml(String rest) {
    String file = "<Ontology xmlns='http://www.w3.org/2002/07/owl#' " + rest + "</Ontology>";
    String reason =
        assertThrows(HindsightException.class, () -> Reading.of(file, Syntax.RDF_XML)).getMessage();
    assertTrue(reason.contains("OWL/XML"), reason);
  }
}
