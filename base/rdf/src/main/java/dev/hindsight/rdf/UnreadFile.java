package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.regex.Pattern;

/** Tells a part of an archive's data from a file that only goes with it, such as a licence. */
final class UnreadFile {
  /** Checksums and signatures are named after their files, and office documents are archives. */
  private static final Pattern COMPANION =
      Pattern.compile(
          "(?is).*\\.(md5|sha\\d*|(md5|sha\\d*)sums?|asc|sig|md|html?|svg|xsd|xslt?|pdf|png|log|rq|docx|xlsx|pptx|od[tsp])");

  /** A statement, a directive, RDF/XML or JSON-LD. */
  private static final Pattern RDF_START =
      Pattern.compile(
          "(?s)"
              + ForeignFormat.MARK_AND_COMMENTS
              + "(?:(?:<[^\\s<>]*+>|_:\\S++)\\s*+(?:<[^\\s<>:]++:|a\\s|\\{)"
              + "|(?i:@?(?:prefix\\s++\\S*:|base)\\s*+<)"
              + "|<.*22-rdf-syntax-ns|[\\[{].*\"@(?:context|id|graph)\")");

  private UnreadFile() {}

  /** For a file whose name gives no syntax, and its first bytes. */
  static boolean mayHoldStatements(String name, byte[] start) {
    return start.length > 0
        && !COMPANION.matcher(name).matches()
        && (Arrays.stream(name.substring(name.lastIndexOf('/') + 1).split("\\.", -1))
                .skip(1)
                .anyMatch(ending -> Syntax.named(ending) != null)
            || ForeignFormat.ofFile(name) != null
            || ForeignFormat.ofStart(start) != null
            || RDF_START.matcher(new String(start, ISO_8859_1)).lookingAt());
  }
}
