package dev.hindsight.compact;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.memory.Workers;
import dev.hindsight.compact.table.Load;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories, with chunks of a few rows, against sets of quads. */
class CompactStoreModelTest {
  private static final int STORES = 3;

  private record Row(int store, Quad quad) {}

  private record Staged(int store, Load load, Set<Quad> subtracted, Set<Quad> added) {}

  private record Open(long version, long stores, ShardView view) {}

  @TempDir Path folder;
  private Random random;
  private int subjects;
  private int graphs;
  private CompactStore store;
  private final List<Set<Row>> states = new ArrayList<>();
  private final List<Staged> staged = new ArrayList<>();
  private final List<Open> open = new ArrayList<>();
  private long oldest;

  static IntStream seeds() {
    int first = Integer.getInteger("seed", 1);
    return IntStream.range(first, first + Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyViewShowsItsVersion(int seed) throws IOException {
    random = new Random(seed * 0x9E37_79B9_7F4A_7C15L);
    subjects = pick(4, 40, 700);
    graphs = pick(1, 3, 50);
    Set<Row> first = new HashSet<>();
    try (Segments segments = new Segments(folder)) {
      for (int part = random.nextInt(5); part > 0; part--) {
        int id = random.nextInt(STORES);
        Set<Quad> quads = quads(pick(3, 100, 2500));
        segments.add(id, quads, false);
        quads.forEach(quad -> first.add(new Row(id, quad)));
      }
      store = CompactStore.build(segments.parts, new Workers(2, () -> {}), pick(8, 200, 5000));
    }
    states.add(first);
    boolean clears = random.nextBoolean();
    for (int step = 0; step < 80; step++) {
      switch (random.nextInt(16)) {
        case 0 -> stage();
        case 1 -> endLoad(clears);
        case 2, 3 -> {
          oldest = random.nextLong(oldest, states.size());
          store.settle(oldest);
        }
        case 4 -> open.add(anyView());
        case 5 -> reopen(random.nextInt(4) == 0);
        default -> apply(random.nextInt(STORES), clears, null);
      }
      Open view = anyView();
      check(view);
      view.view.close();
    }
    store.settle();
    store.close();
    for (Open view : open) {
      check(view);
      view.view.close();
    }
    assertTrue(store.isReleased());
  }

  private int pick(int... options) {
    return options[random.nextInt(options.length)];
  }

  private Term node() {
    int number = random.nextInt(4) == 0 ? random.nextInt(2) : random.nextInt(subjects);
    return switch (random.nextInt(8)) {
      case 0 -> Term.blank("b" + number);
      case 1 -> Term.iri("urn:sparse:" + number * 7919);
      default -> Term.iri("http://example.org/n/" + number);
    };
  }

  private Term predicate() {
    return Term.iri("urn:p" + random.nextInt(4));
  }

  private Term graph() {
    return Term.iri("urn:g" + random.nextInt(graphs));
  }

  private Quad quad() {
    Term subject = node();
    Term predicate = predicate();
    Term object =
        switch (predicate.text()) {
          case "urn:p0" -> Term.language("name of " + subject.text(), "en");
          case "urn:p1" -> Term.integer(Math.floorMod(subject.hashCode(), 3));
          default -> node();
        };
    return new Quad(subject, predicate, object, graph());
  }

  private Set<Quad> quads(int count) {
    return Stream.generate(this::quad)
        .limit(count)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Mostly quads that are there, some of them in another graph. */
  private Set<Quad> known(int count) {
    List<Row> rows = List.copyOf(states.getLast());
    Set<Quad> quads = quads(1);
    for (int i = 0; i < count && !rows.isEmpty(); i++) {
      Quad quad = rows.get(random.nextInt(Math.min(rows.size(), pick(5, 100_000)))).quad;
      quads.add(
          random.nextInt(3) > 0
              ? quad
              : new Quad(quad.subject(), quad.predicate(), quad.object(), graph()));
    }
    return quads;
  }

  private void stage() throws IOException {
    int id = random.nextInt(STORES);
    Set<Quad> subtracted = random.nextInt(3) == 0 ? known(pick(2, 200)) : Set.of();
    Set<Quad> added = random.nextBoolean() ? known(300) : quads(pick(2, 600));
    try (Segments segments = new Segments(folder).add(id, subtracted, true).add(id, added, false)) {
      staged.add(new Staged(id, store.stage(segments.parts, Workers.CALLER), subtracted, added));
    }
  }

  private void endLoad(boolean clears) {
    if (!staged.isEmpty()) {
      Staged load = staged.remove(random.nextInt(staged.size()));
      if (random.nextInt(4) == 0) {
        store.discard(load.load);
      } else {
        apply(load.store, clears, load);
      }
    }
  }

  private void apply(int id, boolean clears, Staged load) {
    List<Term> cleared =
        !clears || random.nextInt(load == null ? 10 : 2) > 0
            ? List.of()
            : List.of(random.nextInt(4) == 0 ? ShardChange.EVERY_GRAPH : graph());
    Set<Quad> deletes = known(pick(0, 4, 40));
    Set<Quad> inserts = random.nextBoolean() ? known(8) : quads(pick(1, 30));
    Set<Row> next = new LinkedHashSet<>(states.getLast());
    next.removeIf(
        row ->
            row.store == id
                && (cleared.contains(ShardChange.EVERY_GRAPH)
                    || cleared.contains(row.quad.graph())
                    || deletes.contains(row.quad)
                    || (load != null && load.subtracted.contains(row.quad))));
    Stream.concat(inserts.stream(), load == null ? Stream.of() : load.added.stream())
        .forEach(quad -> next.add(new Row(id, quad)));
    ShardChange change = ShardChange.of(cleared, List.copyOf(deletes), List.copyOf(inserts));
    assertEquals(states.size(), store.apply(id, change, load == null ? null : load.load));
    states.add(next);
  }

  private void reopen(boolean switches) throws IOException {
    store.save(folder.resolve("saved"));
    if (switches) {
      store.close();
      store = CompactStore.open(folder.resolve("saved"));
      staged.clear();
      oldest = store.appliedVersion();
      assertEquals(states.size() - 1, oldest);
    }
  }

  private Open anyView() {
    long version =
        random.nextBoolean() ? states.size() - 1 : random.nextLong(oldest, states.size());
    long stores = random.nextInt(3) > 0 ? -1 : random.nextInt(1 << STORES);
    return new Open(version, stores, store.view(version, stores));
  }

  private void check(Open at) {
    Reads reads = new Reads(at.view);
    Set<Quad> quads =
        states.get((int) at.version).stream()
            .filter(row -> (at.stores >>> row.store & 1) != 0)
            .map(Row::quad)
            .collect(Collectors.toSet());
    ShardView.Cursor cursor = at.view.cursor();
    if (random.nextBoolean()) {
      cursor.preferObjectOrder();
    }
    for (int i = 0; i < 6; i++) {
      checkPattern(reads, cursor, quads);
    }
    checkProbes(reads, cursor, quads);
  }

  private void checkPattern(Reads reads, ShardView.Cursor cursor, Set<Quad> quads) {
    Quad near = known(1).stream().reduce((_, last) -> last).orElseThrow();
    Term[] pattern = {near.subject(), near.predicate(), near.object()};
    Arrays.setAll(
        pattern, place -> random.nextInt(place == 1 ? 4 : 2) == 0 ? null : pattern[place]);
    Set<Term> inGraphs =
        random.nextInt(3) > 0
            ? null
            : Set.copyOf(List.of(near.graph(), random.nextBoolean() ? near.graph() : graph()));
    boolean withGraphs = random.nextBoolean();
    Set<Quad> expected =
        quads.stream()
            .filter(quad -> pattern[0] == null || pattern[0].equals(quad.subject()))
            .filter(quad -> pattern[1] == null || pattern[1].equals(quad.predicate()))
            .filter(quad -> pattern[2] == null || pattern[2].equals(quad.object()))
            .filter(quad -> inGraphs == null || inGraphs.contains(quad.graph()))
            .map(
                quad ->
                    withGraphs
                        ? quad
                        : new Quad(quad.subject(), quad.predicate(), quad.object(), quad.subject()))
            .collect(Collectors.toSet());
    if (Arrays.stream(pattern).anyMatch(term -> term != null && reads.id(term) == ShardView.ANY)) {
      assertEquals(Set.of(), expected);
      return;
    }
    int[] graphIds =
        inGraphs == null
            ? null
            : inGraphs.stream().mapToInt(reads::id).filter(id -> id != 0).sorted().toArray();
    Runnable seek =
        () -> {
          if (withGraphs) {
            cursor.seekQuads(
                reads.id(pattern[0]), reads.id(pattern[1]), reads.id(pattern[2]), graphIds);
          } else {
            cursor.seekTriples(
                reads.id(pattern[0]), reads.id(pattern[1]), reads.id(pattern[2]), graphIds);
          }
        };
    seek.run();
    assertTrue(cursor.estimate() >= (withGraphs ? Math.min(1, expected.size()) : expected.size()));
    List<Quad> found = reads.rest(cursor, withGraphs, pick(1, 7, 300));
    assertEquals(expected, Set.copyOf(found));
    assertEquals(expected.size(), found.size());
    seek.run();
    int passed = cursor.next(null, null, null, null, 0, pick(0, 0, 3));
    assertEquals(expected.size(), passed + cursor.skipAll());
    seek.run();
    cursor.skip(pick(1, 70, 400));
    assertTrue(expected.containsAll(reads.rest(cursor, withGraphs, 5)));
    checkParts(reads, cursor, seek, withGraphs, found);
    checkObjectCounts(reads, cursor, seek, found);
  }

  private void checkParts(
      Reads reads, ShardView.Cursor cursor, Runnable seek, boolean withGraphs, List<Quad> all) {
    seek.run();
    long[] parts = cursor.split(pick(1, 10, 200));
    cursor.skipObjects(
        (objects, count) -> IntStream.range(0, count).forEach(i -> objects[i] *= objects[i] % 2));
    List<Quad> found = new ArrayList<>();
    for (long part : parts) {
      seek.run();
      cursor.restrict(part);
      found.addAll(reads.rest(cursor, withGraphs, 40));
    }
    cursor.skipObjects((_, _) -> {});
    assertEquals(found.size(), Set.copyOf(found).size());
    assertTrue(Set.copyOf(all).containsAll(found));
    Predicate<Quad> wanted = quad -> parts.length > 0 && reads.id(quad.object()) % 2 == 1;
    assertEquals(all.stream().filter(wanted).count(), found.stream().filter(wanted).count());
  }

  private void checkObjectCounts(
      Reads reads, ShardView.Cursor cursor, Runnable seek, List<Quad> all) {
    Map<Term, Long> counted = new HashMap<>();
    int[] objects = new int[pick(1, 100)];
    int[] counts = new int[objects.length];
    seek.run();
    long[] parts = cursor.split(pick(2, 1000));
    for (int part = 0; part < Math.max(1, parts.length); part++) {
      seek.run();
      if (parts.length > 0) {
        cursor.restrict(parts[part]);
      }
      for (int size = objects.length; size == objects.length; ) {
        size = cursor.nextObjects(objects, counts);
        for (int i = 0; i < size; i++) {
          counted.merge(reads.term(objects[i]), (long) counts[i], Long::sum);
        }
      }
    }
    assertEquals(
        all.stream().collect(Collectors.groupingBy(Quad::object, Collectors.counting())), counted);
  }

  /** Many rows against one subject or object: each looked up, and each tested in its one list. */
  private void checkConstant(Reads reads, ShardView.Cursor cursor, Set<Quad> quads) {
    if (quads.isEmpty()) {
      return;
    }
    Quad given = quads.iterator().next();
    for (boolean bySubject : new boolean[] {true, false}) {
      Function<Quad, Term> fixed = bySubject ? Quad::subject : Quad::object;
      Function<Quad, Term> varying = bySubject ? Quad::object : Quad::subject;
      int[] column =
          Stream.generate(() -> quads)
              .limit(ShardView.Cursor.PREPARED)
              .flatMap(Set::stream)
              .limit(ShardView.Cursor.PREPARED)
              .map(varying)
              .mapToInt(reads::id)
              .toArray();
      Set<Integer> matching =
          quads.stream()
              .filter(
                  quad ->
                      quad.predicate().equals(given.predicate())
                          && fixed.apply(quad).equals(fixed.apply(given)))
              .map(varying)
              .map(reads::id)
              .collect(Collectors.toSet());
      int[] pattern = {0, reads.id(given.predicate()), 0, 0};
      pattern[bySubject ? 0 : 2] = reads.id(fixed.apply(given));
      cursor.prepare(
          pattern, bySubject ? null : column, bySubject ? column : null, 0, column.length);
      ShardView.Stretch stretch = Objects.requireNonNull(cursor.stretch(0, false, 1 << 20));
      int[] rows = new int[stretch.mostMatches()];
      assertArrayEquals(
          IntStream.range(0, column.length).filter(row -> matching.contains(column[row])).toArray(),
          Arrays.copyOf(rows, stretch.read(null, rows, 0)));
      cursor.prepare(pattern, null, null, 0, 1);
      if (cursor.matchesOf(0) >= 0) {
        int[] list = new int[cursor.matchesOf(0)];
        cursor.readMatches(0, 0, list, 0, list.length / 2);
        cursor.readMatches(0, list.length / 2, list, list.length / 2, list.length);
        assertEquals(matching.stream().sorted().toList(), IntStream.of(list).boxed().toList());
        for (int value : column) {
          assertEquals(matching.contains(value), cursor.hasMatch(0, value));
        }
      }
    }
  }

  private void checkProbes(Reads reads, ShardView.Cursor cursor, Set<Quad> quads) {
    checkConstant(reads, cursor, quads);
    Term predicate = predicate();
    List<Quad> rows = new ArrayList<>(known(50));
    rows.add(1, rows.getFirst());
    rows.removeIf(quad -> reads.id(quad.subject()) == 0 || reads.id(quad.object()) == 0);
    int ends = 1 + random.nextInt(3);
    int[] subjectIds =
        (ends & 1) == 0 ? null : rows.stream().mapToInt(quad -> reads.id(quad.subject())).toArray();
    int[] objectIds =
        (ends & 2) == 0 ? null : rows.stream().mapToInt(quad -> reads.id(quad.object())).toArray();
    if (quads.stream().noneMatch(quad -> quad.predicate().equals(predicate))) {
      return;
    }
    boolean oneEach = random.nextInt(4) == 0;
    List<List<Term>> found =
        Stream.<List<Term>>generate(ArrayList::new).limit(rows.size()).toList();
    cursor.prepare(new int[] {0, reads.id(predicate), 0, 0}, subjectIds, objectIds, 0, rows.size());
    for (int row = 0; row < rows.size(); ) {
      ShardView.Stretch stretch = cursor.stretch(row, oneEach, pick(3, 1 << 20));
      if (stretch != null) {
        int[] values = new int[stretch.mostMatches()];
        int[] origins = new int[values.length];
        for (int i = 0, end = stretch.read(values, origins, 0); i < end; i++) {
          found.get(origins[i]).add(reads.term(values[i]));
        }
        row = stretch.endRow();
      }
    }
    List<Quad> own = quads.stream().filter(quad -> quad.predicate().equals(predicate)).toList();
    for (int row = 0; row < rows.size(); row++) {
      Quad key = rows.get(row);
      Set<Term> expected =
          own.stream()
              .filter(quad -> subjectIds == null || quad.subject().equals(key.subject()))
              .filter(quad -> objectIds == null || quad.object().equals(key.object()))
              .map(quad -> subjectIds == null ? quad.subject() : quad.object())
              .collect(Collectors.toSet());
      assertEquals(oneEach ? Math.min(1, expected.size()) : expected.size(), found.get(row).size());
      assertTrue(expected.containsAll(found.get(row)));
      assertEquals(found.get(row).size(), Set.copyOf(found.get(row)).size());
    }
  }
}
