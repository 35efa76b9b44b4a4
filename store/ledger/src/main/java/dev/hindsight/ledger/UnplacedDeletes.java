package dev.hindsight.ledger;

import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * What a write asked to remove without knowing a store for it: triples that name no graph, and the
 * quads of graphs that have no home. Replicas hear only of what was found. The repair of an earlier
 * delete needs the rest, so the ledger keeps a digest of each.
 *
 * <p>Replicas cannot tell either that a write has emptied a store and put its own graph back, so as
 * to clear the others. Such a write notes that here, and which quads it did mean to add there.
 *
 * @param stores the mask of those from which it would have removed them
 * @param digests sorted
 */
public record UnplacedDeletes(long stores, long[] digests) {
  /** The first level whose commits carry them. */
  public static final int LEVEL = 2;

  public static final UnplacedDeletes NONE = new UnplacedDeletes(0, new long[0]);

  /** Stands for more than one commit may carry. */
  private static final long TOO_MANY = 0;

  private static final long NAMED_GRAPHS = 1;

  /** It is mixed into the digests about a graph that is put back, so that they cover no quad. */
  private static final long PUT_BACK = 2;

  private static final int MOST = 250_000;
  private static final int ENTRY_BYTES = 96;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /**
   * Those of some writes to one store.
   *
   * @param lastUnknown the last of the writes that may have had more, or 0
   */
  public record Recalled(List<UnplacedDeletes> known, long lastUnknown) {
    /**
     * For a reader who may not read the stores in a mask. A match with a digest confirms a guess,
     * so the writes that could reach such a store count as not known.
     *
     * @param through the last version that was asked for
     */
    public Recalled hiding(long hidden, long through) {
      List<UnplacedDeletes> shown =
          known.stream()
              .map(each -> (each.stores & hidden) == 0 ? each : each.namingNothing())
              .toList();
      return new Recalled(shown, digestsIn(shown) == digestsIn(known) ? lastUnknown : through);
    }

    private static long digestsIn(List<UnplacedDeletes> all) {
      return all.stream().mapToLong(each -> each.digests.length).sum();
    }

    public byte[] toBytes() {
      return new Encoder()
          .list(known, (out, each) -> each.encode(out))
          .number(lastUnknown)
          .toBytes();
    }

    public static Recalled decode(Decoder in) {
      return new Recalled(in.list(UnplacedDeletes::decode), in.number());
    }
  }

  /** Collects those of one write, from the hashes of their terms. For any thread. */
  public static final class Builder {
    private long[] digests = NONE.digests;
    private int size;

    public void triple(long subject, long predicate, long object) {
      add(digest(subject, predicate, object));
    }

    public void quad(long subject, long predicate, long object, long graph) {
      add(digest(subject, predicate, object, graph));
    }

    public void graph(Term graph) {
      add(graph.hash());
    }

    /** Every graph but the stores' own, which always have a home. */
    public void namedGraphs() {
      add(NAMED_GRAPHS);
    }

    /** A graph whose quads it deletes and adds again, though it was not asked to touch them. */
    public void putBack(Term graph) {
      add(digest(PUT_BACK, graph.hash()));
    }

    /** A quad of such a graph that it was asked to add. */
    public void meant(Quad quad) {
      add(digest(PUT_BACK, quad.subject().hash(), quad.predicate().hash(), quad.object().hash()));
    }

    public void addAll(UnplacedDeletes more) {
      for (long digest : more.digests) {
        add(digest);
      }
    }

    private synchronized void add(long digest) {
      if (size <= MOST) {
        digests = size < digests.length ? digests : Arrays.copyOf(digests, 2 * size + 1);
        digests[size++] = digest;
      }
    }

    /** They are of no store until the writer {@linkplain #in places} them. */
    public synchronized UnplacedDeletes build() {
      if (size == 0) {
        return NONE;
      }
      long[] sorted = size > MOST ? new long[] {TOO_MANY} : Arrays.copyOf(digests, size);
      Arrays.sort(sorted);
      return new UnplacedDeletes(0, sorted);
    }
  }

  private static long digest(long... hashes) {
    long digest = 0;
    for (long hash : hashes) {
      digest = digest * MULTIPLIER + hash;
    }
    return digest;
  }

  public UnplacedDeletes in(long mask) {
    return new UnplacedDeletes(mask, digests);
  }

  /** Only the marks, which tell of no triple or graph. */
  private UnplacedDeletes namingNothing() {
    return new UnplacedDeletes(
        stores, LongStream.of(TOO_MANY, NAMED_GRAPHS).filter(this::has).toArray());
  }

  public static UnplacedDeletes union(List<UnplacedDeletes> parts) {
    return new UnplacedDeletes(
        0, parts.stream().flatMapToLong(part -> LongStream.of(part.digests)).sorted().toArray());
  }

  /** About how much memory they take as an entry of a map. */
  public long bytes() {
    return ENTRY_BYTES + (long) Long.BYTES * digests.length;
  }

  public boolean isEmpty() {
    return digests.length == 0;
  }

  public boolean isComplete() {
    return !has(TOO_MANY);
  }

  /** Whether they would have removed a quad, given as subject, predicate, object and graph. */
  public boolean cover(Slice[] quad) {
    long triple = digest(quad[0].hash(), quad[1].hash(), quad[2].hash());
    long graph = quad[3].hash();
    return has(triple)
        || has(graph)
        || has(digest(triple, graph))
        || (has(NAMED_GRAPHS) && !GraphHomes.isOwn(quad[3].toTerm()));
  }

  /** Whether a quad that their write adds was only {@linkplain Builder#putBack put back}. */
  public boolean isPutBack(Slice[] quad) {
    return has(digest(PUT_BACK, quad[3].hash()))
        && !has(digest(PUT_BACK, quad[0].hash(), quad[1].hash(), quad[2].hash()));
  }

  private boolean has(long digest) {
    return Arrays.binarySearch(digests, digest) >= 0;
  }

  public void encode(Encoder out) {
    out.fixed(stores).number(digests.length);
    LongStream.of(digests).forEach(out::fixed);
  }

  public static UnplacedDeletes decode(Decoder in) {
    return new UnplacedDeletes(
        in.fixed(), LongStream.range(0, in.count()).map(_ -> in.fixed()).toArray());
  }
}
