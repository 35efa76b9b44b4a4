package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hindsight.core.MemoryAccount;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Tells a part of an archive's data from a file that only goes with it, such as a licence. */
final class UnreadFile {
  /**
   * Endings. Checksums and signatures are named after their files, queries and shapes begin like
   * Turtle, and office documents are archives.
   */
  private static final Pattern COMPANION =
      Pattern.compile(
          "md5|sha\\d*|(md5|sha\\d*)sums?|asc|sig|md|html?|svg|xsd|xslt?|pdf|png|log"
              + "|rq|ru|sparql|shexc?|shaclc|docx|xlsx|pptx|od[tsp]");

  /** The endings that {@code split} and its like give. Such a part may begin amid a statement. */
  private static final Pattern PART = Pattern.compile("\\d+|[a-z]{2}|part.*");

  /** As of a file that is encrypted, or packed in an unknown way. */
  private static final Pattern BINARY = Pattern.compile("[\\x00-\\x08]");

  /** A statement, a directive, RDF/XML or JSON-LD. */
  private static final Pattern RDF_START =
      Pattern.compile(
          "(?s)"
              + ForeignFormat.MARK_AND_COMMENTS
              + "(?:(?:<[^\\s<>]*+>|_:\\S++)\\s*+(?:<[^\\s<>:]++:|a\\s|\\{)"
              + "|(?i:@?(?:prefix\\s++\\S*:|base)\\s*+<)"
              + "|<.*22-rdf-syntax-ns|[\\[{].*\"@(?:context|id|graph)\")");

  private UnreadFile() {}

  /** For a file whose name gives no syntax. It reads the file's start. */
  static boolean mayHoldStatements(String name, InputStream file) throws IOException {
    String ending = name.contains(".") ? Syntax.extensionOf(name) : "";
    if (COMPANION.matcher(ending).matches()) {
      return false;
    }
    byte[] start;
    try (MemoryAccount.Holding window = MemoryAccount.PROCESS.open();
        InputStream unpacked = Compression.undone(CloseShieldInputStream.wrap(file), window)) {
      start = unpacked.readNBytes(ForeignFormat.START_BYTES);
    } catch (EOFException _) {
      // It is the first part of a packed file.
      return true;
    }
    String text = new String(start, ISO_8859_1);
    return start.length > 0
        && ((hasSyntaxInside(name)
                && (PART.matcher(ending).matches() || BINARY.matcher(text).find()))
            || ForeignFormat.ofFile(name) != null
            || ForeignFormat.ofStart(start) != null
            || RDF_START.matcher(text).lookingAt());
  }

  private static boolean hasSyntaxInside(String name) {
    return Arrays.stream(name.substring(name.lastIndexOf('/') + 1).split("\\.", -1))
        .skip(1)
        .anyMatch(ending -> Syntax.named(ending) != null);
  }
}
