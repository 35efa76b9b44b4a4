package dev.hindsight.gateway.outbound;

import dev.hindsight.core.Term;
import java.io.IOException;
import java.io.Reader;
import java.util.HashMap;
import java.util.Map;
import javax.xml.XMLConstants;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/** SPARQL Query Results XML Format. */
final class XmlResultReader extends ResultReader {
  static {
    // It raises the JDK's limits on XML.
    JenaSystem.init();
  }

  private final XMLStreamReader xml;

  XmlResultReader(Reader text) throws IOException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    try {
      xml = factory.createXMLStreamReader(text);
      require(opens("sparql") && opens("head"), "it has no head");
      while (xml.nextTag() == XMLStreamConstants.START_ELEMENT) {
        xml.getElementText();
      }
      require(opens("results"), "it has no results");
    } catch (XMLStreamException bad) {
      throw unreadable(bad);
    }
  }

  @Override
  @Nullable Map<String, Term> next() throws IOException {
    try {
      if (!opens("result")) {
        requireEnd();
        while (xml.hasNext()) {
          xml.next();
        }
        return null;
      }
      Map<String, Term> solution = new HashMap<>();
      while (opens("binding")) {
        String name = xml.getAttributeValue(null, "name");
        require(xml.nextTag() == XMLStreamConstants.START_ELEMENT, "a binding has no term");
        String type = xml.getLocalName();
        String language = xml.getAttributeValue(XMLConstants.XML_NS_URI, "lang");
        String datatype = xml.getAttributeValue(null, "datatype");
        require(xml.getAttributeValue(null, "dir") == null, "a term is not one of RDF 1.1");
        String value = xml.getElementText();
        // A draft of the format had an element for no value.
        if (!type.equals("unbound")) {
          require(
              name != null && solution.put(name, term(type, value, language, datatype)) == null,
              "a binding has no name of its own");
        }
        requireEnd();
      }
      return solution;
    } catch (XMLStreamException bad) {
      throw unreadable(bad);
    }
  }

  /** Whether an element comes, which must be this one, and not the end of the one around it. */
  private boolean opens(String name) throws IOException, XMLStreamException {
    boolean opens = xml.nextTag() == XMLStreamConstants.START_ELEMENT;
    require(!opens || xml.getLocalName().equals(name), "it holds <" + xml.getLocalName() + ">");
    return opens;
  }

  private void requireEnd() throws IOException, XMLStreamException {
    opens("");
  }

  private static IOException unreadable(XMLStreamException bad) {
    return new IOException(String.valueOf(bad.getMessage()).replace('\n', ' '), bad.getCause());
  }
}
