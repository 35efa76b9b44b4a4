package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Leaves out of a difference the blank nodes that only got new labels. The quads that blank nodes
 * join form a <em>component</em>. If a deleted component is isomorphic to an added one, the stored
 * one stays, and neither is passed on.
 *
 * <p>Each component is written in an order that colour refinement chooses, with its nodes numbered
 * as they appear. Equal forms prove an isomorphism. A highly symmetrical component may get two
 * forms, and is then just deleted and added.
 */
final class BlankMatching {
  private static final int TERMS = 4;
  private static final int MOST_ROUNDS = 16;
  private static final int QUAD_OVERHEAD_BYTES = 200;

  private final TermTable terms = new TermTable();
  private final BitSet blank = new BitSet();
  private final List<int[]> deleted = new ArrayList<>();
  private final List<int[]> added = new ArrayList<>();

  static boolean concerns(Slice subject, Slice object, @Nullable Slice graph) {
    return subject.kind() == TermKind.BLANK
        || object.kind() == TermKind.BLANK
        || (graph != null && graph.kind() == TermKind.BLANK);
  }

  /** The most memory that it takes for so many quads, whose terms have so many bytes. */
  static long bytesFor(long quads, long termBytes) {
    return QUAD_OVERHEAD_BYTES * quads + termBytes;
  }

  /** Sinks that hold back the quads with blank nodes. Those of several threads may be in use. */
  QuadDifference.Sinks before(QuadDifference.Sinks next) {
    return new QuadDifference.Sinks(holding(deleted, next.deleted()), holding(added, next.added()));
  }

  private QuadSink holding(List<int[]> side, QuadSink next) {
    return (subject, predicate, object, graph) -> {
      if (concerns(subject, object, graph)) {
        hold(side, subject, predicate, object, requireNonNull(graph));
      } else {
        next.accept(subject, predicate, object, graph);
      }
    };
  }

  private synchronized void hold(List<int[]> side, Slice... quad) {
    int[] ids = new int[TERMS];
    for (int place = 0; place < TERMS; place++) {
      ids[place] = terms.intern(quad[place].array(), quad[place].offset(), quad[place].length());
      blank.set(ids[place], quad[place].kind() == TermKind.BLANK);
    }
    side.add(ids);
  }

  /** Passes on the quads that have no match, and says how many of either side have one. */
  long drainUnmatched(QuadDifference.Sinks sinks) {
    Map<IntBuffer, List<List<int[]>>> stored = new HashMap<>();
    for (List<int[]> component : componentsOf(deleted)) {
      stored.computeIfAbsent(formOf(component), _ -> new ArrayList<>(1)).add(component);
    }
    long matched = 0;
    for (List<int[]> component : componentsOf(added)) {
      List<List<int[]>> equal = stored.get(formOf(component));
      if (equal == null || equal.isEmpty()) {
        pass(component, sinks.added());
      } else {
        matched += equal.removeLast().size();
      }
    }
    stored.values().stream().flatMap(List::stream).forEach(left -> pass(left, sinks.deleted()));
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

  private static int root(int[] parents, int node) {
    int at = node;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }

  /** A blank node of a component. */
  private static final class Node {
    final List<int[]> quads = new ArrayList<>(2);
    long colour;
    long nextColour;

    /** Negative once the walk has reached it, so that no term has the same. */
    int number;
  }

  /** Lists the quads breadth first, from a node of the rarest colour. */
  private IntBuffer formOf(List<int[]> component) {
    Map<Integer, Node> nodes = new HashMap<>();
    for (int[] quad : component) {
      nodesOf(quad).forEach(id -> nodes.computeIfAbsent(id, _ -> new Node()).quads.add(quad));
    }
    Map<Long, Long> sizes = refine(nodes);
    Node first =
        Collections.min(
            nodes.values(),
            Comparator.<Node>comparingLong(node -> requireNonNull(sizes.get(node.colour)))
                .thenComparingLong(node -> node.colour));
    first.number = -1;
    List<Node> reached = new ArrayList<>(List.of(first));
    Set<int[]> listed = Collections.newSetFromMap(new IdentityHashMap<>(2));
    IntBuffer form = IntBuffer.allocate(TERMS * component.size());
    for (int at = 0; at < reached.size(); at++) {
      Node from = reached.get(at);
      from.quads.sort(Comparator.comparingLong(quad -> colourOf(quad, from, nodes)));
      for (int[] quad : from.quads) {
        for (int id : listed.add(quad) ? quad : new int[0]) {
          Node node = nodes.get(id);
          if (node != null && node.number == 0) {
            reached.add(node);
            node.number = -reached.size();
          }
          form.put(node == null ? id : node.number);
        }
      }
    }
    return form.flip();
  }

  /** Colours the nodes by ever more of their surroundings, and says how many have each colour. */
  private Map<Long, Long> refine(Map<Integer, Node> nodes) {
    Map<Long, Long> sizes = Map.of(0L, (long) nodes.size());
    for (int round = 0, before = 0;
        round < MOST_ROUNDS && before < sizes.size() && sizes.size() < nodes.size();
        round++) {
      before = sizes.size();
      for (Node node : nodes.values()) {
        node.nextColour = node.quads.stream().mapToLong(quad -> colourOf(quad, node, nodes)).sum();
      }
      nodes.values().forEach(node -> node.colour = node.nextColour);
      sizes =
          nodes.values().stream()
              .collect(Collectors.groupingBy(node -> node.colour, Collectors.counting()));
    }
    return sizes;
  }

  /** A hash of a quad as one of its nodes sees it. */
  private long colourOf(int[] quad, Node viewer, Map<Integer, Node> nodes) {
    HashStream64 hash = Hashing.komihash5_0().hashStream();
    for (int id : quad) {
      Node node = nodes.get(id);
      hash.putLong(node == null ? terms.hash(id) : node.colour).putBoolean(viewer.equals(node));
    }
    return hash.getAsLong();
  }
}
