package dev.hindsight.gateway.results;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermSpelling;
import java.util.Arrays;
import java.util.stream.Stream;

/** A term in SPARQL 1.1 Query Results JSON, from the colon after its variable's name on. */
final class JsonSpelling implements TermSpelling {
  static final JsonSpelling INSTANCE = new JsonSpelling();

  /** What comes before a term's text, or its qualifier, by its kind. */
  private static final byte[][] OPENINGS =
      Stream.of(TermKind.values()).map(JsonSpelling::opening).toArray(byte[][]::new);

  private static final byte[] VALUE = Output.encode(",\"value\":\"");

  private JsonSpelling() {}

  private static byte[] opening(TermKind kind) {
    String type =
        switch (kind) {
          case BLANK -> "bnode\",\"value";
          case IRI -> "uri\",\"value";
          case STRING -> "literal\",\"value";
          case LANGUAGE -> "literal\",\"xml:lang";
          case TYPED -> "literal\",\"datatype";
          default -> "literal\",\"datatype\":\"" + kind.datatype() + "\",\"value";
        };
    return Output.encode(":{\"type\":\"" + type + "\":\"");
  }

  /** Writes any term, up to its closing brace. */
  static void write(Output out, Slice term) {
    int text = open(out, term);
    out.quoted(term.array(), text, term.end()).put('}');
  }

  /** Writes what comes before a term's text, and gives the place of that in its array. */
  private static int open(Output out, Slice term) {
    TermKind kind = term.kind();
    out.put(OPENINGS[kind.ordinal()]);
    if (!kind.isQualified()) {
      return term.offset() + 1;
    }
    int text = term.textOffset();
    out.quoted(term.array(), term.offset() + 1, text - 1).put(VALUE);
    return text;
  }

  @Override
  public byte[] opening(Slice term) {
    Output out = Output.SPARES.borrow();
    open(out, term);
    byte[] opening = Arrays.copyOf(out.bytes(), out.length());
    Output.SPARES.giveBack(out);
    return opening;
  }

  @Override
  public boolean isPlain(byte[] text, int start, int end) {
    return Escapes.isPlain(text, start, end);
  }
}
