package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Quads with blank nodes, on disk. The quads that blank nodes join form a <em>component</em>, and
 * it sorts them into partitions so that isomorphic components have the same one. That takes memory
 * for each node, and none for a quad.
 */
final class BlankComponents implements QuadSink, AutoCloseable {
  /** A node's hash in a table, its parent and its sum, with room for those arrays to grow. */
  private static final int NODE_BYTES = 96;

  private final Path scratch;
  private QuadPartitions quads;

  BlankComponents(Path scratch) {
    this.scratch = scratch;
    quads = new QuadPartitions(scratch);
  }

  static boolean concerns(Slice subject, Slice object, @Nullable Slice graph) {
    return subject.kind() == TermKind.BLANK
        || object.kind() == TermKind.BLANK
        || (graph != null && graph.kind() == TermKind.BLANK);
  }

  /** Takes each quad once, from any thread. */
  @Override
  public synchronized void accept(
      Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
    quads.accept(subject, predicate, object, graph);
  }

  QuadPartitions partitions() {
    return quads;
  }

  /** Sorts the quads by their components, unless that takes more memory than so much. */
  boolean group(long mostBytes, Runnable check) {
    try (MemoryAccount.Holding memory = MemoryAccount.PROCESS.open()) {
      Forest forest = new Forest();
      QuadSink joining =
          (subject, predicate, object, graph) -> {
            long bytes = (long) NODE_BYTES * forest.nodes.size();
            if (bytes <= mostBytes) {
              memory.resizePatiently(bytes);
              forest.add(subject, predicate, object, requireNonNull(graph));
            }
          };
      readAll(quads, joining, check);
      if ((long) NODE_BYTES * forest.nodes.size() > mostBytes) {
        return false;
      }
      QuadPartitions given = quads;
      quads = new QuadPartitions(scratch);
      try (given) {
        readAll(
            given,
            (subject, predicate, object, graph) ->
                quads.add(
                    forest.sumOf(subject, object, requireNonNull(graph)),
                    subject,
                    predicate,
                    object,
                    graph),
            check);
      }
      return true;
    }
  }

  private static void readAll(QuadPartitions from, QuadSink sink, Runnable check) {
    for (int index = 0; index < QuadPartitions.COUNT; index++) {
      check.run();
      from.pass(index, sink);
    }
  }

  /** Disjoint sets of nodes. Each has the sum of its quads' hashes, which leave out the labels. */
  private static final class Forest {
    /** Of the labels' hashes. Two that are equal can only keep components from being matched. */
    final TermTable nodes = new TermTable();

    private final Encoder key = new Encoder(Long.BYTES);
    private int[] parents = new int[64];
    private long[] sums = new long[64];

    void add(Slice... quad) {
      HashStream64 hash = Hashing.komihash5_0().hashStream();
      int first = 0;
      for (Slice term : quad) {
        int root = term.kind() == TermKind.BLANK ? rootOf(term) : 0;
        hash.putLong(root == 0 ? term.hash() : 0);
        if (first == 0) {
          first = root;
        } else if (root != 0 && root != first) {
          parents[root] = first;
          sums[first] += sums[root];
        }
      }
      sums[first] += hash.getAsLong();
    }

    long sumOf(Slice subject, Slice object, Slice graph) {
      Slice node =
          subject.kind() == TermKind.BLANK
              ? subject
              : object.kind() == TermKind.BLANK ? object : graph;
      return sums[rootOf(node)];
    }

    private int rootOf(Slice node) {
      key.clear();
      int at = nodes.intern(key.fixed(node.hash()).array(), 0, Long.BYTES);
      if (at == parents.length) {
        parents = Arrays.copyOf(parents, 2 * at);
        sums = Arrays.copyOf(sums, 2 * at);
      }
      if (parents[at] == 0) {
        parents[at] = at;
      }
      return root(parents, at);
    }
  }

  /** The root of a node in a forest, whose paths it shortens. */
  static int root(int[] parents, int node) {
    int at = node;
    while (parents[at] != at) {
      parents[at] = parents[parents[at]];
      at = parents[at];
    }
    return at;
  }

  @Override
  public void close() {
    quads.close();
  }
}
