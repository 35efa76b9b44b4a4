package dev.hindsight.rdf;

import static dev.hindsight.rdf.BlankComponents.root;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds, in memory, the stored components of blank nodes that are isomorphic to wanted ones, and so
 * only got new labels. It takes one partition of each side's {@link BlankComponents}.
 */
final class BlankMatching {
  private static final int TERMS = 4;
  private static final int QUAD_OVERHEAD_BYTES = 300;

  /** Stored components that have one form, and no match yet. */
  private record Alike(ComponentForm.Form form, List<List<int[]>> components) {}

  private final TermTable terms = new TermTable();
  private final BitSet blank = new BitSet();
  private final List<int[]> stored = new ArrayList<>();
  private final List<int[]> wanted = new ArrayList<>();

  /** The most memory that it takes for so many quads, whose terms have so many bytes. */
  static long bytesFor(long quads, long termBytes) {
    return QUAD_OVERHEAD_BYTES * quads + termBytes;
  }

  QuadSink stored() {
    return (subject, predicate, object, graph) ->
        stored.add(idsOf(subject, predicate, object, requireNonNull(graph)));
  }

  QuadSink wanted() {
    return (subject, predicate, object, graph) ->
        wanted.add(idsOf(subject, predicate, object, requireNonNull(graph)));
  }

  private int[] idsOf(Slice... quad) {
    int[] ids = new int[TERMS];
    for (int place = 0; place < TERMS; place++) {
      ids[place] = terms.intern(quad[place].array(), quad[place].offset(), quad[place].length());
      blank.set(ids[place], quad[place].kind() == TermKind.BLANK);
    }
    return ids;
  }

  /**
   * Passes on the quads that have no match, and says how many of either side have one.
   *
   * @param kept is given the stored ones that have one
   */
  long drain(QuadDifference.Sinks sinks, QuadSink kept, Runnable check) {
    Map<IntBuffer, Alike> byForm = new HashMap<>();
    for (List<int[]> component : componentsOf(stored)) {
      ComponentForm.Form form = new ComponentForm(component, blank).first();
      byForm
          .computeIfAbsent(form.quads(), _ -> new Alike(form, new ArrayList<>(1)))
          .components
          .add(component);
    }
    Map<Long, List<Alike>> byInvariant =
        byForm.values().stream().collect(Collectors.groupingBy(each -> each.form.invariant()));
    long matched = 0;
    for (List<int[]> component : componentsOf(wanted)) {
      ComponentForm forms = new ComponentForm(component, blank);
      ComponentForm.Form first = forms.first();
      Alike equal = byForm.get(first.quads());
      if (equal == null || equal.components.isEmpty()) {
        equal =
            byInvariant.getOrDefault(first.invariant(), List.of()).stream()
                .filter(each -> !each.components.isEmpty() && forms.canTake(each.form, check))
                .findFirst()
                .orElse(null);
      }
      if (equal == null) {
        pass(component, sinks.added());
      } else {
        pass(equal.components.removeLast(), kept);
        matched += component.size();
      }
    }
    byForm.values().forEach(left -> left.components.forEach(each -> pass(each, sinks.deleted())));
    return matched;
  }

  private void pass(List<int[]> quads, QuadSink sink) {
    Slice[] read = {new Slice(), new Slice(), new Slice(), new Slice()};
    for (int[] quad : quads) {
      for (int place = 0; place < TERMS; place++) {
        terms.read(quad[place], read[place]);
      }
      sink.accept(read[0], read[1], read[2], read[3]);
    }
  }

  private IntStream nodesOf(int[] quad) {
    return Arrays.stream(quad).filter(blank::get);
  }

  private Collection<List<int[]>> componentsOf(List<int[]> quads) {
    int[] parents = IntStream.rangeClosed(0, terms.size()).toArray();
    Function<int[], Integer> rootOf =
        quad -> root(parents, nodesOf(quad).findFirst().orElseThrow());
    for (int[] quad : quads) {
      int first = rootOf.apply(quad);
      nodesOf(quad).forEach(node -> parents[root(parents, node)] = first);
    }
    return quads.stream().collect(Collectors.groupingBy(rootOf)).values();
  }
}
