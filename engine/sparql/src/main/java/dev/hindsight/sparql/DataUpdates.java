package dev.hindsight.sparql;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.Lexer.Token;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads plain INSERT DATA and DELETE DATA requests without Jena. */
public final class DataUpdates {
  private static final int BYTES_PER_QUAD = 32;
  private static final int BYTES_PER_TERM = 36;

  private final String text;
  private final Lexer lexer;
  private final Map<String, String> prefixes = new HashMap<>();
  private final LongConsumer meter = ParseMeter.current();
  private long bytes;
  private Token token = Token.END;

  /** One INSERT DATA or DELETE DATA. */
  public record Operation(boolean insert, List<Quad> quads) {}

  private DataUpdates(String text) {
    this.text = text;
    lexer = new Lexer(text);
    advance();
  }

  /**
   * The request's operations in order, or empty if the full parser must read it: it has another
   * operation, a blank node, a relative IRI or a mistake.
   *
   * @param noGraph stands as the graph of triples outside any GRAPH block
   */
  public static Optional<List<Operation>> parse(String text, Term noGraph) {
    DataUpdates parser = new DataUpdates(text);
    Optional<List<Operation>> operations = parser.request(noGraph);
    if (operations.isEmpty()) {
      parser.charge(-parser.bytes);
    }
    return operations;
  }

  private void charge(long more) {
    bytes += more;
    meter.accept(more);
  }

  private Optional<List<Operation>> request(Term noGraph) {
    List<Operation> operations = new ArrayList<>();
    do {
      while (take("PREFIX")) {
        if (!prefix()) {
          return Optional.empty();
        }
      }
      if (token == Token.END) {
        break;
      }
      boolean insert = take("INSERT");
      List<Quad> quads = new ArrayList<>();
      if (!(insert || take("DELETE")) || !take("DATA") || !block(noGraph, true, quads)) {
        return Optional.empty();
      }
      operations.add(new Operation(insert, quads));
    } while (take(";"));
    return token == Token.END && !operations.isEmpty() ? Optional.of(operations) : Optional.empty();
  }

  private boolean prefix() {
    String name = text.substring(lexer.start(), lexer.end());
    if (token != Token.IRI || name.startsWith("<") || name.indexOf(':') != name.length() - 1) {
      return false;
    }
    advance();
    Term namespace = text.startsWith("<", lexer.start()) ? iri() : null;
    if (namespace != null) {
      prefixes.put(name.substring(0, name.length() - 1), namespace.text());
    }
    return namespace != null;
  }

  private boolean block(Term graph, boolean outermost, List<Quad> quads) {
    if (!take("{")) {
      return false;
    }
    boolean separated = true;
    while (!take("}")) {
      if (outermost && take("GRAPH")) {
        Term name = iri();
        if (name == null || !block(name, false, quads)) {
          return false;
        }
        take(".");
        separated = true;
      } else if (separated && triples(graph, quads)) {
        separated = take(".");
      } else {
        return false;
      }
    }
    return true;
  }

  /** The triples of one subject. */
  private boolean triples(Term graph, List<Quad> quads) {
    Term subject = iri();
    do {
      Term predicate = text.startsWith("a", lexer.start()) && take("a") ? Lexer.RDF_TYPE : iri();
      do {
        Term object = constant();
        if (subject == null || predicate == null || object == null) {
          return false;
        }
        charge(BYTES_PER_QUAD);
        quads.add(new Quad(subject, predicate, object, graph));
      } while (take(","));
    } while (take(";") && !lexer.is(".") && !lexer.is("}"));
    return true;
  }

  private @Nullable Term iri() {
    return token == Token.IRI ? constant() : null;
  }

  private @Nullable Term constant() {
    return switch (token) {
      case IRI, LITERAL, NUMBER, SIGNED_NUMBER -> {
        Term term = lexer.term(token, lexer.start(), lexer.end(), prefixes);
        charge(term == null ? 0 : BYTES_PER_TERM + term.bytes().length);
        advance();
        yield term;
      }
      default -> null;
    };
  }

  private boolean take(String expected) {
    if (token == Token.UNKNOWN || !lexer.is(expected)) {
      return false;
    }
    advance();
    return true;
  }

  private void advance() {
    do {
      token = lexer.next();
    } while (token == Token.COMMENT);
  }
}
