package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.function.Function;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/** Reads the syntaxes that cannot be cut at lines, on the calling thread. */
final class WholeReader {
  /** A parser holds a whole statement in memory, and the whole of a JSON-LD document. */
  private static final int MAX_HELD_BYTES = 64 << 20;

  /** A term is gathered as characters, in a buffer that doubles, and then copied. */
  private static final int COPIES_OF_TERM = 6;

  static {
    JenaSystem.init();
  }

  private final Document document;
  private final QuadSink sink;
  private final Function<URI, InputStream> contexts;
  private final OmissionSink omissions;
  private final Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private long statementLine;
  private long heldBytes;

  /** The first cause that is ours, since libraries wrap and reword what they catch. */
  private @Nullable HindsightException failure;

  WholeReader(
      Document document,
      QuadSink sink,
      Function<URI, InputStream> contexts,
      OmissionSink omissions) {
    this.omissions = omissions;
    this.document = document;
    this.sink = sink;
    this.contexts = contexts;
  }

  void read(EncodedText input) {
    InputStream text = new CheckedInput(input);
    try (memory) {
      switch (document.syntax()) {
        case JSON_LD ->
            new JsonLdParser(document, contexts, this::emit, omissions::key)
                .parse(text.readAllBytes());
        case RDF_XML ->
            new RdfXmlParser(document, this::emit).parse(new EncodedText(text, input.encoding()));
        default -> new TurtleParser(document, this::emit).parse(text);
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

  private void emit(Term subject, Term predicate, Term object, @Nullable Term graph, long line) {
    statementLine = line;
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

  /** A parser's buffers stay as large as its longest statement has made them. */
  private void charge() {
    long bytes =
        document.syntax() == Syntax.JSON_LD
            ? 2 * heldBytes
            : COPIES_OF_TERM * Math.min(heldBytes, TermRules.MAX_TERM_BYTES);
    try {
      memory.resizePatiently(Math.max(memory.bytes(), bytes));
    } catch (HindsightException refused) {
      throw fail(refused);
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

  private HindsightException fail(ErrorCode code, long line, long column, String problem) {
    return fail(document.failure(code, line, column, problem));
  }

  private HindsightException fail(HindsightException cause) {
    if (failure == null) {
      failure = cause;
    }
    return failure;
  }

  /**
   * Refuses what the parsers would take silently: bytes that are not UTF-8, and endless statements.
   */
  private final class CheckedInput extends InputStream {
    private final InputStream input;
    private final @Nullable Utf8Check utf8;
    private long line = 1;

    CheckedInput(EncodedText text) {
      input = text.bytes();
      utf8 = text.encoding().equals(UTF_8) ? new Utf8Check() : null;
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
      int bad = utf8 == null ? -1 : utf8.firstBad(bytes, offset, offset + count);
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
      charge();
      return count;
    }
  }
}
