package dev.hindsight.copy.placement;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.Sizes;
import dev.hindsight.copy.TermSizes;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers what a copy can hold: each predicate of each store. A further piece of no size for each
 * store stands for the predicates that it has yet to get.
 *
 * <p>Many predicates name the same things, which a copy holds once. So the terms of a namespace are
 * a piece too, which comes with every predicate that uses much of it.
 */
final class Pieces {

  private static final int LITERALS = Term.string("").namespace();

  /** A predicate that uses less of a namespace pays for its own terms. */
  private static final double LEAST_SHARE = 0.25;

  /** Literals, small ends and triples are shared more than the sum knows. */
  private static final double USUAL_STRETCH = 0.9;

  private static final int[] NONE = {};

  record Piece(int store, @Nullable Term predicate) {}

  /** The subjects or the objects of a piece. */
  private record End(int piece, long terms, double bytesEach) {}

  private final Catalog catalog;
  private final long copiedStores;
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<Piece, Integer> numbers = new HashMap<>();

  /** By piece, and then for each namespace. */
  private long[] bytes;

  private final int[][] namespaces;

  Pieces(Catalog catalog, long copiedStores, Map<Piece, TermSizes> sampled) {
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
    bytes = new long[pieces.size()];
    namespaces = new int[pieces.size()][];
    Arrays.fill(namespaces, NONE);
    Map<ByteBuffer, List<End>> ends = new LinkedHashMap<>();
    for (int number = 0; number < pieces.size(); number++) {
      estimate(number, sampled.getOrDefault(pieces.get(number), TermSizes.USUAL), ends);
    }
    ends.values().forEach(this::share);
    stretch(USUAL_STRETCH);
  }

  /** Counts a piece's rows and literals, and lists its other ends. */
  private void estimate(int number, TermSizes sizes, Map<ByteBuffer, List<End>> ends) {
    int store = pieces.get(number).store;
    Term predicate = pieces.get(number).predicate;
    if (predicate == null) {
      return;
    }
    Counts counts = catalog.counts(store, predicate);
    End subjects = new End(number, counts.subjects().distinct(), sizes.subject());
    End objects = new End(number, counts.objects().distinct(), sizes.object());
    bytes[number] = (long) Sizes.tableBytes(counts);
    ends.computeIfAbsent(
            keyOf(catalog.summary().subjects(store, predicate)), _ -> new ArrayList<>())
        .add(subjects);
    Namespaces named = catalog.summary().objects(store, predicate);
    if (named.contains(LITERALS)) {
      bytes[number] += (long) (objects.terms * objects.bytesEach);
    } else {
      ends.computeIfAbsent(keyOf(named), _ -> new ArrayList<>()).add(objects);
    }
  }

  private static ByteBuffer keyOf(Namespaces some) {
    Encoder out = new Encoder();
    some.encode(out);
    return ByteBuffer.wrap(out.toBytes());
  }

  private void share(List<End> ends) {
    End largest = Collections.max(ends, Comparator.comparingLong(End::terms));
    boolean shared = ends.size() > 1 && largest.terms > 0;
    int number = bytes.length;
    if (shared) {
      bytes = Arrays.copyOf(bytes, number + 1);
      bytes[number] = (long) (largest.terms * largest.bytesEach);
    }
    for (End end : ends) {
      if (shared && end.terms >= LEAST_SHARE * largest.terms) {
        namespaces[end.piece] =
            IntStream.concat(Arrays.stream(namespaces[end.piece]), IntStream.of(number))
                .distinct()
                .toArray();
      } else {
        bytes[end.piece] += (long) (end.terms * end.bytesEach);
      }
    }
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

  /** False for a piece that is of use only together with others. */
  boolean isPredicate(int piece) {
    return piece < pieces.size() && pieces.get(piece).predicate != null;
  }

  /** What it takes to name a {@linkplain #isPredicate predicate's} piece in a placement. */
  int nameBytes(int piece) {
    return requireNonNull(pieces.get(piece).predicate).bytes().length;
  }

  /** A predicate's piece, and those that come with it. */
  IntStream with(int piece) {
    return IntStream.concat(IntStream.of(piece), Arrays.stream(namespaces[piece]));
  }

  void stretch(double factor) {
    Arrays.setAll(bytes, piece -> (long) (factor * bytes[piece]));
  }

  /** Moves the sizes of some pieces part of the way to a sum that was measured. */
  void correct(BitSet held, double measuredBytes, double part) {
    double missing = measuredBytes - bytes(held);
    double squares = held.stream().mapToDouble(piece -> Math.pow((double) bytes[piece], 2)).sum();
    for (int piece : held.stream().toArray()) {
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
    Arrays.stream(held.stream().toArray()).flatMap(this::with).forEach(held::set);
    return held;
  }

  /**
   * It holds a predicate of the stores that lack it too, so that a first write there is covered.
   */
  CopyScope scope(BitSet held) {
    List<Piece> own = held.get(0, pieces.size()).stream().mapToObj(pieces::get).toList();
    long wholeStores =
        own.stream()
            .filter(piece -> piece.predicate == null)
            .mapToLong(piece -> 1L << piece.store)
            .sum();
    Map<Term, Long> named = new HashMap<>();
    for (Piece piece : own) {
      if (piece.predicate != null && (wholeStores >>> piece.store & 1) == 0) {
        long lacking = copiedStores & ~catalog.summary().stores(piece.predicate);
        named.merge(piece.predicate, 1L << piece.store | lacking, (a, b) -> a | b);
      }
    }
    return new CopyScope(wholeStores, Map.copyOf(named));
  }
}
