package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.function.Function;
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
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/**
 * Reads the syntaxes that cannot be cut at lines, with libraries' parsers, on the calling thread.
 */
final class JenaReader extends StreamRDFBase implements ErrorHandler {
  /** Jena holds a whole statement in memory, and the whole of a JSON-LD document. */
  private static final int MAX_HELD_BYTES = 64 << 20;

  static {
    JenaSystem.init();
  }

  private final Document document;
  private final QuadSink sink;
  private final Function<URI, InputStream> contexts;
  private final Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
  private long statementLine;
  private long heldBytes;

  /** The first cause that is ours, since Jena and its libraries wrap and reword what they catch. */
  private @Nullable HindsightException failure;

  JenaReader(Document document, QuadSink sink, Function<URI, InputStream> contexts) {
    this.document = document;
    this.sink = sink;
    this.contexts = contexts;
  }

  void read(InputStream input) {
    InputStream text = new CheckedInput(input);
    try {
      if (document.syntax() == Syntax.JSON_LD) {
        new JsonLdParser(document, contexts, this::emit).parse(text.readAllBytes());
      } else {
        Lang language = RDFLanguages.contentTypeToLang(document.syntax().mediaType());
        Context context = new Context();
        var parser = RDFParserRegistry.getFactory(language).create(language, new Profile(context));
        Runnable parse =
            () -> parser.read(text, document.base(), language.getContentType(), this, context);
        if (document.syntax() == Syntax.RDF_XML) {
          WrittenIris.during(parse);
        } else {
          parse.run();
        }
      }
    } catch (HindsightException ours) {
      fail(ours);
    } catch (IOException | RuntimeException other) {
      fail(ErrorCode.BAD_DATA, statementLine, 0, String.valueOf(other.getMessage()));
    } catch (StackOverflowError _) {
      fail(ErrorCode.LIMIT_EXCEEDED, statementLine, 0, "the document is nested too deeply");
    }
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void triple(Triple triple) {
    emit(triple, null);
  }

  @Override
  public void quad(Quad quad) {
    emit(quad.asTriple(), quad.isTriple() || quad.isDefaultGraph() ? null : quad.getGraph());
  }

  private void emit(Triple triple, @Nullable Node graph) {
    emit(
        Nodes.term(triple.getSubject()),
        Nodes.term(triple.getPredicate()),
        Nodes.term(triple.getObject()),
        graph == null ? null : Nodes.term(graph));
  }

  private void emit(Term subject, Term predicate, Term object, @Nullable Term graph) {
    heldBytes = 0;
    if (subject.kind().isLiteral() || predicate.kind() != TermKind.IRI) {
      throw fail(
          ErrorCode.BAD_DATA,
          statementLine,
          0,
          "not an RDF triple: " + subject + " " + predicate + " " + object);
    }
    try {
      sink.accept(
          checked(subject, 0),
          checked(predicate, 1),
          checked(object, 2),
          graph == null ? null : checked(graph, 3));
    } catch (RuntimeException refused) {
      throw fail(HindsightException.of(refused));
    }
  }

  private Slice checked(Term given, int place) {
    Slice term = terms[place].set(given);
    String problem = TermRules.problem(term);
    if (problem != null) {
      throw fail(ErrorCode.BAD_DATA, statementLine, 0, problem);
    }
    return term;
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
    throw fail(
        ErrorCode.BAD_DATA,
        line,
        column,
        relative ? message + "; give a base, with --base or base=" : message);
  }

  private HindsightException fail(ErrorCode code, long line, long column, String problem) {
    return fail(document.failure(code, line, column, problem));
  }

  private HindsightException fail(HindsightException cause) {
    if (failure == null) {
      failure = cause;
    }
    return failure;
  }

  /** Notes the line of each statement, which the stream of statements does not carry. */
  private final class Profile extends ParserProfileStd {
    Profile(Context context) {
      super(
          RiotLib.factoryRDF(),
          JenaReader.this,
          IRIxResolver.create().base(document.base()).resolve(true).allowRelative(true).build(),
          PrefixMapFactory.create(),
          context,
          false,
          // Otherwise a file that is cut short inside its last term would load.
          /* strictMode= */ true);
    }

    /** Jena would take the dot segments out of an absolute IRI, which makes it another term. */
    @Override
    public String resolveIRI(String iri, long line, long column) {
      return TermRules.isAbsolute(iri) ? iri : super.resolveIRI(iri, line, column);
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

  /** Refuses what Jena would take silently: bytes that are not UTF-8, and endless statements. */
  private final class CheckedInput extends InputStream {
    private final InputStream input;
    private final Utf8Check utf8 = new Utf8Check();
    private long line = 1;

    CheckedInput(InputStream input) {
      this.input = input;
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      int count;
      try {
        count = input.read(bytes, offset, length);
      } catch (IOException unreadable) {
        throw fail(RdfReader.unreadable(document, unreadable));
      } catch (HindsightException refused) {
        throw fail(refused);
      }
      // XML declares its own encoding, and its parser checks it.
      int bad =
          document.syntax() == Syntax.RDF_XML ? -1 : utf8.firstBad(bytes, offset, offset + count);
      for (int at = offset; at < (bad < 0 ? offset + count : bad); at++) {
        line += bytes[at] == '\n' ? 1 : 0;
      }
      if (bad >= 0) {
        throw fail(ErrorCode.BAD_DATA, line, 0, Utf8Check.PROBLEM);
      }
      heldBytes += count;
      if (heldBytes > MAX_HELD_BYTES) {
        String what = document.syntax() == Syntax.JSON_LD ? "a JSON-LD document" : "a statement";
        throw fail(ErrorCode.REQUEST_TOO_LARGE, line, 0, what + " is over the limit of 64 MiB");
      }
      return count;
    }
  }
}
