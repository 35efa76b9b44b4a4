package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.parsers.SAXParser;
import javax.xml.parsers.SAXParserFactory;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;
import org.xml.sax.InputSource;
import org.xml.sax.Locator;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.ext.DefaultHandler2;
import org.xml.sax.helpers.LocatorImpl;

/** Reads a file of XML with the JDK's parser, and refuses one that depends on any other file. */
abstract class XmlDocument extends DefaultHandler2 {
  private static final int MAX_PROLOG_CHARS = 1 << 20;

  /** One piece of what comes before the root element. */
  private static final Pattern PROLOG =
      Pattern.compile(
          "(?s)\\G(?:[^<]++|<!--.*?-->|<\\?.*?\\?>|<!(?:[^\"'<>]++|\"[^\"]*+\"|'[^']*+')*+)");

  private static final Pattern WIDE = Pattern.compile("[\\x{10000}-\\x{10FFFF}]");

  private final Document document;
  private Locator place = new LocatorImpl();

  XmlDocument(Document document) {
    this.document = document;
  }

  final void parse(EncodedText text) throws IOException {
    try {
      SAXParser parser = SAXParserFactory.newDefaultNSInstance().newSAXParser();
      parser.setProperty("http://xml.org/sax/properties/lexical-handler", this);
      parser.setProperty("http://xml.org/sax/properties/declaration-handler", this);
      parser.parse(new InputSource(withEscapedEntities(text.reader())), this);
    } catch (SAXParseException bad) {
      throw document.failure(
          ErrorCode.BAD_DATA,
          bad.getLineNumber(),
          bad.getColumnNumber(),
          String.valueOf(bad.getMessage()));
    } catch (CharacterCodingException _) {
      throw document.failure(
          ErrorCode.BAD_DATA, 0, 0, "the text is not " + text.encoding() + ", which it declares");
    } catch (SAXException | ParserConfigurationException other) {
      throw bad(String.valueOf(other.getMessage()));
    }
  }

  /** The JDK drops a character beyond U+FFFF from an entity's value, unless it is escaped. */
  private static Reader withEscapedEntities(Reader text) throws IOException {
    StringWriter start = new StringWriter();
    IOUtils.copyLarge(text, start, 0, MAX_PROLOG_CHARS);
    String escaped =
        PROLOG
            .matcher(start.toString())
            .replaceAll(
                piece ->
                    Matcher.quoteReplacement(
                        WIDE.matcher(piece.group())
                            .replaceAll(wide -> "&#" + wide.group().codePointAt(0) + ";")));
    return new SequenceReader(new StringReader(escaped), text);
  }

  final long line() {
    return place.getLineNumber();
  }

  final HindsightException bad(String problem) {
    return document.failure(ErrorCode.BAD_DATA, line(), place.getColumnNumber(), problem);
  }

  @Override
  public final void setDocumentLocator(Locator locator) {
    place = locator;
  }

  @Override
  public final void externalEntityDecl(String name, @Nullable String publicId, String address) {
    throw external(address);
  }

  @Override
  public final InputSource resolveEntity(
      @Nullable String name, @Nullable String publicId, @Nullable String base, String address) {
    throw external(address);
  }

  @Override
  public final void skippedEntity(String name) {
    throw bad("the entity " + name + " is not declared");
  }

  @Override
  public final void ignorableWhitespace(char[] characters, int start, int length)
      throws SAXException {
    characters(characters, start, length);
  }

  private HindsightException external(String address) {
    return bad("external entities and DTDs are not read: " + address);
  }
}
