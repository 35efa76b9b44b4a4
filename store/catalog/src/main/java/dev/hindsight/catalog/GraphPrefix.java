package dev.hindsight.catalog;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/**
 * The names of graphs that begin alike.
 *
 * @param start an IRI or a blank node, cut short
 */
public record GraphPrefix(Term start) {
  public static final int MAX_BYTES = 256;

  /** A prefix must spare the catalog at least so many names. */
  private static final int LEAST_NAMES = 256;

  /** At first a prefix must have one name in so many. Only if none does are rarer ones tried. */
  private static final int FIRST_SHARE = 24;

  private static final String BLANK = "_:";

  /** Reads what {@link #toString} gives. */
  public static GraphPrefix parse(String text) {
    return new GraphPrefix(
        text.startsWith(BLANK) ? Term.blank(text.substring(BLANK.length())) : Term.iri(text));
  }

  @Override
  public String toString() {
    return (start.kind() == TermKind.BLANK ? BLANK : "") + start.text();
  }

  public boolean covers(Term graph) {
    int length = start.bytes().length;
    return graph.bytes().length >= length
        && Arrays.equals(start.bytes(), 0, length, graph.bytes(), 0, length);
  }

  public boolean overlaps(GraphPrefix other) {
    return covers(other.start) || other.covers(start);
  }

  /**
   * The longest allowed prefixes that each cover many of some distinct names. A final number is
   * left out, since the next names will count on.
   */
  public static List<GraphPrefix> common(Collection<Term> names, Predicate<GraphPrefix> allowed) {
    return common(names, LEAST_NAMES, allowed);
  }

  /** The same for a sample of names, of which a prefix must cover at least so many. */
  public static List<GraphPrefix> common(
      Collection<Term> names, int leastNames, Predicate<GraphPrefix> allowed) {
    Term[] sorted = names.toArray(Term[]::new);
    Arrays.sort(sorted);
    List<GraphPrefix> found = new ArrayList<>();
    for (int least = sorted.length / FIRST_SHARE;
        found.isEmpty() && least >= leastNames;
        least /= 4) {
      cover(Arrays.asList(sorted), least, allowed, found);
    }
    return found.stream().distinct().toList();
  }

  /** Adds prefixes for a run of sorted names, and returns how many of the names they cover. */
  private static int cover(
      List<Term> names, int least, Predicate<GraphPrefix> allowed, List<GraphPrefix> found) {
    if (names.size() < least) {
      return 0;
    }
    byte[] first = names.getFirst().bytes();
    int shared = Math.min(MAX_BYTES, Arrays.mismatch(first, names.getLast().bytes()));
    int before = found.size();
    int covered = 0;
    for (int from = 0, to = 1; shared < MAX_BYTES && from < names.size(); to++) {
      if (to == names.size() || byteAt(names.get(to), shared) != byteAt(names.get(from), shared)) {
        covered += cover(names.subList(from, to), least, allowed, found);
        from = to;
      }
    }
    if (2 * covered > names.size()) {
      return covered;
    }
    // Bytes of a longer character are negative, and a prefix must not end among them.
    while (shared > 0 && first[shared - 1] < 0) {
      shared--;
    }
    int uncounted = shared;
    while (uncounted > 1 && Character.isDigit(first[uncounted - 1])) {
      uncounted--;
    }
    for (int length : new int[] {uncounted, shared}) {
      GraphPrefix prefix = new GraphPrefix(Term.wrap(Arrays.copyOf(first, length)));
      if (length > 0 && allowed.test(prefix)) {
        found.subList(before, found.size()).clear();
        found.add(prefix);
        return names.size();
      }
    }
    return covered;
  }

  private static int byteAt(Term name, int index) {
    return index < name.bytes().length ? name.bytes()[index] & 0xff : -1;
  }
}
