package dev.hindsight.text.index;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Folders;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.text.Clause;
import dev.hindsight.text.RandomTexts;
import dev.hindsight.text.Scorer;
import dev.hindsight.text.Search;
import dev.hindsight.text.Substrings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.queryparser.classic.QueryParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index must name every object that a scan finds, once. */
class TextIndexesTest {
  private static final IndexScope LABEL = new IndexScope(1, IndexScope.ALL_STORES);
  private static final long AMPLE = 1L << 30;
  private static final SearchBudget FREE =
      new SearchBudget() {
        @Override
        public void pause() {}

        @Override
        public void reserve(long bytes) {}
      };

  private static final class Labels implements Corpus {
    final Map<Integer, Term> byId = new ConcurrentHashMap<>();
    final Map<Term, Integer> ids = new HashMap<>();
    volatile ObjectWatcher watcher;
    volatile Runnable onRead = () -> {};

    int intern(Term term) {
      int id = ids.computeIfAbsent(term, _ -> byId.size() + 1);
      byId.put(id, term);
      return id;
    }

    @Override
    public void whileOpen(Runnable work) {
      work.run();
    }

    @Override
    public TermReader terms() {
      return (id, into) -> {
        onRead.run();
        into.set(byId.get(id));
      };
    }

    @Override
    public boolean has(int id) {
      return byId.containsKey(id);
    }

    @Override
    public long triples(IndexScope scope) {
      return byId.size();
    }

    @Override
    public long watch(IndexScope scope, IntConsumer present, ObjectWatcher later) {
      watcher = later;
      byId.keySet().forEach(present::accept);
      return 7;
    }

    @Override
    public void unwatch(ObjectWatcher old) {
      watcher = null;
    }
  }

  private final Random random = new Random(Long.getLong("seed", 1));
  private final RandomTexts texts = new RandomTexts(random);
  private final Labels labels = new Labels();
  private TextIndexes indexes = new TextIndexes(labels);
  private final ExecutorService threads = Executors.newCachedThreadPool();
  @TempDir Path folder;

  @AfterEach
  void leavesNothingBehind() {
    indexes.stop();
    threads.close();
    indexes.reclaim();
    assertEquals(0, indexes.totals().bytes());
    assertNull(labels.watcher);
  }

  private int[] draw(int count) {
    return IntStream.range(0, count).map(_ -> labels.intern(texts.object())).toArray();
  }

  private long readyAfterReview(long roomBytes) {
    indexes.review(roomBytes, folder.resolve("text"), threads).join();
    return indexes.totals().ready();
  }

  private void build(int count) {
    draw(count);
    indexes.expectSearches(LABEL);
    assertEquals(1, readyAfterReview(AMPLE));
  }

  @Test
  void findsWhatAScanFindsWhileItGrows() {
    build(3_000);
    int narrowed = 0;
    for (int round = 0; round < 300; round++) {
      if (round % 50 == 0) {
        labels.watcher.staged(draw(300));
      }
      Arrays.stream(draw(8)).forEach(labels.watcher::written);
      narrowed += compare();
    }
    assertTrue(narrowed > 600, "too few searches used the index: " + narrowed);
  }

  /** Ends the indexes as a process would, and gives the terms that their successors have read. */
  private long restart() throws IOException {
    indexes.stop();
    indexes = new TextIndexes(labels);
    AtomicLong reads = new AtomicLong();
    labels.onRead = reads::incrementAndGet;
    indexes.restore(folder.resolve("saved"), Runnable::run);
    labels.onRead = () -> {};
    assertEquals(1, indexes.totals().ready());
    assertEquals(labels.byId.size(), indexes.totals().terms());
    IntStream.range(0, 5).forEach(_ -> compare());
    return reads.get();
  }

  @Test
  void aSavedIndexIsOnlyCheckedAndGetsWhatCameSince() throws IOException {
    IntStream.range(0, 30_000)
        .forEach(it -> labels.intern(Term.string("a label that is too long for the heap " + it)));
    build(1_000);
    indexes.save(folder.resolve("saved"));
    int saved = labels.byId.size();
    assertEquals(saved, restart());
    draw(200);
    assertTrue(restart() < saved + 2_000);
  }

  @Test
  void aDamagedFileCostsOnlyTime() throws IOException {
    build(400);
    for (int round = 0; round < 16; round++) {
      indexes.save(folder.resolve("saved"));
      Path file = new SavedIndexes(folder.resolve("saved")).list().get(LABEL).getFirst();
      byte[] bytes = Files.readAllBytes(file);
      int place = random.nextInt(round % 4 == 0 ? 400 : bytes.length);
      bytes[place] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      Files.write(file, round % 3 == 0 ? Arrays.copyOf(bytes, place) : bytes);
      restart();
    }
  }

  @Test
  void aSavedIndexOfOtherTermsIsNotUsed() throws IOException {
    build(400);
    indexes.save(folder.resolve("saved"));
    Term other = Term.string("zebrawood");
    labels.ids.remove(labels.byId.put(17, other));
    labels.ids.put(other, 17);
    restart();
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      assertEquals(Set.of(other), read(index.best(Search.of(other), 5, _ -> 1, FREE)));
    }

    indexes.save(folder.resolve("saved"));
    labels.ids.remove(labels.byId.remove(labels.byId.size()));
    restart();
  }

  @Test
  void findsEveryWordWithinTheEditsWhereverTheyFall() {
    IntStream.range(0, 6_561)
        .forEach(number -> labels.intern(Term.string(Integer.toString(number, 3).substring(1))));
    build(0);
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      for (int round = 0; round < 300; round++) {
        String words = Integer.toString(random.nextInt(2 << (round % 13)), 3) + "~" + round % 3;
        Search search = Search.of(Term.string(words));
        Scorer scorer = new Scorer(search, () -> {});
        assertEquals(
            labels.ids.keySet().stream()
                .filter(term -> scorer.score(new Slice().set(term)) > 0)
                .collect(Collectors.toSet()),
            read(index.best(search, labels.ids.size(), _ -> 1, FREE)),
            words);
      }
    }
  }

  @Test
  void largeIndexHasTiersAndLeavesNoFiles() throws IOException {
    IntStream.range(0, 530_000).forEach(number -> labels.intern(Term.string("ab " + number)));
    build(2_000);
    assertEquals(List.of(), Folders.list(folder.resolve("text")));
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      for (String words : List.of("ab 529999", "52999~1 war*")) {
        compareSearch(index, Term.string(words));
      }
    }
  }

  @Test
  void manySmallIndexesDoNotAllLieInTheHeap() {
    IntStream.range(0, 900).forEach(it -> labels.intern(Term.string(it + " x".repeat(500))));
    build(0);
    AtomicInteger files = new AtomicInteger();
    labels.onRead = () -> files.addAndGet(folder.resolve("text").toFile().list().length);
    for (int predicate = 2; predicate <= 6; predicate++) {
      indexes.expectSearches(new IndexScope(predicate, IndexScope.ALL_STORES));
      assertEquals(predicate, readyAfterReview(AMPLE));
    }
    assertTrue(files.get() > 0);
  }

  /** Returns how many of its searches the index narrowed. */
  private int compare() {
    String text = labels.byId.get(1 + random.nextInt(labels.byId.size())).text();
    String part = texts.substring(text).toLowerCase(Locale.ROOT);
    String regex = texts.regex(text);
    Pattern pattern = Pattern.compile(regex, Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      if (text.length() < 100) {
        compareSearch(index, Term.string(QueryParser.escape(text)));
      }
      return compareSearch(index, texts.search())
          + covers(
              index,
              Substrings.of(part, false, false),
              it -> it.text().toLowerCase(Locale.ROOT).contains(part),
              part)
          + covers(
              index,
              Substrings.of(part, true, false),
              it -> it.text().toLowerCase(Locale.ROOT).startsWith(part),
              part)
          + covers(index, Substrings.of(text, true, true), it -> it.text().equals(text), text)
          + covers(
              index,
              Substrings.ofRegex(regex, "i"),
              it -> pattern.matcher(it.text()).find(),
              regex);
    }
  }

  private int compareSearch(IndexSnapshot index, Term words) {
    Search search = Search.of(words);
    Scorer scorer = new Scorer(search, () -> {});
    Map<Term, Float> scores = new HashMap<>();
    labels.ids.keySet().forEach(term -> scores.put(term, scorer.score(new Slice().set(term))));
    int wanted = 1 + random.nextInt(12);
    int hidden = 2 + random.nextInt(4);
    Set<Term> best =
        scores.keySet().stream()
            .filter(term -> scores.get(term) > 0 && labels.ids.get(term) % hidden > 0)
            .sorted(
                Comparator.<Term, Float>comparing(scores::get)
                    .reversed()
                    .thenComparing(it -> !it.text().equals(search.name()))
                    .thenComparing(it -> it))
            .limit(wanted)
            .collect(Collectors.toSet());
    assertEquals(
        best,
        read(index.best(search, wanted, id -> Math.min(1, id % hidden), FREE)),
        words.toString());
    return covers(index, search.clause(), term -> scores.get(term) > 0, words.toString());
  }

  private int covers(IndexSnapshot index, Clause clause, Predicate<Term> matches, String search) {
    Candidates candidates = index.candidates(clause, random.nextBoolean(), FREE);
    if (candidates == null) {
      return 0;
    }
    Set<Term> found = read(candidates);
    assertEquals(
        List.of(),
        labels.ids.keySet().stream()
            .filter(term -> matches.test(term) && !found.contains(term))
            .toList(),
        search);
    return 1;
  }

  private Set<Term> read(Candidates candidates) {
    List<Term> all =
        IntStream.generate(candidates.read())
            .takeWhile(id -> id != Candidates.END)
            .mapToObj(labels.byId::get)
            .toList();
    assertEquals(all.size(), Set.copyOf(all).size());
    assertTrue(all.size() <= candidates.most());
    return Set.copyOf(all);
  }

  @Test
  void bestOfACommonWordAreFoundWithoutReadingTheRest() {
    IntStream.range(10_000, 30_000).forEach(number -> labels.intern(Term.string("gene " + number)));
    build(0);
    AtomicInteger reads = new AtomicInteger();
    labels.onRead = reads::incrementAndGet;
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      for (String words : List.of("gene", "ge*", "gane~", "gene 29999", "*")) {
        assertEquals(5, read(index.best(Search.of(Term.string(words)), 5, _ -> 1, FREE)).size());
        assertTrue(reads.getAndSet(0) < 100, words);
      }
    }
  }

  @Test
  void textWithACutWordIsExcludedOnlyByItsOwnWords() {
    labels.intern(Term.string("insulin " + "acgt".repeat(100)));
    build(1_000);
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      for (String words : List.of("insulin -*or*", "insulin -0*", "insulin -*acg*")) {
        assertEquals(1, compareSearch(index, Term.string(words)));
      }
    }
  }

  /** Lucene holds all words of a document in the heap. */
  @Test
  void hugeTextIsFoundThoughItsWordsAreNotIndexed() {
    String huge =
        IntStream.range(0, 100_000).mapToObj(it -> "w" + it).collect(Collectors.joining(" "));
    labels.intern(Term.string(huge));
    build(1_000);
    assertTrue(indexes.totals().bytes() < huge.length() / 3, indexes.totals().toString());
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      for (String words : List.of("w77777", "w7 -w8", "w7777* war*", "NOT w5", "v77777~1")) {
        compareSearch(index, Term.string(words));
      }
      Clause part = Substrings.of("7777 w77", false, false);
      assertTrue(read(index.candidates(part, true, FREE)).contains(Term.string(huge)));
    }
  }

  /** One step of Lucene's may pass millions of documents. A deadline is noticed only in a pause. */
  @Test
  void pausesWhileItPassesOverDocuments() {
    IntStream.range(10_000, 30_000)
        .forEach(number -> labels.intern(Term.string(number + (number % 2 == 0 ? " a" : " b"))));
    build(0);
    AtomicInteger pauses = new AtomicInteger();
    SearchBudget counted =
        new SearchBudget() {
          @Override
          public void pause() {
            pauses.incrementAndGet();
          }

          @Override
          public void reserve(long bytes) {}
        };
    try (IndexSnapshot index = indexes.snapshot(LABEL, 7)) {
      assertEquals(
          Set.of(), read(index.best(Search.of(Term.string("a AND b")), 5, _ -> 1, counted)));
    }
    assertTrue(pauses.get() >= 20, pauses + " pauses");
  }

  @Test
  void writeIsFoundWhileALoadWithTheSameObjectIsIndexed() {
    build(1_000);
    Term shared = Term.string("heparin");
    int id = labels.intern(shared);
    Set<Term> found = new HashSet<>();
    labels.onRead =
        () -> {
          labels.onRead = () -> {};
          labels.watcher.written(id);
          try (IndexSnapshot index = indexes.snapshot(LABEL, 8)) {
            found.addAll(read(index.candidates(Search.of(shared).clause(), false, FREE)));
          }
        };
    labels.watcher.staged(IntStream.concat(Arrays.stream(draw(500)), IntStream.of(id)).toArray());
    assertEquals(Set.of(shared), found);
  }

  @Test
  void isBuiltAfterASecondScanIfThereIsRoomAndGoesWhenThereIsNone() {
    draw(1_000);
    indexes.testsOf(LABEL).accept(labels.triples(LABEL));
    assertEquals(0, readyAfterReview(AMPLE));
    indexes.testsOf(LABEL).accept(labels.triples(LABEL));
    assertEquals(0, readyAfterReview(1_000));
    assertEquals(1, readyAfterReview(AMPLE));
    assertNull(indexes.snapshot(LABEL, 6));
    try (IndexSnapshot open = indexes.snapshot(LABEL, 7)) {
      assertEquals(0, readyAfterReview(1_000));
      compareSearch(open, Term.string("war*"));
    }
  }

  @Test
  void isDroppedOnceWritesCostMoreThanSearchesSave() {
    build(400);
    labels.watcher.staged(draw(30_000));
    indexes.served(LABEL, true);
    assertEquals(0, readyAfterReview(AMPLE));
  }

  @Test
  void failureToIndexALoadCostsOnlyTheIndex() {
    build(1_000);
    labels.onRead =
        () -> {
          throw new UncheckedIOException(new IOException("no space left"));
        };
    labels.watcher.staged(draw(500));
    assertNull(indexes.snapshot(LABEL, 8));
  }
}
