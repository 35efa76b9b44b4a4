package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest {
  private static final String TRIPLE = "<urn:a> <urn:p> \"é\" .\n";
  private static final String XML = RdfXmlTest.about("<e:p>é</e:p>");

  private static String read(byte[] file, Syntax syntax, Delivery delivery) {
    return Reading.of(file, new Document("drugs", syntax, null, null).delivered(delivery))
        .object()
        .text();
  }

  private static ErrorCode refusal(Executable reading) {
    return assertThrows(HindsightException.class, reading).code();
  }

  @Test
  void withoutALengthOnlyASyntaxThatHasAnEndIsRead() {
    Delivery unframed = Delivery.of(false, "", "", null);
    assertEquals("é", read(XML.getBytes(UTF_8), Syntax.RDF_XML, unframed));
    assertEquals("é", read("{\"urn:p\": \"é\"}".getBytes(UTF_8), Syntax.JSON_LD, unframed));
    for (Syntax syntax : new Syntax[] {Syntax.N_TRIPLES, Syntax.TURTLE, Syntax.RDF_XML}) {
      assertEquals(
          ErrorCode.SERVICE_FAILED, refusal(() -> read(TRIPLE.getBytes(UTF_8), syntax, unframed)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz"})
  void withoutALengthACompressedFileMayHaveLostItsLaterMembers(String format) throws IOException {
    Delivery unframed = Delivery.of(false, "", "", null);
    assertEquals("é", read(packed(format, TRIPLE), Syntax.TURTLE, Delivery.PLAIN));
    assertEquals("é", read(packed(format, XML), Syntax.RDF_XML, unframed));
    assertEquals(
        ErrorCode.SERVICE_FAILED,
        refusal(() -> read(packed(format, TRIPLE), Syntax.TURTLE, unframed)));
  }

  private static byte[] packed(String format, String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out =
        new CompressorStreamFactory().createCompressorOutputStream(format, packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }

  @Test
  void aCharsetThatIsSentAsTheCodingDoesNoHarm() {
    assertEquals(
        "é", read(TRIPLE.getBytes(UTF_8), Syntax.TURTLE, Delivery.of(true, "", "UTF-8", null)));
  }

  @Test
  void aCharsetThatWouldGiveAnotherTextIsRefused() {
    Delivery latin = Delivery.of(true, "", "", "ISO-8859-1");
    Delivery unicode = Delivery.of(true, "", "", "\"utf8\"");
    assertEquals("e", read(TRIPLE.replace('é', 'e').getBytes(UTF_8), Syntax.TURTLE, latin));
    assertEquals("é", read(TRIPLE.getBytes(UTF_8), Syntax.TURTLE, unicode));
    assertEquals(
        ErrorCode.UNSUPPORTED_MEDIA_TYPE,
        refusal(() -> read(TRIPLE.getBytes(UTF_8), Syntax.N_TRIPLES, latin)));
    String declared = "<?xml version='1.0' encoding='iso-8859-1'?>" + XML;
    assertEquals("é", read(declared.getBytes(ISO_8859_1), Syntax.RDF_XML, latin));
    assertEquals(
        ErrorCode.UNSUPPORTED_MEDIA_TYPE,
        refusal(() -> read(declared.getBytes(UTF_8), Syntax.RDF_XML, unicode)));
  }

  @Test
  void aCodingIsUndoneOrRefused() {
    assertEquals(
        ErrorCode.UNSUPPORTED_MEDIA_TYPE, refusal(() -> Delivery.of(true, "", "br", null)));
    assertEquals(
        ErrorCode.BAD_DATA,
        refusal(() -> read(new byte[0], Syntax.TURTLE, Delivery.of(true, "", "gzip", null))));
  }
}
