package dev.hindsight.functions;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The order of ORDER BY. */
public final class TermOrder {
  private static final int BETWEEN_CHECKS = 4096;

  /** For the arrays here, and for those of a caller that sorts rows by the ranks. */
  private static final int BYTES_PER_ROW = 32;

  /** The objects around one distinct term's bytes. */
  private static final int BYTES_PER_TERM = 160;

  private TermOrder() {}

  /** One distinct term, and its run of places in the rows sorted by id. */
  private record Run<K>(K key, int start, int end) {}

  /** Appends bytes that sort as the term does, whatever is appended after them. */
  public static void write(Encoder out, @Nullable Term term, boolean descending) {
    int start = out.size();
    if (term == null) {
      out.number(0);
    } else {
      SortKey.of(term).write(out);
    }
    if (descending) {
      SortKey.invert(out, start);
    }
  }

  /** Compares any id with one: negative, zero or positive. */
  public static IntUnaryOperator comparedWith(Terms terms, int fixed) {
    if (fixed == Terms.UNBOUND) {
      return id -> id == Terms.UNBOUND ? 0 : 1;
    }
    SortKey key = SortKey.of(terms.term(fixed));
    Slice slice = new Slice();
    return id -> {
      if (id == Terms.UNBOUND) {
        return -1;
      }
      terms.read(id, slice);
      return SortKey.of(slice.toTerm()).compareTo(key);
    };
  }

  /** The same as {@link #looseRanks} if they take no parsing, or else null. */
  public static int @Nullable [] quickRanks(Terms terms, int[] ids) {
    return new QuickRanks(terms, ids, () -> {}).ranks();
  }

  /**
   * Whether some ids are values of one type, so that any bound cuts their order in two. Beside a
   * float, a decimal is rounded and a double is not.
   */
  public static boolean compareAlike(Terms terms, int[] ids) {
    return new QuickRanks(terms, ids, () -> {}).compareAlike();
  }

  /** Like {@link #ranks} but mostly quicker, and a rank may be any number that is not negative. */
  public static int[] looseRanks(Terms terms, int[] ids, LongConsumer check) {
    Runnable holding = () -> check.accept((long) BYTES_PER_ROW * ids.length);
    holding.run();
    int[] quick = new QuickRanks(terms, ids, holding).ranks();
    return quick != null ? quick : ranks(terms, ids, ids.length, check);
  }

  /** Like {@link #looseRanks} in the order of the terms' bytes, where only equal terms tie. */
  public static int[] ranksByBytes(Terms terms, int[] ids, LongConsumer check) {
    check.accept((long) BYTES_PER_ROW * ids.length);
    int[] quick = new QuickRanks(terms, ids, () -> {}).byBytes();
    return quick != null ? quick : ranks(terms, ids, ids.length, check, term -> term);
  }

  /**
   * A rank, from 0 to at most {@code count}, for each of the first ids. Equal values tie, and
   * unbound is lowest. Each distinct term is read and parsed once.
   *
   * @param check hears now and then how many bytes this holds, and throws to stop it
   */
  public static int[] ranks(Terms terms, int[] ids, int count, LongConsumer check) {
    return ranks(terms, ids, count, check, SortKey::of);
  }

  private static <K extends Comparable<K>> int[] ranks(
      Terms terms, int[] ids, int count, LongConsumer check, Function<Term, K> keyOf) {
    long[] rowsById = new long[count];
    Arrays.setAll(rowsById, row -> (long) ids[row] << Integer.SIZE | row);
    Arrays.sort(rowsById);
    long bytes = (long) BYTES_PER_ROW * count;
    check.accept(bytes);
    List<Run<K>> runs = new ArrayList<>();
    Slice slice = new Slice();
    for (int start = 0, end = 0; start < count; start = end) {
      int id = ids[(int) rowsById[start]];
      while (end < count && ids[(int) rowsById[end]] == id) {
        end++;
      }
      if (id != Terms.UNBOUND) {
        terms.read(id, slice);
        bytes += BYTES_PER_TERM + slice.length();
        if (runs.size() % BETWEEN_CHECKS == BETWEEN_CHECKS - 1 || slice.length() > BETWEEN_CHECKS) {
          check.accept(bytes);
        }
        runs.add(new Run<>(keyOf.apply(slice.toTerm()), start, end));
      }
    }
    long held = bytes;
    int[] compared = {0};
    runs.sort(
        (left, right) -> {
          if (++compared[0] % BETWEEN_CHECKS == 0) {
            check.accept(held);
          }
          return left.key.compareTo(right.key);
        });
    int[] ranks = new int[count];
    int rank = 0;
    for (int i = 0; i < runs.size(); i++) {
      Run<K> run = runs.get(i);
      if (i == 0 || runs.get(i - 1).key.compareTo(run.key) != 0) {
        rank++;
      }
      for (int at = run.start; at < run.end; at++) {
        ranks[(int) rowsById[at]] = rank;
      }
    }
    return ranks;
  }
}
