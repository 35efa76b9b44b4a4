package dev.hindsight.bench.heavy;

import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A shape's text, read one token after another. */
final class Tokens {
  private static final Pattern TOKEN =
      Pattern.compile("[?$]\\w+|\"[^\"]*\"|\\w+(:\\w+)?|\\[]|&&|\\|\\||[<>!]=|\\S");

  private final String text;
  private final List<MatchResult> tokens;
  private int next;

  Tokens(String text) {
    this.text = text;
    this.tokens = TOKEN.matcher(text).results().toList();
  }

  /** The next token, or an empty string at the end. */
  String peek() {
    return next < tokens.size() ? tokens.get(next).group() : "";
  }

  String take() {
    return tokens.get(next++).group();
  }

  /** Takes the next token if it is this one. */
  boolean accept(String token) {
    boolean found = peek().equals(token);
    next += found ? 1 : 0;
    return found;
  }

  void expect(String token) {
    if (!accept(token)) {
      throw new IllegalStateException("expected '%s' at %d in %s".formatted(token, start(), text));
    }
  }

  /** Where the next token starts. */
  int start() {
    return next < tokens.size() ? tokens.get(next).start() : text.length();
  }

  /** Where the last token that was taken ends. */
  int end() {
    return tokens.get(next - 1).end();
  }
}
