package dev.hindsight.query.run;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An endpoint of RDF 1.0 takes {@code "a"} and {@code "a"^^xsd:string} for two terms, so a key is
 * sent in both spellings. Any other endpoint then gives each solution twice, and this drops the
 * repeats of one answer.
 */
final class StringSpellings {
  /** Further strings of a key take the spelling of the last of these. */
  private static final int MOST_STRINGS = 3;

  static final int MOST = 1 << MOST_STRINGS;

  /**
   * A pattern with one solution, if the endpoint takes them for one term. Its index may still not.
   */
  static final String ARE_ONE =
      "{ BIND(\"a\" AS ?a) FILTER(sameTerm(?a, \"a\"^^<" + TermKind.XSD + "string>)) }";

  /** An endpoint repeats all solutions or none, so the first ones show what it does. */
  private static final int MOST_SOLUTIONS = 2000;

  /** How often each spelling has given a solution. */
  private final Map<List<Integer>, int[]> counts = new HashMap<>();

  private boolean sawRepeat;

  /** A key as the cells of a row of VALUES, in each of its spellings. The plain one is first. */
  static List<String> of(List<Term> key) {
    long strings =
        key.stream().filter(term -> term.kind() == TermKind.STRING).limit(MOST_STRINGS).count();
    List<String> rows = new ArrayList<>();
    for (int typed = 0; typed < 1 << strings; typed++) {
      List<String> cells = new ArrayList<>();
      int place = 0;
      for (Term term : key) {
        boolean hasType =
            term.kind() == TermKind.STRING
                && (typed >> Math.min(place++, MOST_STRINGS - 1) & 1) != 0;
        cells.add(term + (hasType ? "^^<" + TermKind.XSD + "string>" : ""));
      }
      rows.add(String.join(" ", cells));
    }
    return rows;
  }

  /** Whether no other spelling has given a solution as often as this one now has. */
  boolean isNew(List<Integer> solution, int spelling) {
    if (counts.size() == MOST_SOLUTIONS && !counts.containsKey(solution)) {
      return true;
    }
    int[] known = counts.computeIfAbsent(solution, _ -> new int[MOST]);
    boolean isNew = known[spelling] == Arrays.stream(known).max().orElseThrow();
    known[spelling]++;
    sawRepeat |= !isNew;
    return isNew;
  }

  /** Whether the endpoint repeats itself, in an answer too long to remember. */
  boolean mayMissRepeats() {
    return sawRepeat && counts.size() == MOST_SOLUTIONS;
  }

  boolean sawRepeat() {
    return sawRepeat;
  }
}
