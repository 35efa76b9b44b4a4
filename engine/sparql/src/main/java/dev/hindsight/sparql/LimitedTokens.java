package dev.hindsight.sparql;

import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.FilterReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.jena.sparql.lang.sparql_11.javacc.JavaCharStream;
import org.apache.jena.sparql.lang.sparql_11.javacc.SPARQLParser11TokenManager;
import org.apache.jena.sparql.lang.sparql_11.javacc.Token;
import org.apache.jena.sparql.lang.sparql_11.javacc.TokenMgrError;
import org.jspecify.annotations.Nullable;

/** The tokens of a text for {@link JenaParser}, within its limits on depth and memory. */
final class LimitedTokens extends SPARQLParser11TokenManager {
  static final int MAX_BRACKET_DEPTH = 128;

  /** More would pass the algebra's depth, but only after a scope check in quadratic time. */
  private static final int MAX_BINDS_IN_GROUP = 512;

  /** Prefixes and blank nodes let a short text take far more memory than its length. */
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 3;

  private static final int BYTES_PER_TOKEN = 64;
  private static final String LATERAL = "LATERAL";

  private static final String ADJUST_TOKEN =
      "<http://jena.apache.org/ARQ/function#adjust-to-timezone>";

  private final int[] bindsAtDepth = new int[MAX_BRACKET_DEPTH + 1];
  private final Set<String> variables = new HashSet<>();
  private final LongConsumer meter = ParseMeter.current();

  /** The keywords of the SERVICEs whose groups have not ended, from the last. */
  final Deque<WrittenService.Keyword> services = new ArrayDeque<>();

  /** For each OPTIONAL whose group has not ended, from the last, whether it was written LATERAL. */
  final Deque<Boolean> laterals = new ArrayDeque<>();

  private int serviceCount;
  private int depth;
  int listMembers;
  private long bytes;

  LimitedTokens(String text) {
    // The stream grows its buffer in small steps, which is quadratic in a long literal.
    super(new JavaCharStream(new TextReader(text), 1, 1, bufferLength(text)));
    input_stream.setTabSize(1);
  }

  private static int bufferLength(String text) {
    return text.length() + 16;
  }

  void charge(int more) {
    bytes += more;
    if (bytes > MAX_BYTES) {
      throw new HindsightException(
          ErrorCode.MEMORY_LIMIT,
          "with its names written out, the text takes over %d MiB of memory; split it, or load it as a file"
              .formatted(MAX_BYTES >> 20));
    }
    meter.accept(more);
  }

  @Override
  public Token getNextToken() {
    Token token = read();
    charge(BYTES_PER_TOKEN);
    if (token.image.equals("<-")) {
      // Jena has a token "<-" that SPARQL lacks, and would refuse ?x<-1.
      input_stream.backup(1);
      token.kind = LT;
      token.image = "<";
    }
    switch (token.kind) {
      case LPAREN, LBRACE, LBRACKET -> depth++;
      case RPAREN, RBRACE, RBRACKET -> depth--;
      case STDEV, STDEV_SAMP, STDEV_POP, VARIANCE, VAR_SAMP, VAR_POP -> {
        token.kind = IRIref;
        token.image = StatisticalAggregates.iriToken(token.image);
      }
      case SERVICE -> services.push(new WrittenService.Keyword(token, serviceCount++));
      case OPTIONAL -> laterals.push(token.image.equalsIgnoreCase(LATERAL));
      case DOT -> listMembers = 0;
      case VAR1, VAR2 -> {
        variables.add(token.image.substring(1));
        SizeLimit.VARIABLES.check(variables.size());
      }
      default -> {}
    }
    if (depth > MAX_BRACKET_DEPTH) {
      throw pastLimit(token, "brackets nest more than " + MAX_BRACKET_DEPTH + " deep");
    }
    if (token.kind == LBRACE && depth > 0) {
      bindsAtDepth[depth] = 0;
    } else if (token.kind == BIND && depth > 0 && ++bindsAtDepth[depth] > MAX_BINDS_IN_GROUP) {
      throw pastLimit(token, "a group has more than " + MAX_BINDS_IN_GROUP + " BINDs");
    }
    return token;
  }

  static HindsightException pastLimit(Token at, String limit) {
    return new HindsightException(
        ErrorCode.LIMIT_EXCEEDED,
        "line %d, column %d: %s".formatted(at.beginLine, at.beginColumn, limit));
  }

  private Token read() {
    try {
      return super.getNextToken();
    } catch (TokenMgrError failure) {
      return unknownWord();
    } catch (VirtualMachineError failure) {
      throw failure;
    } catch (Error failure) {
      // The generated stream reports a malformed code point escape as a bare Error.
      throw errorHere(failure.getMessage());
    }
  }

  /**
   * ADJUST, MEDIAN, MODE or LATERAL, which the grammar lacks. The last is parsed as an OPTIONAL.
   * Anything else is an error.
   */
  private Token unknownWord() {
    String read;
    try {
      // The character that did not fit was put back, unless the text ended with it.
      input_stream.readChar();
      read = input_stream.GetImage();
      input_stream.backup(1);
    } catch (IOException ended) {
      throw errorHere(BadToken.describe(input_stream.GetImage()));
    }
    String word = read.substring(0, read.length() - 1);
    String iri = word.equals("ADJUST") ? ADJUST_TOKEN : StatisticalAggregates.iriToken(word);
    if (iri == null && !word.equalsIgnoreCase(LATERAL)) {
      throw errorHere(BadToken.describe(read));
    }
    Token token = iri == null ? Token.newToken(OPTIONAL, word) : Token.newToken(IRIref, iri);
    token.beginLine = token.endLine = input_stream.getBeginLine();
    token.beginColumn = token.endColumn = input_stream.getBeginColumn();
    return token;
  }

  private HindsightException errorHere(@Nullable String cause) {
    return JenaParser.syntaxError(
        input_stream.getBeginLine(), input_stream.getBeginColumn(), cause);
  }

  /**
   * The tokenizer learns of the end by an exception, a few times. This one needs no stack trace.
   */
  private static final class TextReader extends FilterReader {
    @SuppressWarnings("StaticAssignmentOfThrowable") // It never leaves the tokenizer.
    private static final IOException END = new IOException("the text has ended");

    TextReader(String text) {
      super(new StringReader(text));
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      if (count < 0) {
        throw END;
      }
      return count;
    }
  }
}
