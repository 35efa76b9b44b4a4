package dev.hindsight.copy;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.Coverage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a copy is meant to hold.
 *
 * @param wholeStores the mask of stores of which it holds everything, later predicates too
 * @param predicates for each further predicate, the mask of stores that it is taken from
 */
public record CopyScope(long wholeStores, Map<Term, Long> predicates) implements Coverage {
  public static final CopyScope NOTHING = whole(0);

  public static CopyScope whole(long stores) {
    return new CopyScope(stores, Map.of());
  }

  @Override
  public long stores(@Nullable Term predicate) {
    return predicate == null ? wholeStores : wholeStores | predicates.getOrDefault(predicate, 0L);
  }

  /** The mask of the stores of which it holds anything. */
  public long anyStores() {
    return predicates.values().stream().reduce(wholeStores, (a, b) -> a | b);
  }

  public boolean holds(int store, @Nullable Term predicate) {
    return (stores(predicate) >>> store & 1) != 0;
  }

  public CopyScope union(CopyScope other) {
    return combine(other, (a, b) -> a | b);
  }

  CopyScope common(CopyScope other) {
    return combine(other, (a, b) -> a & b);
  }

  private CopyScope combine(CopyScope other, LongBinaryOperator masks) {
    long whole = masks.applyAsLong(wholeStores, other.wholeStores);
    Map<Term, Long> named = new HashMap<>();
    for (CopyScope each : List.of(this, other)) {
      for (Term predicate : each.predicates.keySet()) {
        long mask = masks.applyAsLong(stores(predicate), other.stores(predicate)) & ~whole;
        if (mask != 0) {
          named.put(predicate, mask);
        }
      }
    }
    return new CopyScope(whole, Map.copyOf(named));
  }

  boolean contains(CopyScope other) {
    return other.storesBeyond(this) == 0;
  }

  /** The mask of the stores of which it holds something that another scope does not. */
  long storesBeyond(CopyScope other) {
    long beyond = wholeStores & ~other.wholeStores;
    for (Term predicate : predicates.keySet()) {
      beyond |= stores(predicate) & ~other.stores(predicate);
    }
    return beyond;
  }

  /** Whether a commit may change what it holds of a store. */
  boolean isTouched(CommitRecord record, int store) {
    if (((wholeStores | record.wholeStores()) >>> store & 1) != 0) {
      return true;
    }
    for (CommitRecord.Effect effect : record.effects()) {
      if (effect.store() == store
          && effect.among(predicates.keySet()).stream().anyMatch(each -> holds(store, each))) {
        return true;
      }
    }
    return false;
  }

  /** Equal scopes give equal bytes. */
  public Encoder encode(Encoder out) {
    return out.fixed(wholeStores)
        .list(
            new TreeMap<>(predicates).entrySet(),
            (_, held) -> out.term(held.getKey()).fixed(held.getValue()));
  }

  public static CopyScope decode(Decoder in) {
    long wholeStores = in.fixed();
    Map<Term, Long> predicates = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      predicates.put(in.term(), in.fixed());
    }
    return new CopyScope(wholeStores, Map.copyOf(predicates));
  }
}
