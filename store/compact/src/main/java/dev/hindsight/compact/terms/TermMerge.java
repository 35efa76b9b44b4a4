package dev.hindsight.compact.terms;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.PackedSequence;
import dev.hindsight.compact.memory.ReadAhead;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.storage.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.PriorityQueue;

/**
 * Gives the terms of some sources their ids in a dictionary. The terms are cut into ranges, which
 * threads merge each by itself, and those that are new become a run.
 */
public final class TermMerge implements AutoCloseable {
  private static final int LEAST_TERMS_PER_RANGE = 1 << 17;

  /** Each range is searched for in each source, which takes round trips. */
  private static final int RANGES_PER_THREAD = 8;

  private static final int FENCES_PER_RANGE = 16;
  private static final int SEARCHES_PER_TASK = 16;

  private static final int NUMBERS_PER_BLOB = 1 << 12;

  /**
   * The sources of a range share this for the terms that they read ahead, within the next two
   * bounds.
   */
  private static final int BATCH_BYTES_IN_ALL = 3 << 20;

  private static final int LEAST_BATCH_BYTES = 8 << 10;
  private static final int MOST_BATCH_BYTES = 256 << 10;

  private static final int MOST_FENCE_BYTES = 256;
  private static final int SAMPLED_TERMS = 1 << 16;

  private static final int PAGE_BITS = 16;

  /** One source's ids, by ordinal. They last until they are freed, or the merge is closed. */
  public static final class Ids {
    /** By page. */
    private final PackedSequence[] pages;

    private final List<Blob> blobs = new ArrayList<>();
    private final Allocator memory;

    private final int count;

    private Ids(int terms, Allocator memory) {
      this.memory = memory;
      count = terms;
      pages = new PackedSequence[(terms >>> PAGE_BITS) + 1];
    }

    public void free() {
      blobs.forEach(memory::free);
      blobs.clear();
    }

    public int of(int ordinal) {
      return (int) pages[ordinal >>> PAGE_BITS].get(ordinal & ((1 << PAGE_BITS) - 1));
    }

    /**
     * The first ordinal whose id is not below one, or their end. Only a build's ascend, so a load
     * may ask only for an id below all or above all.
     */
    public int firstFrom(int id) {
      return firstWhere(1, count + 1, ordinal -> of(ordinal) >= id);
    }
  }

  private final List<QuadSource> sources;
  private final Workers workers;
  private final Allocator scratch = new Allocator();
  private final Allocator idMemory = new Allocator();
  private final List<Ids> ids;

  /** By range and source, the first ordinal; and then each source's end. */
  private final int[][] starts;

  /**
   * By range and source, in blobs of equal count: each term's id, or its number among the range's
   * new terms less 2^31.
   */
  private final Blob[][][] numbers;

  private final int[] newTerms;

  public TermMerge(List<QuadSource> sources, Workers workers) {
    this.sources = sources;
    this.workers = workers;
    ids = sources.stream().map(source -> new Ids(source.termCount(), idMemory)).toList();
    starts = cut();
    numbers = new Blob[starts.length - 1][sources.size()][];
    newTerms = new int[numbers.length];
  }

  /** Makes a new dictionary of them. Only one that {@code mixes} needs level 2 to be read. */
  public Dictionary build(Allocator allocator, boolean mixes) {
    SortedRun run = write(_ -> 0, Symbols.train(sample()), allocator, mixes);
    Dictionary.requireIds(run.count);
    finish(1, Map.of());
    return new Dictionary(run, allocator);
  }

  /** Adds those that a dictionary lacks. One merge at a time may, beside small writes. */
  public void addTo(Dictionary dictionary, Allocator allocator) {
    Dictionary.Snapshot before = dictionary.snapshot();
    if (!dictionary.takesRunFrom(termCount())) {
      workers.forEach(
          numbers.length, range -> merge(range, term -> dictionary.intern(term.toTerm()), _ -> {}));
      finish(0, Map.of());
      return;
    }
    ThreadLocal<Slice> spare = ThreadLocal.withInitial(Slice::new);
    SortedRun run =
        write(
            term -> before.find(term.array(), term.offset(), term.length(), spare.get()),
            termCount() < SAMPLED_TERMS ? dictionary.symbols() : Symbols.train(sample()),
            allocator,
            false);
    spare.remove();
    finish(dictionary.addRun(run), dictionary.addedToo(run, before));
  }

  /** By the source's place in the list. */
  public Ids idsOf(int source) {
    return ids.get(source);
  }

  /** What its tables of ids take just now. */
  public long bytes() {
    return scratch.bytes() + idMemory.bytes();
  }

  private long termCount() {
    return sources.stream().mapToLong(QuadSource::termCount).sum();
  }

  private int[][] cut() {
    int ranges =
        Math.clamp(termCount() / LEAST_TERMS_PER_RANGE, 1, RANGES_PER_THREAD * workers.threads());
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

  /** The first ordinal whose term is not below a fence. It lies between two of the source's own. */
  private static int firstFrom(
      byte[] fence, byte[][] own, int[] places, QuadSource.TermReader terms, int end) {
    int below = firstWhere(0, own.length, i -> Arrays.compareUnsigned(own[i], fence) >= 0);
    return firstWhere(
        below == 0 ? 1 : places[below - 1] + 1,
        below < own.length ? places[below] : end,
        ordinal -> Arrays.compareUnsigned(fence(terms, ordinal), fence) >= 0);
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

  private List<byte[]> sample() {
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

  private SortedRun write(
      ToIntFunction<Slice> known, Symbols symbols, Allocator allocator, boolean mixes) {
    Symbols.Matcher matcher = symbols.matcher();
    List<List<Blob>> pieces =
        Stream.<List<Blob>>generate(ArrayList::new).limit(numbers.length).toList();
    try {
      workers.forEach(
          numbers.length,
          range -> {
            SortedRun.Writer writer =
                new SortedRun.Writer(matcher, allocator, pieces.get(range), mixes);
            merge(range, known, writer::add);
            writer.flush();
          });
    } catch (RuntimeException | Error failure) {
      pieces.forEach(own -> own.forEach(allocator::free));
      throw failure;
    }
    return new SortedRun(pieces.stream().flatMap(List::stream).toList(), matcher.symbols());
  }

  /** One source's place in a range. */
  private final class Head {
    final Slice term = new Slice();

    private final Blob[] blobs;
    private final int[] found;
    private final ReadAhead<TermBuffer> batches;
    private final BitBuffer out;
    private final int count;
    private int at;
    private TermBuffer batch = new TermBuffer();
    private int inBatch;
    private int fetched;

    Head(int range, int source, int batchBytes, BitBuffer out) {
      this.out = out;
      int first = starts[range][source];
      count = starts[range + 1][source] - first;
      found = new int[Math.min(count, NUMBERS_PER_BLOB)];
      blobs = new Blob[Math.ceilDiv(count, NUMBERS_PER_BLOB)];
      numbers[range][source] = blobs;
      QuadSource.TermReader terms = sources.get(source).terms();
      batches = new ReadAhead<>(TermBuffer::new, into -> fetch(terms, first, batchBytes, into));
    }

    private boolean fetch(QuadSource.TermReader terms, int first, int bytes, TermBuffer into) {
      Slice next = new Slice();
      int index = fetched;
      for (into.count = 0; index < count && into.start(into.count) < bytes; index++) {
        terms.read(first + index, next);
        into.add(next);
      }
      fetched = index;
      return index < count;
    }

    void readTerm() {
      if (inBatch == batch.count) {
        // A count of terms says nothing of the room that long ones take.
        workers.checkCancelled().run();
        batch = requireNonNull(batches.next());
        inBatch = 0;
      }
      term.set(batch.bytes, batch.start(inBatch), batch.length(inBatch));
      inBatch++;
    }

    /** Gives its term a number, and moves to the next if there is one. */
    boolean advance(int number) {
      int place = at++ % NUMBERS_PER_BLOB;
      found[place] = number;
      if (place == found.length - 1 || at == count) {
        Encoder header = new Encoder();
        PackedSequence.write(index -> found[index], place + 1, out, header);
        blobs[(at - 1) / NUMBERS_PER_BLOB] = out.finish(header, scratch);
        workers.checkCancelled().run();
      }
      if (at < count) {
        readTerm();
      }
      return at < count;
    }
  }

  private void merge(int range, ToIntFunction<Slice> known, Consumer<Slice> fresh) {
    int[] present =
        IntStream.range(0, sources.size())
            .filter(source -> starts[range][source] < starts[range + 1][source])
            .toArray();
    int batchBytes =
        Math.clamp(BATCH_BYTES_IN_ALL / (1 + present.length), LEAST_BATCH_BYTES, MOST_BATCH_BYTES);
    BitBuffer out = new BitBuffer();

    List<Head> heads = new ArrayList<>();
    try {
      Arrays.stream(present).forEach(source -> heads.add(new Head(range, source, batchBytes, out)));
      heads.forEach(Head::readTerm);
      newTerms[range] = merge(heads, known, fresh);
    } finally {
      heads.forEach(head -> head.batches.close());
    }
  }

  /** Counts the new terms. */
  private static int merge(List<Head> all, ToIntFunction<Slice> known, Consumer<Slice> fresh) {
    // Unlike the JDK's, this one moves its top in place.
    PriorityQueue<Head> heads =
        new PriorityQueue<>(all.size()) {
          @Override
          protected boolean lessThan(Head one, Head other) {
            return Slice.compare(one.term, other.term) < 0;
          }
        };
    all.forEach(heads::add);
    int count = 0;
    int number = 0;
    Slice last = new Slice();
    while (heads.size() > 0) {
      Head least = heads.top();
      Slice term = least.term;
      if (number == 0 || Slice.compare(term, last) != 0) {
        System.arraycopy(
            term.array(), term.offset(), last.reserve(term.length()), 0, term.length());
        number = known.applyAsInt(term);
        if (number == 0) {
          fresh.accept(term);
          number = Integer.MIN_VALUE + count++;
        }
      }
      if (least.advance(number)) {
        heads.updateTop();
      } else {
        heads.pop();
      }
    }
    return count;
  }

  /** Turns the numbers of each range into ids, in pages by ordinal. */
  private void finish(int firstId, Map<Integer, Integer> addedToo) {
    int[] firstNumbers = new int[numbers.length];
    for (int range = 1; range < numbers.length; range++) {
      firstNumbers[range] = firstNumbers[range - 1] + newTerms[range - 1];
    }
    workers.forEach(sources.size(), source -> finish(source, firstId, firstNumbers, addedToo));
    scratch.close();
  }

  private void finish(int source, int firstId, int[] firstNumbers, Map<Integer, Integer> addedToo) {
    Ids own = ids.get(source);
    BitBuffer out = new BitBuffer();
    int last = sources.get(source).termCount();
    int[] page = new int[Math.min(1 << PAGE_BITS, last + 1)];
    int ordinal = 1;
    for (int range = 0; range < numbers.length; range++) {
      int end = starts[range + 1][source];
      for (int next = 0; ordinal < end; next++) {
        Blob blob = numbers[range][source][next];
        PackedSequence found = PackedSequence.read(blob, blob.header());
        for (int i = 0; i < NUMBERS_PER_BLOB && ordinal < end; i++, ordinal++) {
          int id = (int) found.get(i);
          if (id < 0) {
            int number = firstNumbers[range] + (id - Integer.MIN_VALUE);
            id =
                addedToo.isEmpty()
                    ? firstId + number
                    : addedToo.getOrDefault(number, firstId + number);
          }
          int place = ordinal & ((1 << PAGE_BITS) - 1);
          page[place] = id;
          if (place == page.length - 1 || ordinal == last) {
            Encoder header = new Encoder();
            PackedSequence.write(index -> page[index], place + 1, out, header);
            Blob packed = out.finish(header, idMemory);
            own.blobs.add(packed);
            own.pages[ordinal >>> PAGE_BITS] = PackedSequence.read(packed, packed.header());
          }
        }
        scratch.free(blob);
      }
    }
  }

  @Override
  public void close() {
    scratch.close();
    idMemory.close();
  }
}
