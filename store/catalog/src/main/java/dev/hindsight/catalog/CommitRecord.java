package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What everyone needs to know of one write. The data itself is kept by replicas.
 *
 * @param shards the shards that hold a batch of it, ascending; may be empty
 * @param graphs the graphs that it changes or assigns, with their homes. Any may be one of its
 *     {@link Digests}
 * @param wholeStores the mask of stores in which anything at all may have been deleted. Insertions
 *     need an {@link Effect}, unless the record is {@linkplain #isVague vague}
 * @param carried a small write's data, on its way to serving copies, and to replicas if it was not
 *     staged; empty if it does not travel. {@link #encode} leaves it out
 */
public record CommitRecord(
    WriteId id,
    int[] shards,
    List<GraphHome> graphs,
    List<StoreOperation> operations,
    List<Effect> effects,
    long wholeStores,
    byte[] carried)
    implements Change {
  /** No IRI is empty. An effect on this predicate marks a record as {@linkplain #isVague vague}. */
  static final Term UNLISTED = Term.iri("");

  private static final byte[] NOTHING = {};

  public CommitRecord(
      WriteId id, int[] shards, List<GraphHome> graphs, List<Effect> effects, long wholeStores) {
    this(id, shards, graphs, List.of(), effects, wholeStores, NOTHING);
  }

  public CommitRecord carrying(byte[] data) {
    return new CommitRecord(id, shards, graphs, operations, effects, wholeStores, data);
  }

  /** Without the operations that list names, which are large and change no data. */
  public CommitRecord withoutNameLists() {
    List<StoreOperation> rest = operations.stream().filter(each -> each.nameBytes() == 0).toList();
    return new CommitRecord(id, shards, graphs, rest, effects, wholeStores, carried);
  }

  /** About how much of the heap its graphs and predicates take. */
  public long nameBytesHeld() {
    long bytes = 0;
    for (GraphHome home : graphs) {
      bytes += 50 + Catalog.bytes(home.graph);
    }
    for (Effect effect : effects) {
      bytes += 150 + Catalog.bytes(effect.predicate);
    }
    for (StoreOperation operation : operations) {
      bytes += 2 * operation.nameBytes();
    }
    return bytes;
  }

  public record GraphHome(Term graph, int store) {}

  /** One quad, by the {@code Term.hash} of its subject and object. */
  public record Key(long subject, long object, boolean insert) {}

  /**
   * What the write does to one predicate in one store.
   *
   * @param predicate or one of its {@link Digests}
   * @param subjects the namespaces that it inserts; empty if it only deletes
   * @param tripleChange an estimate, apart from {@code loaded}
   * @param loaded the counts of what it adds, if it is a bulk load or adds much to the predicate
   * @param keys every quad that it inserts or deletes, or null if it may touch any
   */
  public record Effect(
      int store,
      Term predicate,
      Namespaces subjects,
      Namespaces objects,
      long tripleChange,
      @Nullable Counts loaded,
      @Nullable List<Key> keys) {
    /** Whether it only marks its record as {@linkplain #isVague vague}. */
    public boolean isUnlisted() {
      return predicate.equals(UNLISTED);
    }

    /** This effect with a digest of its predicate. */
    public Effect under(Term name) {
      return new Effect(store, name, subjects, objects, tripleChange, loaded, keys);
    }

    /** Those of some predicates that it may be of. */
    public List<Term> among(Set<Term> predicates) {
      if (!Digests.isDigest(predicate)) {
        return predicates.contains(predicate) ? List.of(predicate) : List.of();
      }
      long hash = Digests.hashOf(predicate);
      return predicates.stream().filter(each -> Digests.hashOf(each) == hash).toList();
    }

    /** All quads of its predicate. */
    public Region region() {
      return new Region(Digests.hashOf(predicate), Region.ANY, Region.ANY, Region.ANY);
    }

    boolean isIn(long stores) {
      return (stores >>> store & 1) != 0;
    }

    /** Whether it may insert, and not only delete. */
    public boolean inserts() {
      return !subjects.isEmpty();
    }

    /**
     * Whether any region that it touches passes a test, within all of its predicate or a wider one.
     */
    public boolean touchesAny(Region whole, Predicate<Region> test) {
      if (keys == null) {
        return test.test(whole.unlisted());
      }
      for (Key key : keys) {
        if (test.test(whole.between(key.subject, Region.ANY))
            || test.test(whole.between(Region.ANY, key.object))
            || test.test(whole.between(key.subject, key.object))) {
          return true;
        }
      }
      return test.test(whole);
    }

    private void encode(Encoder out) {
      subjects.encode(out.number(store).term(predicate));
      objects.encode(out);
      out.signed(tripleChange).bool(loaded != null);
      if (loaded != null) {
        loaded.encode(out);
      }
      out.bool(keys != null);
      if (keys != null) {
        out.list(keys, (_, key) -> out.fixed(key.subject).fixed(key.object).bool(key.insert));
      }
    }

    private static Effect decode(Decoder in) {
      return new Effect(
          in.below(Store.MAX_STORES),
          in.term(),
          Namespaces.decode(in),
          Namespaces.decode(in),
          in.signed(),
          in.bool() ? Counts.decode(in) : null,
          in.bool() ? in.list(_ -> new Key(in.fixed(), in.fixed(), in.bool())) : null);
    }
  }

  /**
   * Whether the write has too many graphs or predicates to list. Besides those that are listed, it
   * may then insert and delete under any that the catalog already gives its {@code wholeStores}.
   */
  public boolean isVague() {
    return wholeStores != 0 && effects.stream().anyMatch(Effect::isUnlisted);
  }

  /** Whether it may change the data of any store in a mask. */
  public boolean changesAny(long stores) {
    return (wholeStores & stores) != 0 || effects.stream().anyMatch(effect -> effect.isIn(stores));
  }

  /** Whether it says whose homes it relied on, as none of release 0.2.0 does. */
  public boolean reliesOnHomes() {
    return operations.stream().anyMatch(StoreOperation.RelyOnHomes.class::isInstance);
  }

  /**
   * The mask of the stores that it makes or takes to be the home of a graph other than their own.
   */
  public long homeStores() {
    long stores = 0;
    for (GraphHome home : graphs) {
      stores |= GraphHomes.isOwn(home.graph) ? 0 : 1L << home.store;
    }
    for (StoreOperation operation : operations) {
      stores |= operation instanceof GraphHomes.Claim ? 1L << operation.store() : 0;
    }
    return stores;
  }

  /** Null unless it is the write of a standby's follower. */
  public Standby.@Nullable Step step() {
    for (StoreOperation operation : operations) {
      if (operation instanceof Standby.Step step) {
        return step;
      }
    }
    return null;
  }

  /** Whether it clears every graph of a store. */
  public boolean empties(int store) {
    return operations.contains(new StoreOperation.Empty(store));
  }

  public static CommitRecordBuilder builder() {
    return new CommitRecordBuilder();
  }

  /** Graphs and operations share one list, in which an operation follows a name of length 0. */
  public void encode(Encoder out) {
    id.encode(out);
    out.ints(shards).number((long) graphs.size() + operations.size());
    graphs.forEach(home -> out.term(home.graph).number(home.store));
    operations.forEach(operation -> StoreOperation.encode(out.bytes(NOTHING), operation));
    out.list(effects, (_, effect) -> effect.encode(out)).number(wholeStores);
  }

  public static CommitRecord decode(Decoder in) {
    WriteId id = WriteId.decode(in);
    int[] shards = in.ints();
    List<GraphHome> graphs = new ArrayList<>();
    List<StoreOperation> operations = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      if (in.skipsZero()) {
        operations.add(StoreOperation.decode(in));
      } else {
        graphs.add(new GraphHome(in.term(), in.below(Store.MAX_STORES)));
      }
    }
    return new CommitRecord(
        id, shards, graphs, operations, in.list(Effect::decode), in.number(), NOTHING);
  }
}
