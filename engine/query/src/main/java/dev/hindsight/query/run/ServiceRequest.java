package dev.hindsight.query.run;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.sparql.KeyForm;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keys that a SERVICE can send together.
 *
 * @param rowsOfKeys for each key, the rows of the input that have it
 */
record ServiceRequest(ServiceKeys keys, List<int[]> rowsOfKeys) {
  /** A key's list and its array of rows; and a term, besides its text. */
  private static final int KEY_BYTES = 128;

  private static final int TERM_BYTES = 48;

  /** While keys are gathered, each also has an entry in a map, and a builder for its rows. */
  private static final int GATHERED_KEY_BYTES = 384;

  /** One for the rows that bind the same variables. */
  static List<ServiceRequest> of(
      QueryRun run, Batch input, List<String> names, int[] slots, Set<String> computed) {
    // Gathering gives way to other runs, so many may be in the middle of it at once.
    try (MemoryAccount.Holding held = run.account().open()) {
      return gather(run, input, names, slots, computed, held);
    }
  }

  private static List<ServiceRequest> gather(
      QueryRun run,
      Batch input,
      List<String> names,
      int[] slots,
      Set<String> computed,
      MemoryAccount.Holding held) {
    long bytes = 0;
    Map<List<String>, Map<List<Term>, IntStream.Builder>> rows = new LinkedHashMap<>();
    for (int row = 0; row < input.size(); row++) {
      List<String> variables = new ArrayList<>();
      List<Term> key = new ArrayList<>();
      for (int column = 0; column < slots.length; column++) {
        int id = input.value(slots[column], row);
        Term term = id == Terms.UNBOUND ? null : run.terms().term(id);
        if (term != null
            && (term.kind() == TermKind.BLANK
                || canBeWritten(term, computed.contains(names.get(column))))) {
          variables.add(names.get(column));
          key.add(term.kind() == TermKind.BLANK ? ServiceKeys.STRANGER : term);
          bytes += TERM_BYTES + term.bytes().length;
        }
      }
      rows.computeIfAbsent(variables, _ -> new LinkedHashMap<>())
          .computeIfAbsent(key, _ -> IntStream.builder())
          .add(row);
      bytes += GATHERED_KEY_BYTES;
      held.resize(bytes);
      run.checkpoint();
    }
    List<ServiceRequest> requests = new ArrayList<>();
    rows.forEach(
        (variables, byKey) ->
            requests.add(
                new ServiceRequest(
                    new ServiceKeys(variables, List.copyOf(byKey.keySet())),
                    byKey.values().stream().map(each -> each.build().toArray()).toList())));
    return requests;
  }

  /** Any other term is left to the join here. */
  private static boolean canBeWritten(Term term, boolean computed) {
    return TermRules.problem(new Slice().set(term)) == null
        && KeyForm.of(term) != KeyForm.NOTHING
        && (!computed || ServiceKeys.isAscii(term))
        // SPARQL undoes these escapes before it reads a string.
        && !term.text().contains("\\u")
        && !term.text().contains("\\U");
  }

  int size() {
    return rowsOfKeys.size();
  }

  long bytes() {
    return (long) KEY_BYTES * size()
        + keys.rows().stream()
            .flatMap(List::stream)
            .mapToLong(term -> TERM_BYTES + term.bytes().length)
            .sum();
  }

  ServiceRequest part(int from, int to) {
    return new ServiceRequest(
        new ServiceKeys(keys.variables(), keys.rows().subList(from, to)),
        rowsOfKeys.subList(from, to));
  }

  int[] rows() {
    return rowsOfKeys.stream().flatMapToInt(IntStream::of).toArray();
  }
}
