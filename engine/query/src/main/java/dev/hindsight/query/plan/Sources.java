package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.NamespaceProof.End;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which stores each item needs. A store is left out only on proof from the catalog's summary: it
 * lacks the predicate, or its terms in some place are in no namespace that a joined pattern has.
 */
public final class Sources {
  private final Catalog catalog;
  private final long allowed;
  private final boolean acrossPatterns;
  private final long[] masks;
  private final Coverage coverage;

  /** The items that must ask a store, because the copy does not cover something in them. */
  private final BitSet fetched;

  private final QueryBlocks blocks;
  private final Colocation colocation;

  /** Threads may each make it, and all make the same. */
  private volatile @Nullable List<Star> stars;

  private volatile @Nullable List<Star> unprovenStars;

  /** A subject or an object that is a variable. */
  private record VariableEnd(int item, int slot, NamespaceProof proof) {}

  /** The stores of each item. They take long to prove, and each step of planning needs them. */
  record Proven(Summary summary, long allowed, long[] masks) {}

  /**
   * Finds the sources of a shape.
   *
   * @param acrossPatterns whether one pattern's summary may rule out another's sources
   */
  public Sources(QueryBlocks outline, Catalog catalog, long allowed, boolean acrossPatterns) {
    this(outline, catalog, allowed, acrossPatterns, Coverage.NONE);
  }

  /** Finds the sources of a shape beside a serving copy. */
  public Sources(
      QueryBlocks outline,
      Catalog catalog,
      long allowed,
      boolean acrossPatterns,
      Coverage coverage) {
    this.coverage = coverage;
    blocks = outline;
    fetched = new BitSet();
    colocation = Colocation.NONE;
    this.catalog = catalog;
    this.allowed = allowed & catalog.layout().allStores();
    this.acrossPatterns = acrossPatterns;
    masks = new long[outline.items()];
    Proven known = outline.proven;
    boolean isKnown =
        acrossPatterns
            && known != null
            && known.summary == catalog.summary()
            && known.allowed == this.allowed;
    resolve(outline.root(), new NamespaceBounds(), isKnown ? known : null);
    if (acrossPatterns && !isKnown) {
      outline.proven = new Proven(catalog.summary(), this.allowed, masks);
    }
  }

  private Sources(Sources other, Colocation colocation) {
    catalog = other.catalog;
    allowed = other.allowed;
    acrossPatterns = other.acrossPatterns;
    masks = other.masks;
    coverage = other.coverage;
    fetched = other.fetched;
    blocks = other.blocks;
    stars = other.stars;
    this.colocation = colocation;
  }

  /** These sources, with what some proofs say of their stars. */
  public Sources with(Colocation proven) {
    Colocation relevant = proven.byStores().isEmpty() ? Colocation.NONE : proven.within(stars());
    return relevant.equals(colocation) ? this : new Sources(this, relevant);
  }

  public Colocation colocation() {
    return colocation;
  }

  /** The patterns that several stores must be asked for, by their subjects. */
  public List<Star> stars() {
    List<Star> known = stars;
    if (known == null) {
      known = Star.allOf(blocks, this);
      stars = known;
    }
    return known;
  }

  /** Its stars that no proof covers yet. */
  public List<Star> unprovenStars() {
    List<Star> known = unprovenStars;
    if (known == null) {
      known = stars().stream().filter(star -> !colocation.covers(star)).toList();
      unprovenStars = known;
    }
    return known;
  }

  /** The mask of the stores that an item, or anything in it, may read. */
  public long of(int item) {
    return masks[item];
  }

  /** Whether the copy covers an item, and everything in it. */
  public boolean isLocal(int item) {
    return coverage != Coverage.NONE && !fetched.get(item);
  }

  public boolean isAllLocal() {
    return coverage != Coverage.NONE && isLocal(blocks.root());
  }

  /** Whether the same items are local in both, which are of one outline. */
  public boolean isAsLocalAs(Sources other) {
    return (coverage == Coverage.NONE) == (other.coverage == Coverage.NONE)
        && fetched.equals(other.fetched);
  }

  /** Whether a store that may not be read could have matches of a pattern. */
  boolean isRestricted(Pattern pattern) {
    return (holders(pattern) & ~allowed) != 0;
  }

  private long holders(Pattern pattern) {
    Term predicate = pattern.fixedPredicate();
    return predicate == null ? layout().allStores() : catalog.summary().stores(predicate);
  }

  private boolean isLocal(Block block) {
    return fetched.isEmpty() || block.items().stream().noneMatch(item -> fetched.get(item.id()));
  }

  public Catalog catalog() {
    return catalog;
  }

  Layout layout() {
    return catalog.layout();
  }

  private long resolve(Block block, NamespaceBounds outer, @Nullable Proven known) {
    List<Item> patterns = new ArrayList<>(block.items());
    patterns.removeIf(item -> !(item.operation() instanceof Pattern));
    for (Item item : patterns) {
      masks[item.id()] =
          known != null ? known.masks[item.id()] : allowed & holders((Pattern) item.operation());
    }
    NamespaceBounds bounds = outer;
    for (boolean changed = acrossPatterns && known == null; changed; ) {
      bounds = outer.only(block.mentioned());
      List<VariableEnd> ends = variableEnds(patterns);
      for (VariableEnd end : ends) {
        bounds.add(end.slot, end.proof.all());
      }
      addBoundsOfWalks(block, bounds);
      changed = false;
      for (VariableEnd end : ends) {
        changed |= narrow(end, bounds);
      }
    }
    for (Item item : patterns) {
      long covered = coverage.stores(((Pattern) item.operation()).fixedPredicate());
      fetched.set(item.id(), (masks[item.id()] & ~covered) != 0);
    }
    long all = 0;
    for (Item item : block.items()) {
      // A bound passes into an OPTIONAL or a negation only for variables that are bound before it.
      NamespaceBounds inner =
          switch (item.operation()) {
            case Operation.Union _ -> bounds;
            case Operation.Extension _, Operation.Exists _ -> bounds.only(item.needs());
            default -> new NamespaceBounds();
          };
      for (Block nested : item.operation().blocks()) {
        long stores = resolve(nested, inner, known);
        // A walk between bound ends runs only its step; the builder looks at the rest when it must.
        if (!(item.operation() instanceof Operation.Walk walk)
            || nested == walk.step()
            || walk.checks(walk.closure().subject())
            || walk.checks(walk.closure().object())) {
          masks[item.id()] |= stores;
        }
        // A walk that can start from a known node does not count as needing every predicate.
        if (!(item.operation() instanceof Operation.Walk walk)
            || nested == walk.step()
            || (walk.checks(walk.closure().subject()) && walk.checks(walk.closure().object()))) {
          fetched.set(item.id(), fetched.get(item.id()) || !isLocal(nested));
        }
      }
      all |= masks[item.id()];
    }
    return all;
  }

  private void addBoundsOfWalks(Block block, NamespaceBounds bounds) {
    for (Item item : block.items()) {
      if (item.operation() instanceof Operation.Walk walk) {
        NamespaceBounds known = bounds.only(item.variables().mentioned());
        for (WalkReach way : WalkReach.of(walk.closure())) {
          for (Namespaces start : known.of(way.fromSlot())) {
            bounds.add(way.toSlot(), way.from(start, catalog.summary(), allowed));
          }
        }
      }
    }
  }

  private boolean narrow(VariableEnd end, NamespaceBounds bounds) {
    long before = masks[end.item];
    for (Namespaces bound : bounds.of(end.slot)) {
      masks[end.item] &= end.proof.stores(bound);
    }
    return masks[end.item] != before;
  }

  /** The variable ends of the patterns whose predicates are fixed. */
  private List<VariableEnd> variableEnds(List<Item> patterns) {
    List<VariableEnd> ends = new ArrayList<>(2 * patterns.size());
    for (Item item : patterns) {
      if (item.operation()
          instanceof Pattern(var subject, Operand.Constant(Term predicate), var object, _)) {
        for (End end : End.values()) {
          if ((end == End.SUBJECT ? subject : object) instanceof Operand.Variable(int slot)) {
            ends.add(
                new VariableEnd(
                    item.id(),
                    slot,
                    new NamespaceProof(catalog.summary(), masks[item.id()], predicate, end)));
          }
        }
      }
    }
    return ends;
  }
}
