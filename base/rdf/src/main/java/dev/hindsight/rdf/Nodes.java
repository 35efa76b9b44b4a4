package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Term;
import org.apache.jena.datatypes.BaseDatatype;
import org.apache.jena.datatypes.RDFDatatype;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;

/** Converts between Hindsight's terms and Jena's nodes. Blank nodes keep their labels. */
public final class Nodes {
  /** Jena works out the value of a number or a date in quadratic time, so longer ones get none. */
  public static final int LONGEST_VALUE = 4096;

  private Nodes() {}

  /**
   * The term of an IRI, a blank node or a literal.
   *
   * @throws IllegalArgumentException for anything that RDF 1.1 lacks, such as a triple term
   */
  public static Term term(Node node) {
    if (node.isURI()) {
      return Term.iri(node.getURI());
    }
    if (node.isBlank()) {
      return Term.blank(node.getBlankNodeLabel());
    }
    if (!node.isLiteral() || node.getLiteralBaseDirection() != null) {
      throw new IllegalArgumentException("Not an RDF 1.1 term: " + node);
    }
    return node.getLiteralLanguage().isEmpty()
        ? Term.typed(node.getLiteralLexicalForm(), node.getLiteralDatatypeURI())
        : Term.language(node.getLiteralLexicalForm(), node.getLiteralLanguage());
  }

  public static Node node(Term term) {
    return switch (term.kind()) {
      case IRI -> NodeFactory.createURI(term.text());
      case BLANK -> NodeFactory.createBlankNode(term.text());
      case STRING -> NodeFactory.createLiteralString(term.text());
      case LANGUAGE -> NodeFactory.createLiteralLang(term.text(), term.language());
      default -> NodeFactory.createLiteralDT(term.text(), datatype(term));
    };
  }

  // Jena's getSafeTypeByName would keep every unknown datatype for the life of the process.
  private static RDFDatatype datatype(Term literal) {
    String iri = requireNonNull(literal.datatype());
    RDFDatatype known =
        literal.bytes().length > LONGEST_VALUE ? null : TypeMapper.getInstance().getTypeByName(iri);
    return known != null ? known : new BaseDatatype(iri);
  }
}
