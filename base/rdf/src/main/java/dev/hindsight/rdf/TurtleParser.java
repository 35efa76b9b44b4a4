package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.InputStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.irix.IRIxResolver;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParserRegistry;
import org.apache.jena.riot.system.ErrorHandler;
import org.apache.jena.riot.system.ParserProfileStd;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.apache.jena.riot.system.RiotLib;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.sparql.core.Quad;
import org.apache.jena.sparql.util.Context;
import org.jspecify.annotations.Nullable;

/** Parses Turtle and TriG with Jena. */
final class TurtleParser extends StreamRDFBase implements ErrorHandler {
  private final Document document;
  private final Statements statements;
  private long statementLine;

  TurtleParser(Document document, Statements statements) {
    this.document = document;
    this.statements = statements;
  }

  void parse(InputStream text) {
    Lang language = RDFLanguages.contentTypeToLang(document.syntax().mediaType());
    Context context = new Context();
    try {
      RDFParserRegistry.getFactory(language)
          .create(language, new Profile(context))
          .read(text, null, language.getContentType(), this, context);
    } catch (HindsightException ours) {
      throw ours;
    } catch (RuntimeException other) {
      fatal(String.valueOf(other.getMessage()), statementLine, 0);
    }
  }

  @Override
  public void triple(Triple triple) {
    emit(triple, null);
  }

  /** Jena marks the default graph with a node whose IRI a file may also give to a named one. */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public void quad(Quad quad) {
    Node graph = quad.getGraph();
    emit(quad.asTriple(), graph == Quad.defaultGraphNodeGenerated ? null : graph);
  }

  private void emit(Triple triple, @Nullable Node graph) {
    statements.accept(
        Nodes.term(triple.getSubject()),
        Nodes.term(triple.getPredicate()),
        Nodes.term(triple.getObject()),
        graph == null ? null : Nodes.term(graph),
        statementLine);
  }

  @Override
  public void warning(String message, long line, long column) {
    // Warnings are about style. What must be refused is checked term by term.
  }

  @Override
  public void error(String message, long line, long column) {
    fatal(message, line, column);
  }

  @Override
  public void fatal(String message, long line, long column) {
    boolean relative =
        document.base() == null
            && (message.startsWith("Relative URI") || message.contains("no base"));
    throw document.failure(
        ErrorCode.BAD_DATA, line, column, relative ? message + Document.GIVE_A_BASE : message);
  }

  /** Notes the line of each statement, which the stream of statements does not carry. */
  private final class Profile extends ParserProfileStd {
    /** Jena's own would lose its dot segments, and with {@code file:} gain the working folder. */
    private @Nullable String base = document.base();

    Profile(Context context) {
      super(
          RiotLib.factoryRDF(),
          TurtleParser.this,
          IRIxResolver.create().noBase().resolve(true).allowRelative(true).build(),
          PrefixMapFactory.create(),
          context,
          false,
          // Otherwise a file that is cut short inside its last term would load.
          /* strictMode= */ true);
    }

    @Override
    public void setBaseIRI(@Nullable String iri) {
      if (iri != null && TermRules.isAbsolute(iri)) {
        base = iri;
      }
    }

    /** Jena would take the dot segments out of an absolute IRI, which makes it another term. */
    @Override
    public String resolveIRI(String iri, long line, long column) {
      try {
        return base == null || TermRules.isAbsolute(iri) ? iri : References.resolve(base, iri);
      } catch (IllegalArgumentException malformed) {
        throw document.failure(
            ErrorCode.BAD_DATA, line, column, String.valueOf(malformed.getMessage()));
      }
    }

    /** Jena would read {@code <_:label>} as the blank node that has this label in any store. */
    @Override
    public Node createURI(String iri, long line, long column) {
      return iri.startsWith("_:")
          ? createBlankNode(null, iri.substring("_:".length()), line, column)
          : super.createURI(iri, line, column);
    }

    @Override
    public Triple createTriple(Node subject, Node predicate, Node object, long line, long column) {
      statementLine = line;
      return super.createTriple(subject, predicate, object, line, column);
    }

    @Override
    public Quad createQuad(
        Node graph, Node subject, Node predicate, Node object, long line, long column) {
      statementLine = line;
      return super.createQuad(graph, subject, predicate, object, line, column);
    }
  }
}
