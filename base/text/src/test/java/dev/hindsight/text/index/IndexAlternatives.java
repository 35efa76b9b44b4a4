package dev.hindsight.text.index;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.text.Folding;
import dev.hindsight.text.Scorer;
import dev.hindsight.text.Search;
import dev.hindsight.text.Substrings;
import dev.hindsight.text.Words;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;

/** Compares layouts of an index on a file of labels, one in each line. */
final class IndexAlternatives implements Corpus, Effort {
  private final Term[] labels;
  private final Random random = new Random(1);
  private long sink;

  /** Ascending term ids, as gaps of seven bits a byte. */
  private static final class IdList {
    byte[] bytes = new byte[4];
    int size;
    int last;

    void add(int id) {
      for (int gap = id - last; gap > 0; gap >>>= 7) {
        bytes = ArrayUtil.grow(bytes, size + 1);
        bytes[size++] = (byte) ((gap & 0x7F) | (gap > 0x7F ? 0x80 : 0));
      }
      last = id;
    }

    void forEach(IntConsumer action) {
      ByteArrayDataInput in = new ByteArrayDataInput(bytes, 0, size);
      for (int id = 0; !in.eof(); action.accept(id)) {
        id += in.readVInt();
      }
    }
  }

  private IndexAlternatives(List<String> lines) {
    labels = lines.stream().map(Term::string).sorted().distinct().toArray(Term[]::new);
  }

  public static void main(String[] arguments) throws IOException {
    new IndexAlternatives(Files.readAllLines(Path.of(arguments[0]))).compare(Path.of(arguments[1]));
  }

  private void compare(Path folder) throws IOException {
    long start = cpuNanos();
    Map<String, IdList> lists = new HashMap<>();
    for (int id = 1; id <= labels.length; id++) {
      for (String word : Words.of(labels[id - 1].text())) {
        lists.computeIfAbsent(word, _ -> new IdList()).add(id);
      }
    }
    report("lists of ids", bytesOf(lists), start);
    start = cpuNanos();
    Map<String, IdList> grams = new HashMap<>();
    for (int id = 1; id <= labels.length; id++) {
      String text = Folding.fold(labels[id - 1].text());
      for (int at = 0; at + 3 <= text.length(); at++) {
        grams.computeIfAbsent(text.substring(at, at + 3), _ -> new IdList()).add(id);
      }
    }
    report("trigrams of labels", bytesOf(grams), start);
    Workshop workshop = new Workshop(this, folder, () -> {});
    Consumer<IntConsumer> ids = each -> IntStream.rangeClosed(1, labels.length).forEach(each);
    start = cpuNanos();
    List<Segment> tiers = workshop.write(ids);
    report("Lucene in tiers", tiers.stream().mapToLong(each -> each.bytes).sum(), start);
    start = cpuNanos();
    Segment whole;
    try (RankOrder order = new RankOrder(ids, terms())) {
      whole = SegmentWriter.write(order, 0, order.size(), terms(), workshop);
    }
    report("Lucene in one segment", whole.bytes, start);
    report(
        " its trigrams", ((SegmentReader) whole.words).getSegmentInfo().sizeInBytes(), cpuNanos());
    report(" its graph", whole.graph.bytes(), cpuNanos());

    IndexSnapshot tiered = new IndexSnapshot(tiers, List.of(), terms());
    IndexSnapshot flat = new IndexSnapshot(new ArrayList<>(List.of(whole)), List.of(), terms());
    String dictionary = String.join(" ", lists.keySet());
    System.out.println(labels.length + " labels, " + lists.size() + " words");
    time("best 10, lists", word -> bestByLength(lists.get(word)));
    time("best 10, tiers", word -> best(tiered, word));
    time("best 10, one segment", word -> best(flat, word));
    time("one letter, tiers", word -> best(tiered, word.charAt(0) + "*"));
    time("one letter, one segment", word -> best(flat, word.charAt(0) + "*"));
    time("two edits, tiers", word -> best(tiered, word + "e~"));
    time("two edits, one segment", word -> best(flat, word + "e~"));
    time("two edits, Lucene's automaton", word -> intersect(whole, word + "e"));
    time(
        "substring, trigrams",
        word -> flat.candidates(Substrings.of(word.substring(1), false, false), false, this));
    time(
        "substring, scan of words",
        word -> {
          for (int at = 0; (at = dictionary.indexOf(word.substring(1), at + 1)) > 0; ) {
            sink++;
          }
        });
    System.out.println(sink);
  }

  private void intersect(Segment segment, String word) {
    sink +=
        InMemory.get(
            () -> {
              TermsEnum near =
                  FuzzyQuery.getFuzzyAutomaton(word, 2, 0, true)
                      .getTermsEnum(segment.texts.terms(Segment.TOKENS));
              int count = 0;
              while (near.next() != null) {
                count++;
              }
              return count;
            });
  }

  private void best(IndexSnapshot index, String words) {
    sink += index.best(Search.of(Term.string(words)), 10, _ -> 1, this).most();
  }

  private void bestByLength(IdList list) {
    Slice term = new Slice();
    LongHeap best = new LongHeap(10);
    list.forEach(
        id ->
            best.insertWithOverflow(-((long) Scorer.length(term.set(labels[id - 1])) << 32 | id)));
    sink += best.size();
  }

  private void time(String name, Consumer<String> search) {
    long[] nanos = new long[600];
    for (int round = -nanos.length; round < nanos.length; ) {
      List<String> words = Words.of(labels[random.nextInt(labels.length)].text());
      String word = words.get(random.nextInt(words.size()));
      if (word.matches("[a-z]{7,14}")) {
        long start = cpuNanos();
        search.accept(word);
        nanos[Math.max(0, round++)] = cpuNanos() - start;
      }
    }
    System.out.println(name + ": " + Arrays.stream(nanos).sum() / nanos.length / 1000 + " us");
  }

  private static long bytesOf(Map<String, IdList> lists) {
    return lists.entrySet().stream()
        .mapToLong(it -> it.getKey().length() + 5L + it.getValue().size)
        .sum();
  }

  private void report(String name, long bytes, long start) {
    System.out.println(
        name
            + ": "
            + (float) bytes / labels.length
            + " bytes, "
            + (cpuNanos() - start) / labels.length
            + " ns");
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public TermReader terms() {
    return (id, into) -> into.set(labels[id - 1]);
  }

  @Override
  public void whileOpen(Runnable work) {
    work.run();
  }

  @Override
  public long triples(int predicate) {
    return labels.length;
  }

  @Override
  public long watch(int predicate, IntConsumer present, ObjectWatcher later) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void unwatch(int predicate, ObjectWatcher watcher) {}

  @Override
  public void pause() {}

  @Override
  public void reserve(long bytes) {}
}
