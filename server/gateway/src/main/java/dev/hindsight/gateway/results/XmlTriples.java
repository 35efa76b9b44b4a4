package dev.hindsight.gateway.results;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.StrictLabels;
import java.util.regex.Pattern;
import javax.xml.XMLConstants;
import org.apache.jena.util.SplitIRI;
import org.apache.jena.vocabulary.RDF;

/** RDF/XML, with one description for each triple. */
final class XmlTriples implements TripleWriter {
  /** A parser would refuse these as predicates, or number them. */
  private static final Pattern SYNTAX_NAME =
      Pattern.compile(
          Pattern.quote(RDF.uri)
              + "(RDF|ID|about|bagID|parseType|resource|nodeID|datatype|Description|li|aboutEach(Prefix)?)");

  private static final byte[] DATATYPE = Output.encode(" rdf:datatype=\"");

  @Override
  public void start(Output out) {
    out.put(XmlSolutions.DECLARATION)
        .put("<rdf:RDF xmlns:rdf=\"http://www.w3.org/1999/02/22-rdf-syntax-ns#\">\n");
  }

  @Override
  public void triple(Output out, Slice subject, Slice predicate, Slice object, boolean first) {
    String iri = predicate.text();
    int split = SplitIRI.splitXML10(iri);
    if (split == iri.length()
        || iri.substring(0, split).equals(XMLConstants.XMLNS_ATTRIBUTE_NS_URI)
        || SYNTAX_NAME.matcher(iri).matches()) {
      throw new HindsightException(
          ErrorCode.NOT_ACCEPTABLE,
          "RDF/XML cannot carry the predicate <" + iri + ">; ask for another format");
    }
    String element = "p:" + iri.substring(split);
    byte[] namespace = Output.encode(iri.substring(0, split));
    resource(out.put("<rdf:Description"), subject, " rdf:about=\"");
    out.put("><" + element + " xmlns:p=\"").escaped(namespace, 0, namespace.length, Escapes.XML);
    out.put('"');
    if (object.kind().isLiteral()) {
      XmlSolutions.literal(out, object, DATATYPE).put("</" + element + ">");
    } else {
      resource(out, object, " rdf:resource=\"").put("/>");
    }
    out.put("</rdf:Description>\n");
  }

  private static Output resource(Output out, Slice term, String attribute) {
    // A label may start with a digit, and an XML name may not.
    out.put(term.kind() == TermKind.BLANK ? " rdf:nodeID=\"b" : attribute);
    return out.text(StrictLabels.of(term), Escapes.XML).put('"');
  }

  @Override
  public void end(Output out) {
    out.put("</rdf:RDF>\n");
  }
}
