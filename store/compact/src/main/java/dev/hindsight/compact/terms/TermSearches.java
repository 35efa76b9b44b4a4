package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Slice;
import dev.hindsight.quads.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Reads a few terms here and there in some sources, to plan their merge. Methods block. */
record TermSearches(List<QuadSource> sources, Workers workers) {
  static final int SAMPLED_TERMS = 1 << 16;
  private static final int FENCES_PER_RANGE = 16;
  private static final int SEARCHES_PER_TASK = 16;
  private static final int MOST_FENCE_BYTES = 256;

  long termCount() {
    return sources.stream().mapToLong(QuadSource::termCount).sum();
  }

  /** By range and source, the first ordinal of so many ranges; and then each source's end. */
  int[][] cut(int ranges) {
    int[][] places = spread(ranges == 1 ? 0 : ranges * FENCES_PER_RANGE);
    byte[][][] sampled = new byte[sources.size()][][];
    Arrays.setAll(sampled, source -> new byte[places[source].length][]);
    search(
        source -> sampled[source].length,
        (source, terms, i) -> sampled[source][i] = fence(terms, places[source][i]));
    byte[][] fences =
        Arrays.stream(sampled)
            .flatMap(Arrays::stream)
            .sorted(Arrays::compareUnsigned)
            .toArray(byte[][]::new);
    int[][] cuts = new int[ranges + 1][sources.size()];
    Arrays.fill(cuts[0], 1);
    Arrays.setAll(cuts[ranges], source -> sources.get(source).termCount() + 1);
    search(
        _ -> ranges - 1,
        (source, terms, i) ->
            cuts[i + 1][source] =
                firstFrom(
                    fences[(i + 1) * FENCES_PER_RANGE],
                    sampled[source],
                    places[source],
                    terms,
                    i % SEARCHES_PER_TASK == 0 ? 1 : cuts[i][source],
                    cuts[ranges][source]));
    return cuts;
  }

  /** By source, the ordinals of so many terms that are evenly spaced over all sources. */
  private int[][] spread(int count) {
    long all = termCount();
    int[][] places = new int[sources.size()][];
    long before = 0;
    for (int source = 0, next = 0; source < places.length; source++) {
      IntStream.Builder own = IntStream.builder();
      long end = before + sources.get(source).termCount();
      for (; next < count && next * all / count < end; next++) {
        own.add((int) (next * all / count - before) + 1);
      }
      places[source] = own.build().toArray();
      before = end;
    }
    return places;
  }

  private interface Search {
    void run(int source, QuadSource.TermReader terms, int index);
  }

  /** Each read may wait for another node, so the searches of even one source run side by side. */
  private void search(IntUnaryOperator countOfSource, Search search) {
    record Task(int source, int from, int to) {}
    List<Task> tasks = new ArrayList<>();
    for (int source = 0; source < sources.size(); source++) {
      int count = countOfSource.applyAsInt(source);
      for (int from = 0; from < count; from += SEARCHES_PER_TASK) {
        tasks.add(new Task(source, from, Math.min(count, from + SEARCHES_PER_TASK)));
      }
    }
    workers
        .forWaiting()
        .forEach(
            tasks.size(),
            number -> {
              Task task = tasks.get(number);
              QuadSource.TermReader terms = sources.get(task.source).terms();
              for (int index = task.from; index < task.to; index++) {
                search.run(task.source, terms, index);
              }
            });
  }

  private static byte[] fence(QuadSource.TermReader terms, int ordinal) {
    Slice term = new Slice();
    terms.read(ordinal, term);
    return Arrays.copyOfRange(
        term.array(), term.offset(), Math.min(term.end(), term.offset() + MOST_FENCE_BYTES));
  }

  /**
   * The first ordinal whose term is not below a fence. It lies between two of the source's own.
   * Most sources have no term in most ranges, so it is mostly the least that it can be.
   */
  private static int firstFrom(
      byte[] fence, byte[][] own, int[] places, QuadSource.TermReader terms, int least, int end) {
    int below = firstWhere(0, own.length, i -> Arrays.compareUnsigned(own[i], fence) >= 0);
    int low = Math.max(least, below == 0 ? 1 : places[below - 1] + 1);
    int high = below < own.length ? places[below] : end;
    IntPredicate reaches = ordinal -> Arrays.compareUnsigned(fence(terms, ordinal), fence) >= 0;
    return low >= high || reaches.test(low) ? low : firstWhere(low + 1, high, reaches);
  }

  static int firstWhere(int from, int end, IntPredicate holds) {
    int low = from;
    int high = end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (holds.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Text to learn symbols from. */
  List<byte[]> sample() {
    int step = TermSample.step(termCount(), SAMPLED_TERMS);
    List<List<List<byte[]>>> bursts = new ArrayList<>();
    for (QuadSource source : sources) {
      bursts.add(
          new ArrayList<>(
              Collections.nCopies(TermSample.bursts(source.termCount(), step), List.of())));
    }
    search(
        source -> bursts.get(source).size(),
        (source, terms, i) ->
            bursts
                .get(source)
                .set(i, TermSample.burst(terms, sources.get(source).termCount(), step, i)));
    return bursts.stream().flatMap(List::stream).flatMap(List::stream).toList();
  }
}
