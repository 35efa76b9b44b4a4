package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.XmlStreamReader;

/** The bytes of a text, without its byte order mark, and their encoding. */
public record EncodedText(InputStream bytes, Charset encoding) {
  private static final int DECLARATION_BYTES = 1024;

  public static EncodedText utf8(InputStream input) throws IOException {
    return new EncodedText(BOMInputStream.builder().setInputStream(input).get(), UTF_8);
  }

  /**
   * A byte order mark decides, and then the declaration.
   *
   * @throws java.io.UnsupportedEncodingException if that names an unknown one
   */
  public static EncodedText xml(InputStream input) throws IOException {
    BOMInputStream marked =
        BOMInputStream.builder()
            .setInputStream(input)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    if (marked.hasBOM()) {
      return new EncodedText(marked, Charset.forName(marked.getBOMCharsetName()));
    }
    InputStream text = new BufferedInputStream(marked);
    InputStream start = new ByteArrayInputStream(RdfReader.peek(text, DECLARATION_BYTES));
    try (XmlStreamReader declared = XmlStreamReader.builder().setInputStream(start).get()) {
      return new EncodedText(text, Charset.forName(declared.getEncoding()));
    }
  }

  /** It fails at bytes that the encoding lacks, where parsers would put U+FFFD. */
  public Reader reader() {
    return new InputStreamReader(bytes, encoding.newDecoder());
  }
}
