package dev.hindsight.bench.answer;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Fingerprints an answer in SPARQL's TSV format whose terms are written in full. */
public final class TsvResults {
  private static final Pattern LITERAL =
      Pattern.compile("\"(.*)\"(?:@([\\w-]+)|\\^\\^<(.*)>)?", Pattern.DOTALL);
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|U(\\p{XDigit}{8})|([tbnrf\"'\\\\]))");

  private TsvResults() {}

  /** The answer in these lines, of which the first names the variables. */
  public static Answer read(List<String> lines) {
    long[] variables =
        Stream.of(lines.getFirst().split("\t"))
            .mapToLong(name -> Fingerprint.hash(name.substring(1)))
            .toArray();
    Fingerprint fingerprint = new Fingerprint();
    for (String line : lines.subList(1, lines.size())) {
      String[] cells = line.split("\t", -1);
      if (cells.length != variables.length) {
        throw new IllegalArgumentException("expected " + variables.length + " fields: " + line);
      }
      for (int i = 0; i < cells.length; i++) {
        add(fingerprint, variables[i], cells[i]);
      }
      fingerprint.endRow();
    }
    return fingerprint.answer();
  }

  private static void add(Fingerprint fingerprint, long variable, String cell) {
    Matcher literal = LITERAL.matcher(cell);
    if (literal.matches()) {
      String language = Objects.toString(literal.group(2), "");
      String datatype = Objects.toString(literal.group(3), "");
      fingerprint.cell(variable, hash(literal.group(1)), Fingerprint.literal(language, datatype));
    } else if (cell.startsWith("<") && cell.endsWith(">")) {
      fingerprint.cell(variable, hash(cell.substring(1, cell.length() - 1)), Fingerprint.IRI);
    } else if (cell.startsWith("_:")) {
      fingerprint.cell(variable, 0, Fingerprint.BLANK);
    } else if (!cell.isEmpty()) {
      throw new IllegalArgumentException("not a term in N-Triples syntax: " + cell);
    }
  }

  private static long hash(String escaped) {
    return Fingerprint.hash(
        ESCAPE
            .matcher(escaped)
            .replaceAll(escape -> Matcher.quoteReplacement(unescape(escape.group()))));
  }

  private static String unescape(String escape) {
    return escape.length() == 2
        ? String.valueOf("\t\b\n\r\f\"'\\".charAt("tbnrf\"'\\".indexOf(escape.charAt(1))))
        : Character.toString(Integer.parseInt(escape.substring(2), 16));
  }
}
