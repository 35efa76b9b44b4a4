package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbers what a copy can hold: each predicate of each store. A further piece of no size for each
 * store stands for the predicates that it has yet to get.
 */
final class Pieces {
  private record Piece(int store, @Nullable Term predicate) {}

  private final Catalog catalog;
  private final long copiedStores;
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<Piece, Integer> numbers = new HashMap<>();
  private final long[] bytes;

  /** The function gives each store's real bytes over their estimate. */
  Pieces(Catalog catalog, long copiedStores, IntToDoubleFunction stretch) {
    this.catalog = catalog;
    this.copiedStores = copiedStores & catalog.layout().allStores();
    TreeSet<Term> predicates = new TreeSet<>(catalog.summary().predicates());
    for (Store store : catalog.layout().stores()) {
      if ((copiedStores & store.mask()) != 0) {
        pieces.add(new Piece(store.id(), null));
        predicates.stream()
            .filter(predicate -> (catalog.summary().stores(predicate) & store.mask()) != 0)
            .forEach(predicate -> pieces.add(new Piece(store.id(), predicate)));
      }
    }
    pieces.forEach(piece -> numbers.put(piece, numbers.size()));
    bytes =
        pieces.stream()
            .mapToLong(
                piece ->
                    piece.predicate == null
                        ? 0
                        : (long)
                            (stretch.applyAsDouble(piece.store)
                                * Sizes.estimate(catalog, piece.store, piece.predicate)))
            .toArray();
  }

  int count() {
    return bytes.length;
  }

  long bytes(int piece) {
    return bytes[piece];
  }

  long bytes(BitSet some) {
    return some.stream().mapToLong(piece -> bytes[piece]).sum();
  }

  /** Whether a piece is of use only with all the others of its store. */
  boolean isRestOfStore(int piece) {
    return pieces.get(piece).predicate == null;
  }

  /** Moves the sizes of a store's pieces in a scope part of the way to a sum that was measured. */
  void correct(BitSet held, int store, double measuredBytes, double part) {
    int[] own = held.stream().filter(piece -> pieces.get(piece).store == store).toArray();
    double missing = measuredBytes - Arrays.stream(own).mapToLong(this::bytes).sum();
    double squares =
        Arrays.stream(own).mapToDouble(piece -> Math.pow((double) bytes[piece], 2)).sum();
    for (int piece : own) {
      // The larger a piece, the more it can be wrong by.
      double step = part * missing * Math.pow((double) bytes[piece], 2) / Math.max(1, squares);
      bytes[piece] = Math.max(bytes[piece] / 2, bytes[piece] + (long) step);
    }
  }

  boolean mayCopy(CopyScope scope) {
    return (scope.anyStores() & ~copiedStores) == 0;
  }

  /** Those of a scope's pieces that may be copied. */
  BitSet of(CopyScope scope) {
    BitSet held = new BitSet();
    for (int number = 0; scope.wholeStores() != 0 && number < pieces.size(); number++) {
      held.set(number, scope.holds(pieces.get(number).store, null));
    }
    scope
        .predicates()
        .forEach(
            (predicate, stores) -> {
              for (long rest = stores; rest != 0; rest &= rest - 1) {
                Integer number =
                    numbers.get(new Piece(Long.numberOfTrailingZeros(rest), predicate));
                if (number != null) {
                  held.set(number);
                }
              }
            });
    return held;
  }

  /**
   * It holds a predicate of the stores that lack it too, so that a first write there is covered.
   */
  CopyScope scope(BitSet held) {
    long wholeStores =
        held.stream().filter(this::isRestOfStore).mapToLong(at -> 1L << pieces.get(at).store).sum();
    Map<Term, Long> named = new HashMap<>();
    for (Piece piece : held.stream().mapToObj(pieces::get).toList()) {
      if (piece.predicate != null && (wholeStores >>> piece.store & 1) == 0) {
        long lacking = copiedStores & ~catalog.summary().stores(piece.predicate);
        named.merge(piece.predicate, 1L << piece.store | lacking, (a, b) -> a | b);
      }
    }
    return new CopyScope(wholeStores, Map.copyOf(named));
  }
}
