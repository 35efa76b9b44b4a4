package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.jena.riot.system.RiotChars;

/**
 * Parses N-Triples and N-Quads from bytes to encoded terms, with no object per term.
 *
 * <p>Terms are encoded in place, over the input: an encoding is never longer than its source, and
 * its kind replaces the opening bracket or quote. Only blank nodes and qualified literals are
 * copied. The input must be valid UTF-8, and end with a line feed.
 */
final class LineParser {
  /** A line that is not a statement. The offset is where the parser gave up. */
  static final class BadLine extends Exception {
    final int offset;

    BadLine(int offset, String problem) {
      super(problem, null, false, false);
      this.offset = offset;
    }
  }

  private static final int MAX_QUALIFIERS = 64;

  private record Qualifier(byte[] source, byte[] encoded) {}

  private final boolean quads;
  private final boolean patch;
  private final boolean restoring;

  /** Whether labels are those that answers give, as in a patch, a parameter or a restore. */
  private final boolean namesStoredNodes;

  private final String freshPrefix;
  private final byte[] blankPrefix;
  private final QuadSink sink;
  private final Slice subject = new Slice();
  private final Slice predicate = new Slice();
  private final Slice object = new Slice();
  private final Slice graph = new Slice();
  private final List<Qualifier> qualifiers = new ArrayList<>();
  private byte[] input = {};
  private int at;

  LineParser(Document document, String blankPrefix, QuadSink sink) {
    quads = document.syntax().namesGraphs();
    patch = document.syntax() == Syntax.PATCH;
    restoring = document.keepsLabels();
    namesStoredNodes = blankPrefix.isEmpty();
    freshPrefix = blankPrefix;
    this.blankPrefix = Term.blank(blankPrefix).bytes();
    this.sink = sink;
  }

  /** Parses the line at an offset, and returns the offset of the character that ends it. */
  int parse(byte[] bytes, int start) throws BadLine {
    input = bytes;
    at = afterByteOrderMark(bytes, start);
    if (!patch && isAtEnd()) {
      return at;
    }
    resource(subject, "a subject");
    if (next() != '<') {
      throw expected("a predicate");
    }
    iri(predicate);
    object("an object");
    boolean named = quads && next() != '.';
    if (named) {
      resource(graph, "a graph or '.'");
    }
    if (next() != '.') {
      throw expected(input[at] == '<' && !quads ? "'.' (is this file N-Quads?)" : "'.'");
    }
    at++;
    if (!isAtEnd()) {
      throw expected("the end of the line");
    }
    sink.accept(subject, predicate, object, named ? graph : null);
    return at;
  }

  /** Parses a line that is one term and nothing else. */
  Term parseTerm(byte[] line) throws BadLine {
    input = line;
    at = 0;
    object("a term");
    if (next() != '\n' || at < line.length - 1) {
      throw expected("the end of the term");
    }
    return object.toTerm();
  }

  private void object(String role) throws BadLine {
    if (next() == '"') {
      literal();
    } else if (patch && input[at] != '<' && input[at] != '_') {
      bareLiteral(role);
    } else {
      resource(object, role);
    }
  }

  private void bareLiteral(String role) throws BadLine {
    int end = at;
    while (TermRules.isLetter(input[end])
        || TermRules.isDigit(input[end])
        || "+-.".indexOf(input[end]) >= 0) {
      end++;
    }
    end -= end > at && input[end - 1] == '.' ? 1 : 0;
    Term literal = PatchParser.bareLiteral(input, at, end);
    if (literal == null) {
      throw expected(role);
    }
    at = end;
    within(object.set(literal));
  }

  /** Joined files carry one at the start of each. */
  static int afterByteOrderMark(byte[] bytes, int at) {
    return bytes[at] == (byte) 0xEF && bytes[at + 1] == (byte) 0xBB && bytes[at + 2] == (byte) 0xBF
        ? at + 3
        : at;
  }

  static int endOfLine(byte[] bytes, int from) {
    int at = from;
    while (!endsLine(bytes[at])) {
      at++;
    }
    return at;
  }

  static boolean endsLine(byte unit) {
    return unit == '\n' || unit == '\r';
  }

  private boolean isAtEnd() {
    if (next() == '#') {
      while (!endsLine(input[at])) {
        at++;
      }
    }
    return endsLine(input[at]);
  }

  private byte next() {
    while (input[at] == ' ' || input[at] == '\t') {
      at++;
    }
    return input[at];
  }

  private void resource(Slice into, String role) throws BadLine {
    if (next() == '<' && patch && input[at + 1] == '_' && input[at + 2] == ':') {
      bracketedBlank(into);
    } else if (input[at] == '<') {
      iri(into);
    } else if (input[at] == '_' && input[at + 1] == ':') {
      blank(into);
    } else {
      throw expected(role);
    }
  }

  private void iri(Slice into) throws BadLine {
    int start = at;
    int end = iriText();
    input[start] = TermKind.IRI.tag();
    within(into.set(input, start, end - start));
  }

  /** Passes an IRI, whose text is then between its bracket and the offset returned. */
  private int iriText() throws BadLine {
    byte[] bytes = input;
    int start = at + 1;
    int end = start;
    while (TermRules.isIriByte(bytes[end])) {
      end++;
    }
    if (bytes[end] == '>' && TermRules.hasScheme(bytes, start, end)) {
      at = end + 1;
      return end;
    }
    end = unescapeUpTo('>');
    String problem = TermRules.iriProblem(bytes, start, end);
    if (problem != null) {
      throw new BadLine(at - 1, problem);
    }
    return end;
  }

  private void blank(Slice into) throws BadLine {
    at += 2;
    int start = at;
    boolean ascii = true;
    while (isLabelByte(input[at])
        || input[at] == ':'
        || (at > start && (input[at] == '-' || input[at] == '.'))) {
      ascii &= input[at++] >= 0;
    }
    if (!ascii && !restoring) {
      checkLabel(start, at);
    }
    while (input[at - 1] == '.') {
      at--;
    }
    int end = restoring ? asBackedUp() : at;
    if (end == start) {
      throw expected("a blank node's label");
    }
    labelled(into, start, end);
  }

  /** As Jena writes a blank node that keeps its label. */
  private void bracketedBlank(Slice into) throws BadLine {
    int start = at + "<_:".length();
    int end = unescapeUpTo('>');
    if (end == start || (!restoring && input[end - 1] == '.')) {
      throw new BadLine(start, "a blank node's label cannot be empty or end in '.'");
    }
    if (!restoring) {
      checkLabel(start, end);
    }
    labelled(into, start, end);
  }

  private void labelled(Slice into, int start, int end) throws BadLine {
    prefixed(into, blankPrefix, start, end);
    if (namesStoredNodes && input[start] == 'h') {
      into.set(Term.blank(StrictLabels.undo(into.text())));
    } else if (!namesStoredNodes && hasColon(start, end)) {
      // Some readers of N-Triples refuse a colon, and a new node may have any label.
      within(
          into.set(
              BlankLabels.labelled(freshPrefix, new String(input, start, end - start, UTF_8))));
    }
  }

  private boolean hasColon(int start, int end) {
    int colon = start;
    while (colon < end && input[colon] != ':') {
      colon++;
    }
    return colon < end;
  }

  /** Otherwise a no-break space after a label would make it another node's. */
  private void checkLabel(int start, int end) throws BadLine {
    int[] label = new String(input, start, end - start, UTF_8).codePoints().toArray();
    for (int i = 0; i < label.length; i++) {
      int point = label[i];
      if (point != ':'
          && !(i == 0
              ? RiotChars.isPNChars_U_N(point)
              : point == '.' || RiotChars.isPNChars(point))) {
        throw new BadLine(start, "a blank node's label cannot hold U+%04X there".formatted(point));
      }
    }
  }

  /**
   * Passes the rest of a label or a tag that has characters outside the grammar, and returns where
   * its text ends. Earlier versions stored such terms, and their backups must restore.
   */
  private int asBackedUp() throws BadLine {
    int dots = at;
    while (input[dots] == '.') {
      dots++;
    }
    if (endsLine(input[dots])
        || (dots > at && input[dots] == '#')
        || " \t<\"".indexOf(input[dots]) >= 0) {
      return at;
    }
    at--;
    return unescapeUpTo(' ');
  }

  private static boolean isLabelByte(byte unit) {
    return unit < 0 || unit == '_' || TermRules.isLetter(unit) || TermRules.isDigit(unit);
  }

  private void literal() throws BadLine {
    int start = at;
    int end = unescapeUpTo('"');
    byte[] qualifier = null;
    if (next() == '@') {
      qualifier = language();
    } else if (input[at] == '^' && input[at + 1] == '^') {
      at += 2;
      if (next() != '<') {
        throw expected("a datatype");
      }
      int open = at;
      qualifier = qualifier(open, iriText());
    }
    if (qualifier == null || qualifier.length == 1) {
      input[start] = qualifier == null ? TermKind.STRING.tag() : qualifier[0];
      within(object.set(input, start, end - start));
    } else {
      prefixed(object, qualifier, start + 1, end);
    }
  }

  private byte[] language() throws BadLine {
    int start = at;
    if (restoring) {
      do {
        at++;
      } while (TermRules.isLetter(input[at]) || TermRules.isDigit(input[at]) || input[at] == '-');
      return qualifier(start, asBackedUp());
    }
    do {
      int part = ++at;
      while (TermRules.isLetter(input[at]) || (part > start + 1 && TermRules.isDigit(input[at]))) {
        at++;
      }
      if (at == part) {
        throw expected("a language tag");
      }
    } while (input[at] == '-');
    return qualifier(start, at);
  }

  /** What goes before the text of a literal with this {@code @tag} or {@code <datatype}. */
  private byte[] qualifier(int start, int end) {
    for (int i = 0; i < qualifiers.size(); i++) {
      byte[] source = qualifiers.get(i).source();
      if (Arrays.equals(source, 0, source.length, input, start, end)) {
        return qualifiers.get(i).encoded();
      }
    }
    if (qualifiers.size() == MAX_QUALIFIERS) {
      qualifiers.clear();
    }
    String text = new String(input, start + 1, end - start - 1, UTF_8);
    Term empty = input[start] == '@' ? Term.language("", text) : Term.typed("", text);
    qualifiers.add(new Qualifier(Arrays.copyOfRange(input, start, end), empty.bytes()));
    return empty.bytes();
  }

  private void prefixed(Slice into, byte[] prefix, int start, int end) throws BadLine {
    byte[] encoded = into.reserve(prefix.length + end - start);
    System.arraycopy(prefix, 0, encoded, 0, prefix.length);
    System.arraycopy(input, start, encoded, prefix.length, end - start);
    within(into);
  }

  private void within(Slice term) throws BadLine {
    if (term.length() > TermRules.MAX_TERM_BYTES) {
      throw new BadLine(at, TermRules.TOO_LARGE);
    }
  }

  /** Passes a string or an IRI, unescapes it in place, and returns where its text now ends. */
  private int unescapeUpTo(char close) throws BadLine {
    byte[] bytes = input;
    int out = at + 1;
    while (bytes[out] != close && bytes[out] != '\\' && !endsLine(bytes[out])) {
      out++;
    }
    at = out;
    while (bytes[at] != close) {
      if (endsLine(bytes[at])) {
        throw expected("a closing '" + close + "'");
      } else if (bytes[at] != '\\') {
        bytes[out++] = bytes[at++];
      } else if (bytes[at + 1] == 'u' || bytes[at + 1] == 'U') {
        byte[] character = Character.toString(codePoint()).getBytes(UTF_8);
        System.arraycopy(character, 0, bytes, out, character.length);
        out += character.length;
      } else {
        int known = close == '"' ? "tbnrf\"'\\".indexOf(bytes[at + 1]) : -1;
        if (known < 0) {
          throw new BadLine(at, "a backslash starts no known escape; write it as \\\\");
        }
        bytes[out++] = (byte) "\t\b\n\r\f\"'\\".charAt(known);
        at += 2;
      }
    }
    at++;
    return out;
  }

  private int codePoint() throws BadLine {
    int value = hexEscape();
    if (value >= 0xD800 && value <= 0xDBFF && input[at] == '\\' && input[at + 1] == 'u') {
      int low = hexEscape();
      if (Character.isLowSurrogate((char) low)) {
        return Character.toCodePoint((char) value, (char) low);
      }
    }
    if (!Character.isValidCodePoint(value) || Character.getType(value) == Character.SURROGATE) {
      throw new BadLine(at, "an escape names no Unicode character");
    }
    return value;
  }

  private int hexEscape() throws BadLine {
    int digits = input[at + 1] == 'u' ? 4 : 8;
    at += 2;
    int value = 0;
    for (int i = 0; i < digits; i++, at++) {
      if (!HexFormat.isHexDigit(input[at])) {
        throw expected("a hexadecimal digit");
      }
      value = value << 4 | HexFormat.fromHexDigit(input[at]);
    }
    return value;
  }

  private BadLine expected(String what) {
    int end = at;
    while (end < at + 20 && !endsLine(input[end])) {
      end++;
    }
    String found = end == at ? "the end of the line" : new String(input, at, end - at, UTF_8);
    return new BadLine(at, "expected " + what + ", found: " + found);
  }
}
