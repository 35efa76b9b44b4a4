package dev.hindsight.rdf;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import javax.xml.XMLConstants;
import org.xml.sax.Attributes;

/** Writes the content of an XML literal as Exclusive XML Canonicalization does, with comments. */
final class XmlLiteral {
  private final StringBuilder text = new StringBuilder();

  /** The namespaces that each open element has declared, from the innermost. */
  private final Deque<Map<String, String>> open = new ArrayDeque<>();

  boolean isInsideElement() {
    return !open.isEmpty();
  }

  void start(String namespace, String name, Attributes attributes) {
    Map<String, String> declared = new TreeMap<>();
    declared.put(prefix(name), namespace);
    for (int at = 0; at < attributes.getLength(); at++) {
      if (!attributes.getURI(at).isEmpty()) {
        declared.put(prefix(attributes.getQName(at)), attributes.getURI(at));
      }
    }
    declared.remove(XMLConstants.XML_NS_PREFIX);
    declared.entrySet().removeIf(used -> used.getValue().equals(inScope(used.getKey())));
    open.push(declared);
    text.append('<').append(name);
    declared.forEach(
        (prefix, iri) -> attribute(prefix.isEmpty() ? "xmlns" : "xmlns:" + prefix, iri));
    IntStream.range(0, attributes.getLength())
        .boxed()
        .sorted(
            Comparator.<Integer, String>comparing(attributes::getURI)
                .thenComparing(attributes::getLocalName))
        .forEach(at -> attribute(attributes.getQName(at), attributes.getValue(at)));
    text.append('>');
  }

  void end(String name) {
    open.pop();
    text.append("</").append(name).append('>');
  }

  void characters(String characters) {
    text.append(escaped(characters).replace(">", "&gt;"));
  }

  void comment(String comment) {
    text.append("<!--").append(comment).append("-->");
  }

  void instruction(String target, String data) {
    text.append("<?").append(target).append(data.isEmpty() ? "" : " ").append(data).append("?>");
  }

  int length() {
    return text.length();
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private String inScope(String prefix) {
    for (Map<String, String> declared : open) {
      String namespace = declared.get(prefix);
      if (namespace != null) {
        return namespace;
      }
    }
    return "";
  }

  private void attribute(String name, String value) {
    text.append(' ').append(name).append("=\"");
    text.append(
        escaped(value).replace("\"", "&quot;").replace("\t", "&#x9;").replace("\n", "&#xA;"));
    text.append('"');
  }

  private static String escaped(String value) {
    return value.replace("&", "&amp;").replace("<", "&lt;").replace("\r", "&#xD;");
  }

  private static String prefix(String name) {
    return name.substring(0, Math.max(0, name.indexOf(':')));
  }
}
