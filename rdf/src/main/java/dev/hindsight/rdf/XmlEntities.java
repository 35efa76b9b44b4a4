package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.events.EntityDeclaration;

/**
 * The rules for entities in RDF/XML. Jena never opens an external entity, but reads it as empty
 * text, which would change the data silently; so a document that declares one is refused.
 */
final class XmlEntities {
  private static final int MAX_PROLOG_BYTES = 1 << 20;

  private XmlEntities() {}

  /** The same bytes, once their prolog has passed. */
  static InputStream checked(InputStream input, Document document) throws IOException {
    byte[] start = input.readNBytes(MAX_PROLOG_BYTES);
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setXMLResolver(
        (_, address, _, _) -> {
          throw external(document, address);
        });
    try {
      XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(start));
      while (reader.next() != XMLStreamConstants.START_ELEMENT) {
        if (reader.getProperty("javax.xml.stream.entities") instanceof List<?> entities) {
          for (Object each : entities) {
            if (each instanceof EntityDeclaration entity && entity.getSystemId() != null) {
              throw external(document, entity.getSystemId());
            }
          }
        }
      }
    } catch (XMLStreamException bad) {
      long line = bad.getLocation() == null ? 0 : bad.getLocation().getLineNumber();
      String problem = String.valueOf(bad.getMessage()).lines().toList().getLast();
      throw document.failure(ErrorCode.BAD_DATA, line, 0, problem.replace("Message: ", ""));
    }
    return new SequenceInputStream(new ByteArrayInputStream(start), input);
  }

  private static HindsightException external(Document document, String address) {
    return document.failure(
        ErrorCode.BAD_DATA, 0, 0, "external entities and DTDs are not read: " + address);
  }
}
