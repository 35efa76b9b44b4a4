package dev.hindsight.compact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermSpelling;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Terms of every spelling come back as they went in, by each way into a copy. */
class DictionaryTest {
  private static final Term PREDICATE = Term.iri("urn:p");

  @TempDir Path folder;
  private final Random random = new Random(Long.getLong("seed", 1));

  private List<Term> terms(int each) {
    String page = "word ".repeat(4000);
    List<IntFunction<Term>> kinds =
        List.of(
            n -> Term.iri("http://example.org/fixed/DB%07d".formatted(n)),
            n -> Term.iri("http://example.org/natural/" + n),
            n -> Term.iri("http://example.org/gaps/" + (n * 37L + random.nextInt(37)) + "/about"),
            _ -> Term.iri("urn:uuid:" + new UUID(random.nextLong(), random.nextLong())),
            _ -> Term.iri("http://example.org/hash/" + Integer.toHexString(random.nextInt())),
            n -> Term.iri("http://example.org/" + "deep/".repeat(80) + n),
            n -> Term.blank("b" + Integer.toString(n, 36)),
            n -> Term.integer(n - 500),
            n -> Term.of(TermKind.INTEGER, "+00" + n),
            _ -> Term.of(TermKind.DECIMAL, random.nextInt(1000) + "." + random.nextInt(1000)),
            n -> Term.of(TermKind.DATE, LocalDate.ofEpochDay(n).toString()),
            n -> Term.language("größe \"" + random.nextInt(50) + "\" 薬 of\0 " + n, "de"),
            n -> Term.string("a".repeat(n % 300)),
            n -> Term.string(n % 50 == 0 ? page + n : ""),
            n -> Term.wrap(new byte[] {TermKind.STRING.tag(), 'z', (byte) (n >>> 8), (byte) n}));
    return kinds.stream()
        .flatMap(kind -> IntStream.range(0, each).mapToObj(kind))
        .distinct()
        .toList();
  }

  private static List<Quad> quadsOf(List<Term> terms) {
    return terms.stream().map(term -> new Quad(PREDICATE, PREDICATE, term, PREDICATE)).toList();
  }

  private CompactStore build(List<Term> terms) throws IOException {
    try (Segments segments = new Segments(folder)) {
      segments.add(0, quadsOf(terms.subList(0, terms.size() * 2 / 3)), false);
      segments.add(1, quadsOf(terms.subList(terms.size() / 3, terms.size())), false);
      return CompactStore.build(segments.parts, new Workers(2, () -> {}));
    }
  }

  private static void assertHolds(CompactStore store, Collection<Term> terms) {
    try (ShardView view = store.view(store.appliedVersion(), -1)) {
      Reads reads = new Reads(view);
      for (Term term : terms) {
        assertEquals(term, reads.term(reads.id(term)));
      }
      ShardView.Cursor cursor = view.cursor();
      cursor.seekTriples(0, reads.id(PREDICATE), 0, null);
      // A term with two ids would make two triples.
      assertEquals(Set.copyOf(terms).size(), cursor.skipAll());
    }
  }

  /** A format that marks where the text starts, and cannot carry a quote or a z. */
  private static final TermSpelling MARKED =
      new TermSpelling() {
        @Override
        public byte[] opening(Slice term) {
          byte[] opening = Arrays.copyOfRange(term.array(), term.offset(), term.textOffset() + 1);
          opening[opening.length - 1] = '>';
          return opening;
        }

        @Override
        public boolean isPlain(byte[] text, int start, int end) {
          return IntStream.range(start, end).noneMatch(at -> text[at] == '"' || text[at] == 'z');
        }
      };

  /** False if the view has no quick way to spell the term. It fails on a wrong spelling. */
  private static boolean isSpelledRightly(ShardView view, int id) {
    byte[] room = new byte[3 + TermSpelling.ROOM_BYTES];
    int end = view.spell(id, MARKED, room, 3);
    if (end >= 0) {
      Slice term = new Slice();
      view.read(id, term);
      assertTrue(MARKED.isPlain(term.array(), term.textOffset(), term.end()));
      assertEquals(
          new String(MARKED.opening(term), ISO_8859_1)
              + new String(
                  term.array(), term.textOffset(), term.end() - term.textOffset(), ISO_8859_1),
          new String(room, 3, end - 3, ISO_8859_1));
    }
    return end >= 0;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 130, 18_000})
  void aBuildNumbersTermsInOrderAndFindsNoOthers(int each) throws IOException {
    List<Term> all = terms(each);
    Map<Boolean, List<Term>> held =
        all.stream()
            .collect(
                Collectors.partitioningBy(
                    term -> term.text().contains("fixed") || random.nextInt(9) > 0));
    try (CompactStore store = build(held.get(true));
        ShardView view = store.view(0, -1)) {
      assertHolds(store, held.get(true));
      Reads reads = new Reads(view);
      int[] ids = IntStream.rangeClosed(1, view.sortedTerms().count()).toArray();
      List<Term> byId =
          Arrays.stream(ids).mapToObj(reads::term).filter(term -> !term.equals(PREDICATE)).toList();
      assertEquals(held.get(true).stream().sorted().toList(), byId);
      long spelled = Arrays.stream(ids).filter(id -> isSpelledRightly(view, id)).count();
      assertTrue(each < 1000 || spelled > ids.length / 3, spelled + " of " + ids.length);
      view.warmReads(ids, ids.length);
      held.get(false).forEach(term -> assertEquals(0, reads.id(term), term::toString));
    }
  }

  @Test
  void writesTellNewTermsFromTheirNeighboursInTheBuild() throws IOException {
    List<Term> all = new ArrayList<>(terms(3000).stream().sorted().toList());
    // So runs of new terms lie between those of the build, and at both ends.
    List<Term> built =
        IntStream.range(0, all.size()).filter(at -> at % 200 == 100).mapToObj(all::get).toList();
    try (CompactStore store = build(built)) {
      for (Term term : all) {
        store.apply(0, ShardChange.of(List.of(), List.of(), quadsOf(List.of(term))), null);
      }
      assertHolds(store, all);
    }
  }

  @Test
  void aStemIsLackingOnlyUntilTheBuildALoadOrAWriteBringsOneOfItsTerms() throws IOException {
    List<Term> loaded = IntStream.range(0, 300).mapToObj(n -> Term.iri("urn:loaded/" + n)).toList();
    try (CompactStore store = build(List.of(Term.iri("urn:built/12345"), Term.iri("urn:z")));
        Segments segments = new Segments(folder).add(2, quadsOf(loaded), false)) {
      List<Quad> written = quadsOf(List.of(Term.iri("urn:written/12345")));
      store.apply(0, ShardChange.of(List.of(), List.of(), written), null);
      store.apply(2, ShardChange.NONE, store.stage(segments.parts, new Workers(1, () -> {})));

      try (ShardView view = store.view(store.appliedVersion(), -1)) {
        assertEquals(
            List.of("urn:built/13", "urn:absent/12"),
            Stream.of(
                    "urn:built/12",
                    "urn:built/13",
                    "urn:loaded/",
                    "urn:written/12",
                    "urn:absent/12")
                .filter(stem -> view.lacksNumbered(new Slice().set(Term.iri(stem))))
                .toList());
      }
    }
  }

  @Test
  void aTermThatIsWrittenWhileALoadBringsItHasOneId() throws IOException {
    List<Term> all = new ArrayList<>(terms(8000));
    Collections.shuffle(all, random);
    Iterator<Term> written = all.iterator();
    try (CompactStore store = build(all.subList(all.size() - 9000, all.size()));
        Segments segments = new Segments(folder).add(2, quadsOf(all), false)) {
      Runnable write =
          () -> {
            for (int i = 0; i < 50 && written.hasNext(); i++) {
              store.apply(
                  0, ShardChange.of(List.of(), List.of(), quadsOf(List.of(written.next()))), null);
            }
          };
      store.apply(2, ShardChange.NONE, store.stage(segments.parts, new Workers(1, write)));
      assertHolds(store, all);
    }
  }

  @Test
  void termsOfManySmallLoadsHaveOneIdEachAndKeepItWhenSaved() throws IOException {
    List<Term> all = new ArrayList<>(terms(2000));
    Collections.shuffle(all, random);
    int each = all.size() / 40;
    try (CompactStore store = build(all.subList(0, each))) {
      for (int from = 0; from < all.size(); from += each) {
        List<Term> some = all.subList(from, Math.min(all.size(), from + 2 * each));
        try (Segments segments = new Segments(folder).add(0, quadsOf(some), false)) {
          store.apply(0, ShardChange.NONE, store.stage(segments.parts, Workers.CALLER));
        }
      }
      assertHolds(store, all);
      store.save(folder.resolve("saved"));
    }
    try (CompactStore store = CompactStore.open(folder.resolve("saved"))) {
      long before = store.wornBytes();
      store.apply(0, ShardChange.of(List.of(), List.of(), quadsOf(all)), null);
      assertEquals(before, store.wornBytes());
      assertHolds(store, all);
    }
  }

  @Test
  void aFewLongerNamesAmongNumberedOnesTakeOnlyTheirOwnRoom() throws IOException {
    List<Term> all = new ArrayList<>();
    IntStream.range(0, 50_000).forEach(n -> all.add(Term.iri("urn:entry:%06d".formatted(n))));
    long numberedBytes;
    try (CompactStore store = build(all)) {
      numberedBytes = store.bytes();
    }
    IntStream.range(0, 250)
        .forEach(n -> all.add(Term.iri("urn:entry:%06d-variant-%d".formatted(200 * n, 37 * n))));
    try (CompactStore store = build(all)) {
      assertTrue(store.bytes() - numberedBytes < 250 * 100, store.bytes() + " of " + numberedBytes);
    }
  }

  @Test
  void writtenTermsKeepTheirIdsWhenPackedAndSaved() throws IOException {
    List<Term> all = new ArrayList<>(terms(4000));
    IntStream.range(0, 90).forEach(n -> all.add(Term.string(n + "long".repeat(16_000))));
    Collections.shuffle(all, random);
    try (CompactStore store = build(List.of())) {
      quadsOf(all)
          .forEach(
              quad -> store.apply(0, ShardChange.of(List.of(), List.of(), List.of(quad)), null));
      long before = store.wornBytes();
      store.settle();
      assertTrue(store.wornBytes() < before);
      assertHolds(store, all);
      store.save(folder.resolve("saved"));
    }
    try (CompactStore store = CompactStore.open(folder.resolve("saved"))) {
      all.add(Term.string("one more"));
      store.apply(
          0,
          ShardChange.of(List.of(), List.of(), quadsOf(List.of(all.getFirst(), all.getLast()))),
          null);
      assertHolds(store, all);
    }
  }

  @Test
  void damageToAnySavedFileIsNoticed() throws IOException {
    try (CompactStore store = build(terms(9000))) {
      List<Path> files = store.save(folder.resolve("saved"));
      assertTrue(files.size() > 1);
      for (Path file : files) {
        byte[] sound = Files.readAllBytes(file);
        byte[] flipped = sound.clone();
        flipped[random.nextInt(flipped.length)] ^= 4;
        for (byte[] damaged :
            List.of(flipped, Arrays.copyOf(sound, sound.length - 1), new byte[0])) {
          Files.write(file, damaged);
          assertThrows(IOException.class, () -> CompactStore.open(folder.resolve("saved")));
        }
        Files.write(file, sound);
      }
    }
  }

  @Test
  void longerNamesAmongNumberedOnesAreFoundWhereverTheyLieAlsoOnceSaved() throws IOException {
    for (int step : List.of(1, 3)) {
      List<Term> all = new ArrayList<>();
      IntStream.range(1, 20_000)
          .forEach(n -> all.add(Term.iri("urn:entry:%06d".formatted(step * n))));
      all.add(Term.iri("urn:entry:000000-variant-0"));
      all.add(Term.iri("urn:entry:%06d-variant-1".formatted(step * 20_000)));
      for (int n = 0; n < 300; n++) {
        all.add(Term.iri("urn:entry:%06d-variant-%d".formatted(1 + n / 2 * 97, 37 * n)));
      }
      try (CompactStore store = build(all)) {
        assertHolds(store, all);
        store.save(folder.resolve("saved" + step));
      }
      try (CompactStore store = CompactStore.open(folder.resolve("saved" + step));
          ShardView view = store.view(0, -1)) {
        assertHolds(store, all);
        byte[] absent = Term.iri("urn:entry:000001-variant-1").bytes();
        assertEquals(ShardView.ANY, view.find(absent, 0, absent.length));
      }
    }
  }
}
