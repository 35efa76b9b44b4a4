package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;

/**
 * The grammar of RDF 1.1 XML Syntax, section 7. Jena's parsers misread several of its forms. An
 * {@code rdf:ID} may be used twice, and need not be an XML name, as in many published files.
 */
final class RdfXmlParser extends XmlDocument {
  private static final String OWL = "http://www.w3.org/2002/07/owl#";

  /** The roots that WebDAV, SOAP and other services give a failure. */
  private static final Pattern SERVERS_ERROR =
      Pattern.compile("(?i)error(s|response)?|envelope|fault|.*exception(report)?");

  private static final String RDF = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
  private static final String ITS = "http://www.w3.org/2005/11/its";
  private static final Term TYPE = rdf("type");

  /** The names that are neither a class nor a property, but for Description and li. */
  private static final Set<String> RESERVED =
      Set.of(
          "RDF ID about parseType resource nodeID datatype aboutEach aboutEachPrefix bagID"
              .split(" "));

  /** Attributes that may still be written without a prefix. */
  private static final Set<String> LEGACY = Set.of("ID", "about", "resource", "parseType", "type");

  /** What an element may hold from here on. */
  private enum Content {
    NODES,
    PROPERTIES,
    TEXT_OR_NODE,
    MEMBERS,
    XML,
    NOTHING
  }

  /** A statement that awaits its object, and the name under which it is reified. */
  private record Arc(Term subject, Term predicate, @Nullable Term name) {}

  /** An open element. */
  private static final class Element {
    Content content = Content.NODES;
    @Nullable String base;
    String language = "";

    /** The subject of its properties, and how many of them were {@code rdf:li}. */
    @Nullable Term node;

    long items;
    @Nullable Arc arc;
    @Nullable String datatype;

    /** The attributes of the grammar that are not yet used, by their local names. */
    final Map<String, String> syntax = new HashMap<>();

    final List<Map.Entry<String, String>> properties = new ArrayList<>();
  }

  private final Statements statements;
  private final String blankPrefix = BlankLabels.freshPrefix();
  private final Deque<Element> open = new ArrayDeque<>();
  private final StringBuilder text = new StringBuilder();
  private @Nullable XmlLiteral xml;
  private long blanks;

  RdfXmlParser(Document document, Statements statements) {
    super(document);
    this.statements = statements;
    open.push(new Element());
    open.element().base = document.base();
  }

  /** Whether an element of OWL is the root of such a file, or one of the first in it. */
  private boolean isOfOwlXml(String local, Attributes attributes) {
    return open.size() == 1
        ? attributes.getIndex("", "ontologyIRI") >= 0
        : open.size() == 2 && local.matches("Prefix|Import|Declaration");
  }

  @Override
  public void startElement(String namespace, String local, String name, Attributes attributes) {
    if (xml != null) {
      xml.start(namespace, name, attributes);
      checkLength(xml.length());
      return;
    }
    boolean root = open.size() == 1;
    if (namespace.isEmpty()) {
      throw bad("the element " + name + " is in no namespace");
    }
    if (root && namespace.equals("http://www.w3.org/1999/xhtml")) {
      // Its elements could be read as classes and properties.
      throw bad("it is a web page, and not RDF/XML");
    }
    if (root && namespace.equals("http://www.w3.org/2005/sparql-results#")) {
      throw bad("it is the result of a SELECT or an ASK, and not RDF/XML; export with CONSTRUCT");
    }
    if (root && SERVERS_ERROR.matcher(local).matches() && attributes.getIndex(RDF, "about") < 0) {
      throw bad("it is a server's error message, and not RDF/XML");
    }
    if (namespace.equals(OWL) && isOfOwlXml(local, attributes)) {
      throw bad(ForeignFormat.OWL_XML.problem());
    }
    Element parent = open.element();
    Element element = element(parent, attributes);
    String iri = namespace + local;
    if (root && iri.equals(RDF + "RDF")) {
      requireNoProperties(element, name);
    } else if (isReserved(iri, parent.content == Content.PROPERTIES ? "Description" : "li")) {
      throw bad("the element " + name + " is not allowed here");
    } else if (parent.content == Content.PROPERTIES) {
      property(parent, element, iri, name);
    } else {
      node(parent, element, iri, name);
    }
    if (!element.syntax.isEmpty()) {
      throw bad(
          "rdf:%s is not allowed on %s, or not with its other attributes"
              .formatted(element.syntax.keySet().iterator().next(), name));
    }
    open.push(element);
  }

  private Element element(Element parent, Attributes attributes) {
    Element element = new Element();
    String base = attributes.getValue(XMLConstants.XML_NS_URI, "base");
    String language = attributes.getValue(XMLConstants.XML_NS_URI, "lang");
    element.base =
        base == null || (parent.base == null && !TermRules.isAbsolute(base))
            ? parent.base
            : resolve(parent, base);
    element.language = language == null ? parent.language : language;
    for (int at = 0; at < attributes.getLength(); at++) {
      String name = attributes.getQName(at);
      String namespace = attributes.getURI(at);
      if (name.regionMatches(true, 0, "xml", 0, 3)) {
        continue;
      }
      if (namespace.isEmpty() && !LEGACY.contains(name)) {
        throw bad("the attribute " + name + " is in no namespace");
      }
      String iri = (namespace.isEmpty() ? RDF : namespace) + attributes.getLocalName(at);
      switch (iri) {
        case RDF + "version", ITS + "version" -> {}
        case RDF + "annotation", RDF + "annotationNodeID", ITS + "dir" ->
            throw bad(name + " is of RDF 1.2, which is not read");
        default -> {
          if (!isReserved(iri, "li") && !iri.equals(RDF + "Description")) {
            element.properties.add(Map.entry(iri, attributes.getValue(at)));
          } else if (element.syntax.put(iri.substring(RDF.length()), attributes.getValue(at))
              != null) {
            throw bad("the attribute " + name + " is given twice");
          }
        }
      }
    }
    return element;
  }

  private void node(Element parent, Element element, String iri, String name) {
    if (parent.content == Content.NOTHING || parent.datatype != null || !isSpace(text)) {
      throw bad("the element " + name + " is not allowed here, since its property has a value");
    }
    text.setLength(0);
    String id = element.syntax.remove("ID");
    Term node = id != null ? resource(element, "#" + id) : named(element, "about");
    if (parent.content == Content.TEXT_OR_NODE) {
      complete(parent, node);
      parent.content = Content.NOTHING;
    } else if (parent.content == Content.MEMBERS) {
      Term cell = freshBlank();
      complete(parent, cell);
      emit(cell, rdf("first"), node);
      parent.arc = new Arc(cell, rdf("rest"), null);
    }
    if (!iri.equals(RDF + "Description")) {
      emit(node, TYPE, resource(element, iri));
    }
    describe(element, node);
    element.node = node;
    element.content = Content.PROPERTIES;
  }

  private void property(Element parent, Element element, String iri, String name) {
    String id = element.syntax.remove("ID");
    element.arc =
        new Arc(
            requireNonNull(parent.node),
            iri.equals(RDF + "li") ? rdf("_" + ++parent.items) : resource(element, iri),
            id == null ? null : resource(element, "#" + id));
    String parseType = element.syntax.remove("parseType");
    if (parseType != null) {
      requireNoProperties(element, name);
      switch (parseType) {
        case "Resource" -> {
          element.node = freshBlank();
          complete(element, element.node);
          element.content = Content.PROPERTIES;
        }
        case "Collection" -> element.content = Content.MEMBERS;
        case "Triple" -> throw bad("rdf:parseType=\"Triple\" is of RDF 1.2, which is not read");
        default -> {
          if (parseType.matches("(?is).*(resource|collection).*")) {
            // By the grammar, the statements inside would become one literal.
            throw bad(
                "write rdf:parseType=\"%.40s\" as Resource or Collection".formatted(parseType));
          }
          xml = new XmlLiteral();
          element.content = Content.XML;
        }
      }
    } else if (element.syntax.containsKey("resource")
        || element.syntax.containsKey("nodeID")
        || !element.properties.isEmpty()) {
      Term object = named(element, "resource");
      complete(element, object);
      describe(element, object);
      element.content = Content.NOTHING;
    } else {
      String datatype = element.syntax.remove("datatype");
      element.datatype = datatype == null ? null : resolve(element, datatype);
      element.content = Content.TEXT_OR_NODE;
    }
  }

  @Override
  public void endElement(String namespace, String local, String name) {
    if (xml != null && xml.isInsideElement()) {
      xml.end(name);
      return;
    }
    Element element = open.pop();
    switch (element.content) {
      case TEXT_OR_NODE -> complete(element, literal(element, text.toString()));
      case MEMBERS -> complete(element, rdf("nil"));
      case XML -> complete(element, Term.typed(String.valueOf(xml), RDF + "XMLLiteral"));
      case NODES, PROPERTIES, NOTHING -> {}
    }
    text.setLength(0);
    xml = null;
  }

  @Override
  public void characters(char[] characters, int start, int length) {
    if (xml != null) {
      xml.characters(new String(characters, start, length));
      checkLength(xml.length());
    } else if (open.element().content == Content.TEXT_OR_NODE) {
      checkLength(text.append(characters, start, length).length());
    } else if (!isSpace(new String(characters, start, length))) {
      throw bad(
          "the text '%.40s' is not allowed here"
              .formatted(new String(characters, start, length).strip()));
    }
  }

  @Override
  public void comment(char[] characters, int start, int length) {
    if (xml != null) {
      xml.comment(new String(characters, start, length));
    }
  }

  @Override
  public void processingInstruction(String target, String data) {
    if (xml != null) {
      xml.instruction(target, data);
    }
  }

  /** The node that this attribute or {@code rdf:nodeID} names, or else a new one. */
  private Term named(Element element, String attribute) {
    String reference = element.syntax.remove(attribute);
    if (reference != null) {
      return resource(element, reference);
    }
    String label = element.syntax.remove("nodeID");
    return label == null ? freshBlank() : BlankLabels.labelled(blankPrefix, label);
  }

  private void describe(Element element, Term node) {
    for (Map.Entry<String, String> property : element.properties) {
      Term predicate = resource(element, property.getKey());
      String value = property.getValue();
      emit(
          node,
          predicate,
          predicate.equals(TYPE) ? resource(element, value) : literal(element, value));
    }
  }

  private void complete(Element property, Term object) {
    Arc arc = requireNonNull(property.arc);
    emit(arc.subject, arc.predicate, object);
    if (arc.name != null) {
      emit(arc.name, TYPE, rdf("Statement"));
      emit(arc.name, rdf("subject"), arc.subject);
      emit(arc.name, rdf("predicate"), arc.predicate);
      emit(arc.name, rdf("object"), object);
    }
  }

  private void emit(Term subject, Term predicate, Term object) {
    statements.accept(subject, predicate, object, null, line());
  }

  private Term literal(Element element, String value) {
    if (element.datatype != null) {
      return Term.typed(value, element.datatype);
    }
    return element.language.isEmpty() ? Term.string(value) : Term.language(value, element.language);
  }

  /** Jena writes a blank node as an IRI that begins like a label. */
  private Term resource(Element element, String reference) {
    return reference.startsWith("_:")
        ? BlankLabels.labelled(blankPrefix, reference.substring("_:".length()))
        : Term.iri(resolve(element, reference));
  }

  private String resolve(Element element, String reference) {
    if (TermRules.isAbsolute(reference)) {
      return reference;
    }
    if (element.base == null) {
      throw bad("the IRI <%.200s> is relative".formatted(reference) + Document.GIVE_A_BASE);
    }
    try {
      return References.resolve(element.base, reference);
    } catch (IllegalArgumentException malformed) {
      throw bad(String.valueOf(malformed.getMessage()));
    }
  }

  private Term freshBlank() {
    return Term.blank(blankPrefix + "n" + blanks++);
  }

  private void requireNoProperties(Element element, String name) {
    if (!element.properties.isEmpty()) {
      throw bad(
          "the attribute <%s> is not allowed on this %s"
              .formatted(element.properties.getFirst().getKey(), name));
    }
  }

  /** Entities and namespaces can make a term far longer than its file. */
  private void checkLength(int characters) {
    if (characters > TermRules.MAX_TERM_BYTES) {
      throw bad(TermRules.TOO_LARGE);
    }
  }

  private static boolean isReserved(String iri, String alsoHere) {
    return iri.startsWith(RDF)
        && (RESERVED.contains(iri.substring(RDF.length())) || iri.equals(RDF + alsoHere));
  }

  private static boolean isSpace(CharSequence characters) {
    return characters.chars().allMatch(Character::isWhitespace);
  }

  private static Term rdf(String name) {
    return Term.iri(RDF + name);
  }
}
