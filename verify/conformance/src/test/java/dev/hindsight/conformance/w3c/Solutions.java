package dev.hindsight.conformance.w3c;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.Nodes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.jena.graph.Node;
import org.apache.jena.query.ResultSet;

/** A table of solutions, compared up to the labels of blank nodes. */
record Solutions(Set<String> variables, List<Map<String, Term>> rows) {
  /**
   * Reads a result.
   *
   * @param byValue whether a number stands for its datatype and value. The suites spell computed
   *     numbers in several ways, and the specification fixes none.
   */
  static Solutions of(ResultSet results, boolean byValue) {
    List<Map<String, Term>> rows = new ArrayList<>();
    while (results.hasNext()) {
      Map<String, Term> row = new TreeMap<>();
      results
          .nextBinding()
          .forEach((variable, node) -> row.put(variable.getVarName(), term(node, byValue)));
      rows.add(row);
    }
    return new Solutions(new TreeSet<>(results.getResultVars()), rows);
  }

  private static Term term(Node node, boolean byValue) {
    Term term = Nodes.term(node);
    boolean number =
        Set.of(TermKind.DECIMAL, TermKind.FLOAT, TermKind.DOUBLE).contains(term.kind());
    return (byValue && number && term.text().matches("[-+]?[0-9.]+([eE][-+]?[0-9]+)?"))
        ? Term.of(term.kind(), new BigDecimal(term.text()).stripTrailingZeros().toString())
        : term;
  }

  Solutions distinct() {
    return new Solutions(variables, rows.stream().distinct().toList());
  }

  boolean matches(Solutions other, boolean ordered) {
    return variables.equals(other.variables)
        && rows.size() == other.rows.size()
        && pair(0, other.rows, ordered, Map.of());
  }

  private boolean pair(
      int index, List<Map<String, Term>> left, boolean ordered, Map<Term, Term> blanks) {
    if (left.isEmpty()) {
      return true;
    }
    for (Map<String, Term> candidate : new LinkedHashSet<>(ordered ? left.subList(0, 1) : left)) {
      Map<Term, Term> extended = new HashMap<>(blanks);
      List<Map<String, Term>> rest = new ArrayList<>(left);
      rest.remove(candidate);
      if (same(rows.get(index), candidate, extended) && pair(index + 1, rest, ordered, extended)) {
        return true;
      }
    }
    return false;
  }

  private static boolean same(
      Map<String, Term> row, Map<String, Term> other, Map<Term, Term> blanks) {
    if (!row.keySet().equals(other.keySet())) {
      return false;
    }
    for (Map.Entry<String, Term> cell : row.entrySet()) {
      Term mine = cell.getValue();
      Term theirs = other.get(cell.getKey());
      boolean bothBlank = mine.kind() == TermKind.BLANK && theirs.kind() == TermKind.BLANK;
      if (bothBlank && !blanks.containsValue(theirs)) {
        blanks.putIfAbsent(mine, theirs);
      }
      if (!theirs.equals(bothBlank ? blanks.get(mine) : mine)) {
        return false;
      }
    }
    return true;
  }
}
