package dev.hindsight.cli.client;

import dev.hindsight.rdf.TermRules;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One line of the change stream, as a gateway writes it. Every command that reads the stream or a
 * backup's changes goes by this. A patch from elsewhere needs a full parser.
 */
public record ChangeLine(Kind kind, String text) {
  private static final String END = " .";
  private static final Pattern ESCAPE = Pattern.compile("\\\\u(\\p{XDigit}{4})");
  private static final List<Kind> KINDS = List.of(Kind.values());
  static final ChangeLine BEGIN = of("TX .");
  static final ChangeLine COMMIT = of("TC .");

  /** Each is known by how its line begins. */
  public enum Kind {
    ADD("A "),
    DELETE("D "),
    BEGIN("TX "),
    COMMIT("TC "),
    VERSION("H version "),
    TIME("H time "),
    STORE("H store "),
    KEY("H key "),
    CONCEALED("H concealed "),
    GRAPH("H graph "),
    PREFIX("H prefix "),
    RELEASED("H released "),
    REWOUND("H rewound "),
    REVERTED("H reverted "),
    REPLAYED("H replayed "),
    AMENDED("H amended "),
    UNDELETED("H undeleted "),
    ADAPTED("H adapted "),
    CLEARED("H cleared "),
    EMPTIED("H emptied "),
    REPLACED("H replaced "),
    UNRECORDED("H unrecorded "),
    /** One that is cut short, or of a later release. */
    UNKNOWN("");

    private final String start;

    Kind(String start) {
      this.start = start;
    }
  }

  public static ChangeLine of(String text) {
    for (Kind kind : KINDS) {
      if (text.startsWith(kind.start) && text.endsWith(END)) {
        return new ChangeLine(kind, text);
      }
    }
    return new ChangeLine(Kind.UNKNOWN, text);
  }

  public boolean isQuad() {
    return kind == Kind.ADD || kind == Kind.DELETE;
  }

  /** A line of another kind about the same quad or value. */
  ChangeLine as(Kind other) {
    return new ChangeLine(other, other.start + text.substring(kind.start.length()));
  }

  /** A header's text, number or name of a graph. */
  public String value() {
    String term = text.substring(kind.start.length(), text.length() - END.length());
    return term.startsWith("\"") ? TermRules.term("a header", term).text() : nameOf(term);
  }

  public long version() {
    return Long.parseLong(value());
  }

  public Instant time() {
    return Instant.parse(text.substring(text.indexOf('"') + 1, text.lastIndexOf('"')));
  }

  /** A row's quad, as the line that an export has for it. There, blank nodes have no brackets. */
  public String quad() {
    String quad = text.substring(kind.start.length());
    if (!quad.contains("<_:")) {
      return quad;
    }
    // Only a literal, which is an object, may hold a space.
    int predicate = quad.indexOf(' ') + 1;
    int object = quad.indexOf(' ', predicate) + 1;
    String graph = lastTerm(quad);
    return Stream.of(
            quad.substring(0, predicate - 1),
            quad.substring(predicate, object - 1),
            quad.substring(object, quad.length() - END.length() - graph.length() - 1),
            graph)
        .map(term -> term.startsWith("<_:") ? bare(term) : term)
        .collect(Collectors.joining(" ", "", END));
  }

  /** The name of a row's graph. */
  public String graph() {
    return graphOf(text);
  }

  /** The graph of a line of an export. It is the name that {@code /stores} gives. */
  public static String graphOf(String quad) {
    return nameOf(lastTerm(quad));
  }

  private static String lastTerm(String line) {
    int end = line.length() - END.length();
    return line.substring(line.lastIndexOf(' ', end - 1) + 1, end);
  }

  private static String bare(String term) {
    return term.startsWith("<") ? term.substring(1, term.length() - 1) : term;
  }

  private static String nameOf(String term) {
    return term.indexOf('\\') < 0
        ? bare(term)
        : ESCAPE
            .matcher(bare(term))
            .replaceAll(
                escape ->
                    Matcher.quoteReplacement(
                        Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
  }
}
