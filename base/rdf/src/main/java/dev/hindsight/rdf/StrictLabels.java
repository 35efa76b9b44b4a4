package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.apache.jena.riot.system.RiotChars;

/**
 * Turtle and XML allow less in a blank node's label than N-Triples does, and have no escapes for
 * it. Their answers give such a node another label, which no other node gets. Patches and
 * parameters take it for the node's own.
 */
public final class StrictLabels {
  /**
   * Earlier releases let a patch store any label, so a plain prefix may be taken. Like a {@link
   * BlankLabels#freshPrefix}, these random digits are not. Every way to store a label now goes
   * through {@link #undo}, so none that is given out here is ever stored.
   */
  private static final String MARK = "hex-9d41c7e2b86f035a-";

  private static final Pattern GIVEN = Pattern.compile(MARK + "(?:[0-9a-f]{2})++");

  private StrictLabels() {}

  public static Slice of(Slice term) {
    if (term.kind() != TermKind.BLANK || isAllowed(term.text())) {
      return term;
    }
    return new Slice()
        .set(
            Term.blank(
                MARK + HexFormat.of().formatHex(term.array(), term.textOffset(), term.end())));
  }

  /** The label of the node that answers call so. It is one that a patch can store. */
  static String undo(String label) {
    if (!GIVEN.matcher(label).matches()) {
      return label;
    }
    byte[] bytes = HexFormat.of().parseHex(label, MARK.length(), label.length());
    String own = new String(bytes, UTF_8);
    return Arrays.equals(bytes, own.getBytes(UTF_8))
            && !isAllowed(own)
            && isWellFormed(own.replace(':', '_'))
        ? undo(own)
        : label;
  }

  private static boolean isAllowed(String label) {
    return !label.startsWith(MARK) && isWellFormed(label);
  }

  private static boolean isWellFormed(String label) {
    return !label.isEmpty()
        && !label.endsWith(".")
        && RiotChars.isPNChars_U_N(label.codePointAt(0))
        && label.codePoints().allMatch(next -> next == '.' || RiotChars.isPNChars(next));
  }
}
