package dev.hindsight.sparql;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Splits the common part of SPARQL into the same tokens as the grammar does. Wherever that would
 * take more than a glance (code point escapes, long strings, names outside ASCII) it gives up.
 */
final class Lexer {
  private static final String RDF = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
  static final Term RDF_TYPE = Term.iri(RDF + "type");

  enum Token {
    END,
    /** The text needs the full parser. */
    UNKNOWN,
    /** An IRI that resolving would not change, or a prefixed name. */
    IRI,
    /** A quoted literal with its tag or datatype, or a boolean. */
    LITERAL,
    NUMBER,
    SIGNED_NUMBER,
    WORD,
    COMMENT,
    /** Punctuation, a variable, a blank node or an IRI that may need resolving. */
    OTHER
  }

  /** Past this much of namespaces, the full parser decides whether the text fits in memory. */
  private static final long MAX_EXPANSION = Runtime.getRuntime().maxMemory() / 8;

  private final String text;
  private long expansion;
  private int start;
  private int end;

  Lexer(String text) {
    this.text = text;
  }

  int start() {
    return start;
  }

  int end() {
    return end;
  }

  /** Whether the current token is this keyword or mark, in any case. */
  boolean is(String token) {
    return end - start == token.length()
        && text.regionMatches(true, start, token, 0, token.length());
  }

  /**
   * Whether a token starts here whatever text follows. Only white space ends the look ahead from an
   * angle bracket, which may open an IRI.
   */
  static boolean alwaysStartsToken(String text, int index) {
    int word = index;
    while (word > 0 && text.charAt(word - 1) > ' ') {
      word--;
    }
    return word == index
        || ("({,=>".indexOf(text.charAt(index - 1)) >= 0 && text.indexOf('<', word, index) < 0);
  }

  Token nextFrom(int index) {
    end = index;
    return next();
  }

  Token next() {
    while (at(end) == ' ' || at(end) == '\n' || at(end) == '\t' || at(end) == '\r') {
      end++;
    }
    start = end;
    if (start == text.length()) {
      return Token.END;
    }
    char first = text.charAt(start);
    if (isLetter(first) || first == ':') {
      return name();
    }
    boolean signed = first == '+' || first == '-';
    int digits = signed ? start + 1 : start;
    if (isDigit(at(digits)) || (at(digits) == '.' && isDigit(at(digits + 1)))) {
      number(digits);
      return signed ? Token.SIGNED_NUMBER : Token.NUMBER;
    }
    return switch (first) {
      case '<' -> angle();
      case '"', '\'' -> literal(first);
      case '#' -> comment();
      case '?', '$' -> {
        do {
          end++;
        } while (isNamePart(at(end)));
        yield Token.OTHER;
      }
      case '_' -> {
        end = nameEnd(start + 2, false);
        yield at(start + 1) == ':' && isNamePart(at(start + 2)) ? Token.OTHER : Token.UNKNOWN;
      }
      default -> {
        end++;
        boolean mark = "{}()[].,;*/+-=!&|>^".indexOf(first) >= 0;
        yield mark && !(first == '^' && at(end) == '^') ? Token.OTHER : Token.UNKNOWN;
      }
    };
  }

  /**
   * The term of a constant token that was read earlier, or null if its prefix is unknown or it
   * needs the full parser.
   */
  @Nullable Term term(Token token, int from, int to, Map<String, String> prefixes) {
    if (token == Token.IRI) {
      String iri = iri(from, to, prefixes);
      return iri == null ? null : Term.iri(iri);
    }
    if (token != Token.LITERAL) {
      String number = text.substring(from, to);
      boolean exponent = number.indexOf('e') >= 0 || number.indexOf('E') >= 0;
      TermKind exact = number.indexOf('.') >= 0 ? TermKind.DECIMAL : TermKind.INTEGER;
      return Term.of(exponent ? TermKind.DOUBLE : exact, number);
    }
    if (isLetter(at(from))) {
      return Term.bool(at(from) == 't');
    }
    int close = closingQuote(from);
    String lexical = text.substring(from + 1, close);
    lexical = lexical.indexOf('\\') < 0 ? lexical : lexical.translateEscapes();
    if (close + 1 == to) {
      return Term.string(lexical);
    }
    if (at(close + 1) == '@') {
      return Term.language(lexical, text.substring(close + 2, to));
    }
    String datatype = iri(close + 3, to, prefixes);
    return datatype == null || datatype.startsWith(RDF) ? null : Term.typed(lexical, datatype);
  }

  private @Nullable String iri(int from, int to, Map<String, String> prefixes) {
    if (at(from) == '<') {
      return text.substring(from + 1, to - 1);
    }
    int colon = text.indexOf(':', from);
    String namespace = prefixes.get(text.substring(from, colon));
    expansion += namespace == null ? 0 : namespace.length();
    return namespace == null || expansion > MAX_EXPANSION
        ? null
        : namespace + text.substring(colon + 1, to);
  }

  private Token name() {
    int prefixEnd = nameEnd(end, false);
    if (at(prefixEnd) == ':') {
      boolean local = isNamePart(at(prefixEnd + 1)) || at(prefixEnd + 1) == ':';
      end = local ? nameEnd(prefixEnd + 1, true) : prefixEnd + 1;
      return Token.IRI;
    }
    int from = end;
    boolean digit = false;
    for (; isNamePart(at(end)); end++) {
      digit |= isDigit(at(end));
    }
    // The grammar would read "a1.5" as a keyword and one number.
    if (digit && ".+-".indexOf(at(end)) >= 0) {
      return Token.UNKNOWN;
    }
    boolean truth =
        (end - from == 4 && text.startsWith("true", from))
            || (end - from == 5 && text.startsWith("false", from));
    return truth ? Token.LITERAL : Token.WORD;
  }

  /** Where a name ends. It may hold dots, but not at its end. */
  private int nameEnd(int from, boolean colons) {
    int last = Math.min(from, text.length());
    for (int i = from; ; i++) {
      char next = at(i);
      if (isNamePart(next) || next == '-' || (colons && next == ':')) {
        last = i + 1;
      } else if (next != '.') {
        return last;
      }
    }
  }

  private void number(int from) {
    end = digitsEnd(from);
    if (at(end) == '.' && (isDigit(at(end + 1)) || exponentEnd(end + 1) > end + 1)) {
      end = digitsEnd(end + 1);
    }
    end = exponentEnd(end);
  }

  private int exponentEnd(int from) {
    int digits = at(from + 1) == '+' || at(from + 1) == '-' ? from + 2 : from + 1;
    return (at(from) == 'e' || at(from) == 'E') && isDigit(at(digits)) ? digitsEnd(digits) : from;
  }

  private int digitsEnd(int from) {
    int i = from;
    while (isDigit(at(i))) {
      i++;
    }
    return i;
  }

  /** An IRI in angle brackets, or else the mark that starts a comparison. */
  private Token angle() {
    int open = end++;

    for (int i = end; ; i++) {
      char next = at(i);
      if (next == '>') {
        end = i + 1;
        boolean absolute =
            text.startsWith("http://", open + 1)
                || text.startsWith("https://", open + 1)
                || text.startsWith("urn:", open + 1);
        return absolute ? Token.IRI : Token.OTHER;
      }
      if (next == '\\' || next > '~') {
        return Token.UNKNOWN;
      }
      if (next <= ' '
          || next == '<'
          || next == '"'
          || next == '^'
          || next == '`'
          || (next >= '{' && next <= '}')) {
        return Token.OTHER;
      }
    }
  }

  private Token literal(char quote) {
    int close = closingQuote(start);
    if (close < 0 || (close == start + 1 && at(close + 1) == quote)) {
      return Token.UNKNOWN;
    }
    end = close + 1;
    if (at(end) == '@' && isLetter(at(end + 1))) {
      do {
        end++;
      } while (isLetter(at(end)));
      while (at(end) == '-' && (isLetter(at(end + 1)) || isDigit(at(end + 1)))) {
        do {
          end++;
        } while (isLetter(at(end)) || isDigit(at(end)));
      }
    } else if (text.startsWith("^^", end)) {
      end += 2;
      Token datatype = at(end) == '<' ? angle() : isLetter(at(end)) ? name() : Token.UNKNOWN;
      return datatype == Token.IRI ? Token.LITERAL : Token.UNKNOWN;
    }
    return Token.LITERAL;
  }

  /** Where the string that opens here closes, or -1 if it needs the full parser. */
  private int closingQuote(int open) {
    for (int i = open + 1; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next == at(open)) {
        return i;
      }
      if (next == '\\') {
        if ("tbnrf\"'\\".indexOf(at(++i)) < 0) {
          return -1;
        }
      } else if (Character.isSurrogatePair(next, at(i + 1))) {
        i++;
      } else if (next == '\n' || next == '\r' || Character.isSurrogate(next)) {
        return -1;
      }
    }
    return -1;
  }

  private Token comment() {
    for (; end < text.length() && at(end) != '\n' && at(end) != '\r'; end++) {
      if (at(end) == '\\') {
        return Token.UNKNOWN;
      }
    }
    return Token.COMMENT;
  }

  private char at(int index) {
    return index < text.length() ? text.charAt(index) : '\0';
  }

  private static boolean isLetter(char next) {
    return (next >= 'a' && next <= 'z') || (next >= 'A' && next <= 'Z');
  }

  private static boolean isDigit(char next) {
    return next >= '0' && next <= '9';
  }

  private static boolean isNamePart(char next) {
    return isLetter(next) || isDigit(next) || next == '_';
  }
}
