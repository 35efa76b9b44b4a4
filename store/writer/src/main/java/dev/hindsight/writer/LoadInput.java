package dev.hindsight.writer;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link BulkLoad}'s quads from one thread, which it blocks while the builders are behind:
 * never use it on an event loop. Once the load has failed or was aborted, its methods throw the
 * cause.
 */
public final class LoadInput implements AutoCloseable {
  private static final int BLOCK_BYTES = 128 << 10;
  private static final int MOST_HELD_BYTES = 2 << 20;

  private final LoadSegments segments;
  private final LoadGraphs graphs;
  private final LoadLimits limits;
  private final boolean deleting;
  private Layout routes;
  private SpilledQuads.@Nullable Block[] blocks;
  private final Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};

  /** By store, the predicates that the limits have heard of. */
  private final @Nullable TermTable[] predicates;

  private byte[] lastGraph = {};
  private int lastStore;
  private int heldBytes;
  private boolean closed;

  LoadInput(
      LoadSegments segments,
      Layout layout,
      LoadGraphs graphs,
      LoadLimits limits,
      boolean deleting) {
    this.segments = segments;
    this.graphs = graphs;
    this.limits = limits;
    this.deleting = deleting;
    routes = layout;
    blocks = new SpilledQuads.Block[layout.shards().size()];
    predicates = new TermTable[layout.stores().size()];
  }

  public void add(Quad quad) {
    add(
        terms[0].set(quad.subject()),
        terms[1].set(quad.predicate()),
        terms[2].set(quad.object()),
        terms[3].set(quad.graph()));
  }

  /** Copies a quad of encoded terms. */
  public void add(Slice subject, Slice predicate, Slice object, Slice graph) {
    if (!Arrays.equals(
        lastGraph, 0, lastGraph.length, graph.array(), graph.offset(), graph.end())) {
      enter(graph.toTerm());
    }
    if (lastStore == Homes.NONE) {
      segments.unplaced.quad(subject.hash(), predicate.hash(), object.hash(), graph.hash());
      return;
    }
    count(predicate);
    List<Shard> shards = routes.shardsOf(lastStore);
    int shard =
        (shards.size() == 1 ? shards.getFirst() : routes.shardFor(lastStore, subject.hash())).id();
    SpilledQuads.Block block = blocks[shard];
    if (block == null) {
      block = new SpilledQuads.Block();
      blocks[shard] = block;
    }
    heldBytes -= block.size();
    block.add(subject, predicate, object, graph);
    boolean full = block.size() >= BLOCK_BYTES;
    if (full) {
      segments.spill(routes.shard(shard), deleting, block);
    }
    heldBytes += block.size();
    if (heldBytes >= MOST_HELD_BYTES) {
      spillAll();
      reroute();
    } else if (full) {
      reroute();
    }
  }

  /** Goes on with the halves of shards that were split, so that later files need no cutting. */
  private void reroute() {
    Layout latest = segments.latestLayout();
    if (latest.shards().size() > blocks.length) {
      spillAll();
      routes = latest;
      blocks = new SpilledQuads.Block[latest.shards().size()];
    }
  }

  private void count(Slice predicate) {
    TermTable known = predicates[lastStore];
    if (known == null) {
      known = new TermTable();
      predicates[lastStore] = known;
    }
    int before = known.size();
    if (known.intern(predicate.array(), predicate.offset(), predicate.length()) > before) {
      limits.predicate(lastStore, predicate.toTerm(), deleting);
    }
  }

  private void enter(Term graph) {
    lastStore = graphs.enter(graph, deleting);
    lastGraph = graph.bytes();
    if (lastStore == Homes.NONE) {
      segments.noteHomeless(graph);
    }
  }

  private void spillAll() {
    for (int shard = 0; shard < blocks.length; shard++) {
      SpilledQuads.Block block = blocks[shard];
      blocks[shard] = null;
      if (block != null && block.size() > 0) {
        segments.spill(routes.shard(shard), deleting, block);
      }
    }
    heldBytes = 0;
  }

  /** Passes on what is still buffered. Every inlet must be closed before the commit. */
  @Override
  public void close() {
    if (!closed && segments.failure() == null) {
      spillAll();
      closed = true;
      segments.inletClosed();
    }
  }
}
