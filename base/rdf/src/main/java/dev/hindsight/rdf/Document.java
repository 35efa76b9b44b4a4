package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a file before it is read.
 *
 * @param name what error messages call it
 * @param base resolves relative IRIs; without one they are errors
 * @param rejects hears of each bad line, which is then skipped; without it a bad line is an error.
 *     Only N-Triples and N-Quads can skip. It is called from several threads, one at a time.
 * @param keepsLabels whether blank nodes keep their labels, and so are not new. Only N-Triples and
 *     N-Quads can. Those of a patch always do.
 * @param delivery what its sender said of it
 */
public record Document(
    String name,
    Syntax syntax,
    @Nullable String base,
    @Nullable Consumer<String> rejects,
    boolean keepsLabels,
    Delivery delivery) {
  static final String GIVE_A_BASE = "; give a base, with --base or base=";

  public Document {
    if (keepsLabels
        && syntax != Syntax.N_TRIPLES
        && syntax != Syntax.N_QUADS
        && syntax != Syntax.PATCH) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, name + ": only N-Triples and N-Quads can keep their labels");
    }
  }

  public Document(
      String name,
      Syntax syntax,
      @Nullable String base,
      @Nullable Consumer<String> rejects,
      boolean keepsLabels) {
    this(name, syntax, base, rejects, keepsLabels, Delivery.PLAIN);
  }

  public Document(
      String name, Syntax syntax, @Nullable String base, @Nullable Consumer<String> rejects) {
    this(name, syntax, base, rejects, false);
  }

  public Document delivered(Delivery how) {
    return new Document(name, syntax, base, rejects, keepsLabels, how);
  }

  Document as(String otherName, Syntax other) {
    return new Document(otherName, other, base, rejects, keepsLabels, delivery);
  }

  HindsightException failure(ErrorCode code, long line, long column, String problem) {
    String place = (line > 0 ? ", line " + line : "") + (column > 0 ? ", column " + column : "");
    return new HindsightException(code, name + place + ": " + problem);
  }
}
