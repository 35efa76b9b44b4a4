package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Helper;
import dev.hindsight.compact.memory.SharedTasks;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.quads.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Gives the terms of some sources their ids in a dictionary. The terms are cut into ranges, which
 * threads and helpers merge each by itself, and those that are new become a run.
 */
public final class TermMerge implements AutoCloseable {
  /** Begins a request that {@link #answer} takes. */
  public static final int RANGE_REQUEST = 0;

  private static final int LEAST_TERMS_PER_RANGE = 1 << 17;

  /** What is fetched ahead must fit in a cache, and a helper's result in a message. */
  private static final int MOST_TERMS_PER_RANGE = 1 << 20;

  /** Each range is searched for in each source, which takes round trips. */
  private static final int RANGES_PER_THREAD = 8;

  private final List<QuadSource> sources;
  private final Workers workers;
  private final TermSearches searches;
  private final Allocator scratch = new Allocator();
  private final Allocator idMemory = new Allocator();
  private final List<TermIds> ids;

  /** By range and source, the first ordinal; and then each source's end. */
  private final int[][] starts;

  private final RangeMerge.Numbers[] numbers;

  public TermMerge(List<QuadSource> sources, Workers workers) {
    this.sources = sources;
    this.workers = workers;
    searches = new TermSearches(sources, workers);
    ids = sources.stream().map(source -> new TermIds(source.termCount(), idMemory)).toList();
    long terms = searches.termCount();
    long wanted =
        Math.max(
            (long) RANGES_PER_THREAD * workers.expectedThreads(), terms / MOST_TERMS_PER_RANGE);
    starts = searches.cut(Math.clamp(terms / LEAST_TERMS_PER_RANGE, 1, (int) wanted));
    numbers = new RangeMerge.Numbers[starts.length - 1];
  }

  /** Makes a new dictionary of them. Only one that {@code mixes} needs level 2 to be read. */
  public Dictionary build(Allocator allocator, boolean mixes) {
    SortedRun run = write(_ -> 0, Symbols.train(searches.sample()), allocator, mixes);
    Dictionary.requireIds(run.count);
    finish(1, Map.of());
    return new Dictionary(run, allocator);
  }

  /**
   * Adds those that a dictionary lacks. One merge at a time may, beside small writes. Its workers
   * must have no helpers, which do not know that dictionary.
   */
  public void addTo(Dictionary dictionary, Allocator allocator) {
    Dictionary.Snapshot before = dictionary.snapshot();
    if (!dictionary.takesRunFrom(searches.termCount())) {
      workers.forEach(
          numbers.length,
          range -> merge(range, term -> dictionary.intern(term.toTerm()), (_, _) -> {}));
      finish(0, Map.of());
      return;
    }
    ThreadLocal<Slice> spare = ThreadLocal.withInitial(Slice::new);
    SortedRun run =
        write(
            term -> before.find(term.array(), term.offset(), term.length(), spare.get()),
            searches.termCount() < TermSearches.SAMPLED_TERMS
                ? dictionary.symbols()
                : Symbols.train(searches.sample()),
            allocator,
            false);
    spare.remove();
    finish(dictionary.addRun(run), dictionary.addedToo(run, before));
  }

  /** By the source's place in the list. They last until the merge is closed. */
  public TermIds idsOf(int source) {
    return ids.get(source);
  }

  /** What its tables of ids take just now. */
  public long bytes() {
    return scratch.bytes() + idMemory.bytes();
  }

  private void merge(int range, ToIntFunction<Slice> known, ObjIntConsumer<Slice> fresh) {
    numbers[range] =
        new RangeMerge(sources, scratch, workers.checkCancelled())
            .run(starts[range], starts[range + 1], known, fresh);
  }

  private SortedRun write(
      ToIntFunction<Slice> known, Symbols symbols, Allocator allocator, boolean mixes) {
    Symbols.Matcher matcher = symbols.matcher();
    List<List<Blob>> pieces =
        Stream.<List<Blob>>generate(ArrayList::new).limit(numbers.length).toList();
    SharedTasks.Work work =
        new SharedTasks.Work() {
          @Override
          public void doHere(int range) {
            SortedRun.Writer writer =
                new SortedRun.Writer(matcher, allocator, pieces.get(range), mixes);
            merge(range, known, writer::add);
            writer.flush();
          }

          @Override
          public byte[] ask(Helper helper, int range) {
            Encoder request = new Encoder().number(RANGE_REQUEST).bytes(symbols.table());
            return helper.ask(
                request.bool(mixes).ints(starts[range]).ints(starts[range + 1]).toBytes());
          }

          @Override
          public void take(int range, Decoder result) {
            pieces.get(range).addAll(result.list(in -> Blob.decode(in, allocator)));
            numbers[range] = RangeMerge.Numbers.decode(result, scratch);
          }
        };
    try {
      SharedTasks.run(workers, numbers.length, work);
    } catch (RuntimeException | Error failure) {
      pieces.forEach(own -> own.forEach(allocator::free));
      throw failure;
    }
    return new SortedRun(pieces.stream().flatMap(List::stream).toList(), symbols);
  }

  /** Merges one range for another node's build, given the rest of its request. */
  public static byte[] answer(
      Decoder request, List<QuadSource> sources, Allocator memory, Runnable checkCancelled) {
    List<Blob> pieces = new ArrayList<>();
    SortedRun.Writer writer =
        new SortedRun.Writer(
            new Symbols(request.bytes()).matcher(), memory, pieces, request.bool());
    RangeMerge.Numbers numbers =
        new RangeMerge(sources, memory, checkCancelled)
            .run(request.ints(), request.ints(), _ -> 0, writer::add);
    writer.flush();
    Encoder result = new Encoder().list(pieces, (out, piece) -> piece.encode(out));
    numbers.encode(result);
    pieces.forEach(memory::free);
    Arrays.stream(numbers.blobs()).flatMap(Arrays::stream).forEach(memory::free);
    return result.toBytes();
  }

  /** Turns the numbers of each range into ids, in pages by ordinal. */
  private void finish(int firstId, Map<Integer, Integer> addedToo) {
    int[] firstNumbers = new int[numbers.length];
    for (int range = 1; range < numbers.length; range++) {
      firstNumbers[range] = firstNumbers[range - 1] + numbers[range - 1].newTerms();
    }
    workers.forEach(sources.size(), source -> finish(source, firstId, firstNumbers, addedToo));
    scratch.close();
  }

  private void finish(int source, int firstId, int[] firstNumbers, Map<Integer, Integer> addedToo) {
    TermIds own = ids.get(source);
    BitBuffer out = new BitBuffer();
    int last = sources.get(source).termCount();
    int[] page = new int[Math.min(IdPage.SIZE, last + 1)];
    int[] found = new int[Math.min(RangeMerge.NUMBERS_PER_BLOB, last)];
    int ordinal = 1;
    for (int range = 0; range < numbers.length; range++) {
      int end = starts[range + 1][source];
      for (Blob blob : numbers[range].blobs()[source]) {
        int count = Math.min(RangeMerge.NUMBERS_PER_BLOB, end - ordinal);
        IdPage.read(blob.address(), found, count);
        for (int i = 0; i < count; i++, ordinal++) {
          int id = found[i];
          if (id < 0) {
            int number = firstNumbers[range] + (id - Integer.MIN_VALUE);
            id =
                addedToo.isEmpty()
                    ? firstId + number
                    : addedToo.getOrDefault(number, firstId + number);
          }
          int place = ordinal & (IdPage.SIZE - 1);
          page[place] = id;
          if (place == page.length - 1 || ordinal == last) {
            own.addPage(page, place + 1, out);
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
