package dev.hindsight.sparql;

import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.Nodes;
import dev.hindsight.rdf.References;
import dev.hindsight.rdf.TermRules;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryParseException;
import org.apache.jena.query.Syntax;
import org.apache.jena.shared.JenaException;
import org.apache.jena.sparql.expr.E_IRI;
import org.apache.jena.sparql.expr.E_URI;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.nodevalue.NodeValueNode;
import org.apache.jena.sparql.expr.nodevalue.NodeValueString;
import org.apache.jena.sparql.lang.sparql_11.javacc.ParseException;
import org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;
import org.apache.jena.sparql.modify.UpdateRequestSink;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementLateral;
import org.apache.jena.sparql.syntax.ElementOptional;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sys.JenaSystem;
import org.apache.jena.update.UpdateRequest;
import org.jspecify.annotations.Nullable;

/**
 * Jena's SPARQL 1.1 parser, with limits on size. It never looks inside a constant, so whether a
 * query parses does not depend on its parameters.
 */
final class JenaParser extends SPARQLParser11 {

  /** Jena reads a list in a time that grows with the square of its length. */
  private static final int MAX_LIST_MEMBERS = 50_000;

  /** The tokenizer keeps each character with its line and column. */
  private static final int BYTES_PER_CHARACTER = 10;

  private static final int BYTES_PER_BLANK_NODE = 256;

  static {
    JenaSystem.init();
    StatisticalAggregates.register();
    // NodeValue and its subclasses initialise each other, so two first parses could deadlock.
    parse(
        "SELECT (COUNT(*) AS ?n) { ?s a/!a* [] FILTER(?s IN (1, 1.0, 1e0, true, '', ''@en, <s>)) }",
        Queries.DEFAULT_BASE);
  }

  /** The state of the expression around each open subquery, which Jena would mix with its own. */
  private record Enclosing(boolean allowsAggregates, int aggregateDepth) {}

  private final Deque<Enclosing> enclosing = new ArrayDeque<>();

  /** Jena's own would lose its dot segments, and with {@code file:} gain the working folder. */
  private String base;

  private final Bindings bindings;

  private JenaParser(String text, String base, Bindings bindings) {
    super(new LimitedTokens(text));
    this.bindings = bindings;
    this.base = base;
  }

  private interface Production {
    void read(JenaParser parser) throws ParseException;
  }

  static Query parse(String text, String base) {
    return parse(text, base, new Bindings(Map.of()));
  }

  static Query parse(String text, String base, Bindings bindings) {
    Query query = new RepeatableNames();
    read(
        text,
        base,
        bindings,
        parser -> {
          query.setSyntax(Syntax.syntaxSPARQL_11);
          query.setStrict(true);
          parser.setQuery(query);
          parser.QueryUnit();
          if (query.hasGroupBy() && (query.isConstructType() || query.isAskType())) {
            // Jena marks these as SELECT *, which cannot be grouped.
            query.setQueryResultStar(false);
            query.getProject().clear();
          }
          GroupedExists.hideOwnVariables(query);
          Scopes.check(query, bindings);
        });
    return query;
  }

  static UpdateRequest parseUpdate(String text, String base) {
    UpdateRequest request = new UpdateRequest();
    read(
        text,
        base,
        new Bindings(Map.of()),
        parser -> {
          parser.setUpdate(request, new UpdateRequestSink(request));
          parser.UpdateUnit();
        });
    return request;
  }

  private static void read(String text, String base, Bindings bindings, Production production) {
    long bufferBytes = (long) BYTES_PER_CHARACTER * text.length();
    ParseMeter.current().accept(bufferBytes);
    JenaParser parser = new JenaParser(text, base, bindings);
    try {
      production.read(parser);
      // Literals stay, and are not charged as names are.
      ParseMeter.current().accept(2L * text.length() - bufferBytes);
    } catch (ParseException failure) {
      Token at = parser.token.next == null ? parser.token : parser.token.next;
      String found = at.kind == EOF ? "the text ends early" : "unexpected " + brief(at.image);
      throw syntaxError(at.beginLine, at.beginColumn, found);
    } catch (QueryParseException failure) {
      String cause =
          String.valueOf(failure.getMessage()).replaceFirst("^Line \\d+, column \\d+: ", "");
      throw failure.getLine() > 0
          ? syntaxError(failure.getLine(), failure.getColumn(), cause)
          : syntaxError(parser.token.endLine, parser.token.endColumn, cause);
    } catch (JenaException | IllegalArgumentException failure) {
      throw syntaxError(parser.token.endLine, parser.token.endColumn, failure.getMessage());
    }
  }

  static HindsightException syntaxError(int line, int column, @Nullable String cause) {
    return new HindsightException(
        ErrorCode.QUERY_SYNTAX,
        "line %d, column %d: %s"
            .formatted(Math.max(1, line), Math.max(1, column), brief(String.valueOf(cause))));
  }

  private static String brief(String text) {
    return text.length() <= 200 ? text : text.substring(0, 200) + "...";
  }

  @Override
  protected void startSubSelect(int line, int column) {
    enclosing.push(new Enclosing(getAllowAggregatesInExpressions(), super.getAggregateDepth()));
    super.startSubSelect(line, column);
  }

  @Override
  protected Query endSubSelect(int line, int column) {
    setAllowAggregatesInExpressions(enclosing.pop().allowsAggregates);
    Query subquery = super.endSubSelect(line, column);
    GroupedExists.hideOwnVariables(subquery);
    return subquery;
  }

  @Override
  protected int getAggregateDepth() {
    return super.getAggregateDepth()
        - (enclosing.isEmpty() ? 0 : enclosing.getFirst().aggregateDepth);
  }

  /**
   * The keywords of the groups inside it have been dealt with, so the last keywords are its own.
   */
  @Override
  protected void endGroup(ElementGroup group) {
    super.endGroup(group);
    for (int at = group.size() - 1; at >= 0; at--) {
      if (group.get(at) instanceof ElementService service) {
        WrittenService written =
            new WrittenService(service, tokens().services.pop(), base, this::constant);
        tokens().charge(written.length());
        group.getElements().set(at, written);
      } else if (group.get(at) instanceof ElementOptional optional && tokens().laterals.pop()) {
        group.getElements().set(at, new ElementLateral(optional.getOptionalElement()));
      }
    }
    LateralScopes.check(group);
  }

  private @Nullable Term constant(Token at) {
    return switch (at.kind) {
      case IRIref -> bindings.iriOfShape(resolveQuotedIRI(at.image, at.beginLine, at.beginColumn));
      case PNAME_NS, PNAME_LN -> Term.iri(resolvePName(at.image, at.beginLine, at.beginColumn));
      case STRING_LITERAL1, STRING_LITERAL2 ->
          Term.string(unescapeStr(stripQuotes(at.image), at.beginLine, at.beginColumn));
      case STRING_LITERAL_LONG1, STRING_LITERAL_LONG2 ->
          Term.string(unescapeStr(stripQuotes3(at.image), at.beginLine, at.beginColumn));
      default -> null;
    };
  }

  @Override
  protected void setBase(String iri, int line, int column) {
    base = resolveIRI(iri, line, column);
  }

  @Override
  protected Expr makeFunction_IRI(Expr reference) {
    return new E_IRI(base, reference);
  }

  @Override
  protected Expr makeFunction_URI(Expr reference) {
    return new E_URI(base, reference);
  }

  // Jena would take the dot segments out of an absolute IRI, which makes it another term,
  // and leave a reference such as <a[1]> unresolved.
  @Override
  protected String resolveIRI(String iri, int line, int column) {
    boolean absolute = TermRules.isAbsolute(iri);
    if (!absolute) {
      SizeLimit.RELATIVE_IRI.check(iri.length() + base.length());
    }
    String resolved = absolute ? iri : References.resolve(base, iri);
    tokens().charge(resolved.length());
    return resolved;
  }

  @Override
  protected String resolvePName(String name, int line, int column) {
    String iri = super.resolvePName(name, line, column);
    tokens().charge(iri.length());
    return iri;
  }

  @Override
  protected Node createBNode(int line, int column) {
    tokens().charge(BYTES_PER_BLANK_NODE);
    return super.createBNode(line, column);
  }

  @Override
  protected Node createListNode(int line, int column) {
    if (++tokens().listMembers > MAX_LIST_MEMBERS) {
      throw LimitedTokens.pastLimit(token, "a statement's lists have more than 50,000 members");
    }
    return super.createListNode(line, column);
  }

  private LimitedTokens tokens() {
    return (LimitedTokens) token_source;
  }

  @Override
  protected Node createLiteralInteger(String digits) {
    return Nodes.node(Term.of(TermKind.INTEGER, digits));
  }

  @Override
  protected Node createLiteralDecimal(String digits) {
    return Nodes.node(Term.of(TermKind.DECIMAL, digits));
  }

  // Jena would read <_:label> as a blank node of the data.
  @Override
  protected Node createNode(String iri) {
    Term value = bindings.placeholder(iri);
    return value == null ? NodeFactory.createURI(iri) : Nodes.node(value);
  }

  // Jena would keep every unknown datatype for the life of the process.
  @Override
  protected Node createLiteral(String text, @Nullable String tag, @Nullable String datatype) {
    checkString(text, token.beginLine, token.beginColumn);
    return datatype == null
        ? super.createLiteral(text, tag, null)
        : Nodes.node(Term.typed(text, datatype));
  }

  // Jena would compile a constant pattern of REGEX or REPLACE now, in Java's dialect.
  @Override
  protected Expr asExpr(Node node) {
    if (!node.isLiteral()) {
      return super.asExpr(node);
    }
    if (Nodes.term(node).kind() != TermKind.STRING) {
      return new NodeValueNode(node); // Nothing asks for its value, which Jena would work out.
    }
    return new NodeValueString(node.getLiteralLexicalForm(), node) {
      @Override
      public boolean isConstant() {
        return false;
      }
    };
  }

  /** Jena would search these lists for each new name, and refuse a graph that is named twice. */
  private static final class RepeatableNames extends Query {
    @Override
    public void addNamedGraphURI(String iri) {
      getNamedGraphURIs().add(iri);
    }

    @Override
    public void addDescribeNode(Node node) {
      if (node.isURI()) {
        getResultURIs().add(node);
      } else {
        super.addDescribeNode(node);
      }
    }
  }
}
