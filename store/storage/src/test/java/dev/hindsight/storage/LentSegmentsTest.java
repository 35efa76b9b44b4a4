package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.QuadSource;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.TermScan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is read of a shard's lent segments must be what the shard holds. */
class LentSegmentsTest {
  private static final int PREDICATES = 8;
  private static final int SCANNED_TERMS = 20_011;
  private static final Term FIRST = Term.iri("urn:p0");

  private final Random random = new Random(Long.getLong("seed", 1));
  private final Set<Quad> model = new HashSet<>();
  private final AtomicLong fetched = new AtomicLong();
  private final AtomicLong requests = new AtomicLong();

  /** The bytes that were waited for with no later request under way. */
  private final AtomicLong awaited = new AtomicLong();

  /** The longest chain of requests, of which each was sent after the one before was awaited. */
  private final AtomicLong roundTrips = new AtomicLong();

  private long sourceBytes;
  private boolean asksUsage;
  private int usageRequests;

  @TempDir Path folder;

  @Test
  void laterDeletionsAndClearsAreLeftOut() throws IOException {
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      for (int version = 1; version <= 16; version++) {
        List<Term> cleared = version % 5 == 0 ? List.of(graph()) : List.of();
        cleared = version == 13 ? List.of(ShardChange.EVERY_GRAPH) : cleared;
        List<Quad> subtracted = version % 7 == 0 ? draw(500, 60) : List.of();
        List<Quad> added = version % 4 == 1 ? draw(20_000 / version, 60) : List.of();
        apply(
            store,
            version,
            ShardChange.of(cleared, draw(100, 60), draw(100, 60)),
            subtracted,
            added);
        if (version % 3 == 0) {
          store.flush();
        }
        for (Predicate<Term> wanted :
            List.<Predicate<Term>>of(_ -> true, FIRST::equals, _ -> false)) {
          assertEquals(held(wanted), read(store, wanted, false));
          assertEquals(held(wanted), read(store, wanted, true));
        }
      }
    }
  }

  @Test
  void littleIsFetchedOfOtherPredicates() throws IOException {
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      apply(store, 1, ShardChange.NONE, List.of(), draw(400_000, 2_000));
      store.flush();
      assertEquals(held(FIRST::equals), read(store, FIRST::equals, true));
      assertTrue(fetched.get() < store.diskBytes() / 3, fetched + " of " + store.diskBytes());
    }
  }

  @Test
  void aLenderSaysWhichTermsAreUsedSoThatNoRowIsFetchedTwice() throws IOException {
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      apply(store, 1, ShardChange.NONE, List.of(), draw(1_000_000, 1_500_000));
      store.flush();
      Set<Quad> wanted = held(FIRST::equals);
      assertEquals(wanted, read(store, FIRST::equals, true));
      long unaided = fetched.getAndSet(0);
      asksUsage = true;
      assertEquals(wanted, read(store, FIRST::equals, true));
      assertTrue(usageRequests > 1, "the answer fits in one piece");
      assertTrue(fetched.get() < unaided, fetched + " against " + unaided);
    }
  }

  @Test
  void aScanFollowsTermsOfAnyLengthThatBeginAlike() throws IOException {
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      List<Quad> quads = new ArrayList<>();
      for (int i = 0; i < 5_000; i++) {
        int start = i % 100 == 0 ? 70_000 : random.nextInt(4) * random.nextInt(120);
        Term object = Term.iri("urn:" + "a".repeat(start) + "b".repeat(random.nextInt(20)) + i % 7);
        quads.add(new Quad(FIRST, Term.iri("urn:p" + i % 2), object, graph()));
      }
      apply(store, 1, ShardChange.NONE, List.of(), quads);
      store.flush();
      assertEquals(held(_ -> true), read(store, _ -> true, false));
      assertEquals(held(FIRST::equals), read(store, FIRST::equals, true));
    }
  }

  @Test
  void onlyASegmentWithWantedRowsTakesMemoryForItsTermsAndThatIsCounted() throws IOException {
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      apply(store, 1, ShardChange.NONE, List.of(), draw(30_000, 8_000));
      store.flush();
      assertEquals(Set.of(), read(store, _ -> false, false));
      assertTrue(sourceBytes < 100, sourceBytes + " bytes");
      assertEquals(held(FIRST::equals), read(store, FIRST::equals, false));
      assertTrue(sourceBytes > 15_000 / Byte.SIZE, sourceBytes + " bytes");
    }
  }

  @Test
  void aScanAsksForPagesBeforeItNeedsThem() throws IOException {
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      List<Quad> quads =
          Stream.generate(() -> Term.iri("urn:" + (random.nextLong() + "/").repeat(10)))
              .limit(30_000)
              .map(subject -> new Quad(subject, FIRST, FIRST, graph()))
              .toList();
      apply(store, 1, ShardChange.NONE, List.of(), quads);
      store.flush();
      assertEquals(held(_ -> true), read(store, _ -> true, false));
      assertTrue(awaited.get() < fetched.get() / 4, awaited + " of " + fetched);
    }
  }

  @Test
  void aSmallSegmentTakesOneRoundTrip() throws IOException {
    try (ShardStore store = ShardStore.open(folder.resolve("shard"))) {
      apply(store, 1, ShardChange.NONE, List.of(), draw(30_000, 2_000));
      store.flush();
      assertEquals(held(_ -> true), read(store, _ -> true, false));
      assertTrue(requests.get() > 1, "the segment fits in one request");
      assertEquals(1, roundTrips.get());
    }
  }

  private Set<Quad> held(Predicate<Term> wanted) {
    return model.stream().filter(it -> wanted.test(it.predicate())).collect(Collectors.toSet());
  }

  private void apply(
      ShardStore store, long version, ShardChange small, List<Quad> subtracted, List<Quad> added)
      throws IOException {
    store.apply(version, small.withSegments(files(subtracted), files(added)));
    List<Term> cleared = small.clearedGraphs();
    model.removeIf(it -> cleared.contains(it.graph()) || cleared.contains(ShardChange.EVERY_GRAPH));
    Stream.concat(subtracted.stream(), small.deletes().stream()).forEach(model::remove);
    model.addAll(added);
    model.addAll(small.inserts());
  }

  private List<Path> files(List<Quad> quads) throws IOException {
    return quads.isEmpty() ? List.of() : Quads.build(folder, 1 << 26, quads).files();
  }

  private Term graph() {
    return Term.iri("urn:g" + random.nextInt(3));
  }

  private List<Quad> draw(int count, int nodes) {
    return Stream.generate(
            () ->
                new Quad(
                    Term.iri("urn:s" + random.nextInt(nodes)),
                    Term.iri("urn:p" + random.nextInt(PREDICATES)),
                    Term.integer(random.nextInt(nodes)),
                    graph()))
        .limit(count)
        .toList();
  }

  private Set<Quad> read(ShardStore store, Predicate<Term> wanted, boolean backward)
      throws IOException {
    Set<Quad> quads = new HashSet<>();
    try (StoredView view = store.view(store.appliedVersion());
        LentSegments lent = view.lend(folder);
        RemoteSegments remote = new RemoteSegments(4 << 20)) {
      for (int number = 0; number < lent.outlines().size(); number++) {
        int segment = number;
        RemoteSegments.Fetcher fetcher =
            (deletedRows, offset, length) -> {
              fetched.addAndGet(length);
              long asked = requests.incrementAndGet();
              long trip = roundTrips.get() + 1;
              return () -> {
                roundTrips.accumulateAndGet(trip, Math::max);
                awaited.addAndGet(requests.get() == asked ? length : 0);
                return lent.read(segment, deletedRows, offset, length);
              };
            };
        RemoteSegments.UsageFetcher usage =
            (predicates, offset) ->
                () -> {
                  usageRequests++;
                  return lent.readUsedTerms(segment, predicates, offset);
                };
        read(
            remote.open(lent.outlines().get(number), wanted, fetcher, asksUsage ? usage : null),
            backward,
            quads);
      }
      sourceBytes = remote.sourceBytes();
    }
    return quads;
  }

  private static void read(QuadSource source, boolean backward, Set<Quad> into) {
    Term[] terms = new Term[source.termCount() + 1];
    for (int first = 1; first < terms.length; first += SCANNED_TERMS) {
      int end = Math.min(terms.length, first + SCANNED_TERMS);
      TermScan scan = source.scan(first, end);
      byte[] last = {};
      for (int ordinal = first; ordinal < end; ordinal++) {
        int shared = scan.next();
        byte[] term = Arrays.copyOf(scan.bytes(), scan.length());
        assertEquals(Arrays.mismatch(last, term), shared);
        terms[ordinal] = Term.wrap(term);
        last = term;
      }
      Slice term = new Slice();
      source.terms().read(end - 1, term);
      assertEquals(terms[end - 1], term.toTerm());
    }
    int[] graphs = source.graphs();
    int[][] columns = new int[3][100];
    for (int predicate : source.predicates()) {
      int middle = source.keyAt(predicate, backward, source.quadsOf(predicate) / 2);
      for (int[] keys :
          new int[][] {{1, middle / 2 + 1}, {middle / 2 + 1, middle}, {middle, terms.length}}) {
        QuadSource.RowReader rows = source.rows(predicate, backward, keys[0], keys[1]);
        for (int count; (count = rows.next(columns[0], columns[1], columns[2])) > 0; ) {
          assertTrue(columns[0][0] >= keys[0] && columns[0][count - 1] < keys[1]);
          for (int row = 0; row < count; row++) {
            into.add(
                new Quad(
                    terms[columns[backward ? 1 : 0][row]],
                    terms[predicate],
                    terms[columns[backward ? 0 : 1][row]],
                    terms[graphs[columns[2][row]]]));
          }
        }
      }
    }
  }
}
