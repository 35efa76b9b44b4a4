package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What everyone needs to know of one write. The data itself is kept by replicas.
 *
 * @param shards the shards that hold a batch of it, ascending; may be empty
 * @param graphs the graphs that it changes or assigns, with their homes
 * @param wholeStores the mask of stores in which anything at all may have been deleted. Insertions
 *     need an {@link Effect}, unless the record is {@linkplain #isVague vague}
 * @param carried a small write's data, on its way to serving copies, and to replicas if it was not
 *     staged; empty if it does not travel. {@link #encode} leaves it out
 */
public record CommitRecord(
    WriteId id,
    int[] shards,
    List<GraphHome> graphs,
    List<Effect> effects,
    long wholeStores,
    byte[] carried)
    implements Change {
  /** No IRI is empty. An effect on this predicate marks a record as {@linkplain #isVague vague}. */
  static final Term UNLISTED = Term.iri("");

  private static final byte[] NOTHING = {};

  public CommitRecord(
      WriteId id, int[] shards, List<GraphHome> graphs, List<Effect> effects, long wholeStores) {
    this(id, shards, graphs, effects, wholeStores, NOTHING);
  }

  public CommitRecord carrying(byte[] data) {
    return new CommitRecord(id, shards, graphs, effects, wholeStores, data);
  }

  /** A graph's home. No graph's name is a literal, so literals say other things of the store. */
  public record GraphHome(Term graph, int store) {
    /** All its graphs are cleared, and it gives up the prefixes that the record does not claim. */
    static final Term EMPTIED = Term.TRUE;

    /** The record has all that its replicas hold, which overrules what the catalog had. */
    static final Term SURVEYED = Term.FALSE;

    /** Its graphs were taken to be those that it had when the write began. */
    static final Term RELIED_ON = Term.of(TermKind.INTEGER, "0");

    /** It was taken to be dropped, so its graphs need no clearing. */
    static final Term DROPPED = Term.of(TermKind.INTEGER, "1");

    /** Each of its quads is now in a graph whose home it is. */
    static final Term TIDY = Term.of(TermKind.INTEGER, "2");

    static GraphHome of(GraphHomes.Claim claim) {
      return new GraphHome(Term.string(claim.prefix().toString()), claim.store());
    }

    public boolean isName() {
      return graph.kind() == TermKind.IRI || graph.kind() == TermKind.BLANK;
    }

    public boolean isClaim() {
      return graph.kind() == TermKind.STRING;
    }

    GraphHomes.Claim claim() {
      return new GraphHomes.Claim(GraphPrefix.parse(graph.text()), store);
    }
  }

  /** One quad, by the {@code Term.hash} of its subject and object. */
  public record Key(long subject, long object, boolean insert) {}

  /**
   * What the write does to one predicate in one store.
   *
   * @param subjects the namespaces that it inserts; empty if it only deletes
   * @param tripleChange an estimate, apart from {@code loaded}
   * @param loaded the counts of what a bulk load adds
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
    /** Whether it may insert, and not only delete. */
    public boolean inserts() {
      return !subjects.isEmpty();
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
    return wholeStores != 0
        && effects.stream().anyMatch(effect -> effect.predicate.equals(UNLISTED));
  }

  /** Whether it says whose homes it relied on, as none of release 0.2.0 does. */
  public boolean reliesOnHomes() {
    return graphs.stream().anyMatch(home -> home.graph.equals(GraphHome.RELIED_ON));
  }

  /**
   * The mask of the stores that it makes or takes to be the home of a graph other than their own.
   */
  public long homeStores() {
    long stores = 0;
    for (GraphHome home : graphs) {
      stores |=
          home.isClaim() || (home.isName() && !GraphHomes.isOwn(home.graph)) ? 1L << home.store : 0;
    }
    return stores;
  }

  /** Whether it clears every graph of a store. */
  public boolean empties(int store) {
    return graphs.contains(new GraphHome(GraphHome.EMPTIED, store));
  }

  public static CommitRecordBuilder builder() {
    return new CommitRecordBuilder();
  }

  public void encode(Encoder out) {
    id.encode(out);
    out.ints(shards).list(graphs, (_, home) -> out.term(home.graph).number(home.store));
    out.list(effects, (_, effect) -> effect.encode(out)).number(wholeStores);
  }

  public static CommitRecord decode(Decoder in) {
    return new CommitRecord(
        WriteId.decode(in),
        in.ints(),
        in.list(_ -> new GraphHome(in.term(), in.below(Store.MAX_STORES))),
        in.list(Effect::decode),
        in.number());
  }
}
