package dev.hindsight.sparql;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.sparql.Lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A query's text with a hole in place of each constant after the prologue.
 *
 * @param outline the base and the rest of the text, with a control character for each hole
 */
record Skeleton(String text, Lexer lexer, String outline, List<Hole> holes) {
  static final int MAX_HOLES = 1024;
  private static final int MAX_OUTLINE_LENGTH = 32 << 10;

  /** Makes markers differ from every constant that a client could write. */
  private static final long NONCE = new java.security.SecureRandom().nextLong(1L << 46, 1L << 47);

  /** A constant token. */
  record Hole(Token token, int start, int end) {}

  /** The text's skeleton, or null if it needs the full parser. */
  static @Nullable Skeleton of(String text, String base) {
    Lexer lexer = new Lexer(text);
    StringBuilder outline = new StringBuilder(Math.min(text.length(), 1024) + base.length());
    outline.append(base).append(' ');
    List<Hole> holes = new ArrayList<>();
    boolean prologue = true;
    int copied = 0;
    for (Token token = lexer.next(); token != Token.END; token = lexer.next()) {
      if (token == Token.UNKNOWN || holes.size() > MAX_HOLES) {
        return null;
      }
      if (token == Token.WORD) {
        prologue = prologue && (lexer.is("PREFIX") || lexer.is("BASE"));
      } else if (token == Token.COMMENT || (token != Token.OTHER && !prologue)) {
        outline.append(text.substring(copied, lexer.start())).append((char) token.ordinal());
        copied = lexer.end();
        if (token != Token.COMMENT) {
          holes.add(new Hole(token, lexer.start(), lexer.end()));
        }
      }
    }
    outline.append(text.substring(copied));
    return outline.length() > MAX_OUTLINE_LENGTH
        ? null
        : new Skeleton(text, lexer, outline.toString(), holes);
  }

  @Nullable Term term(int index, Map<String, String> prefixes) {
    Hole hole = holes.get(index);
    return lexer.term(hole.token, hole.start, hole.end, prefixes);
  }

  String written(int index) {
    return text.substring(holes.get(index).start, holes.get(index).end);
  }

  /**
   * A constant that is legal wherever the hole's token is, and that stands for this hole alone.
   *
   * @param typed whether to stand for a quoted literal that has other spellings, such as a date
   */
  Term marker(int index, boolean typed) {
    long number = markerNumber(index);
    return switch (holes.get(index).token) {
      case IRI -> Term.iri("http://hindsight.invalid/" + number);
      case LITERAL -> literalMarker(index, typed);
      case NUMBER -> Term.integer(number);
      default -> Term.integer(-number);
    };
  }

  static Term literalMarker(int index, boolean typed) {
    String text = Long.toString(markerNumber(index));
    return typed ? Term.typed(text, "urn:hindsight:marker") : Term.string(text);
  }

  private static long markerNumber(int index) {
    return NONCE * 2 * MAX_HOLES + index;
  }

  /** The text with the given token in each hole. */
  String filled(IntFunction<String> tokens) {
    StringBuilder result = new StringBuilder();
    int copied = 0;
    for (int i = 0; i < holes.size(); i++) {
      result
          .append(text, copied, holes.get(i).start)
          .append(' ')
          .append(tokens.apply(i))
          .append(' ');
      copied = holes.get(i).end;
    }
    return result.append(text, copied, text.length()).toString();
  }

  static String written(Term marker) {
    return marker.kind() == TermKind.INTEGER ? marker.text() : marker.toString();
  }
}
