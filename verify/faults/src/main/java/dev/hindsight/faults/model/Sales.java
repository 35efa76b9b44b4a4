package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Sales in the second store, and the lists and areas that pick them in the first. They never
 * change, and their numbers are such that the baseline plan takes the {@link #SHORTCUTS}. The query
 * also counts a field's entries, so that its answer has a version.
 */
final class Sales {
  /** Those that it is built to take from two stores or more, as {@code /explain} names them. */
  static final List<String> SHORTCUTS =
      List.of(
          "aggregated in store",
          "distinct in store",
          "filtered in store",
          "side join across stores",
          "intersection across stores");

  static final int PLACES = 2;

  private static final int OF_LISTS = 0;
  private static final int OF_SALES = 1;
  private static final int SALES = 12_000;
  private static final int ITEMS = 400;
  private static final int LIST_ITEMS = 40;
  private static final int REGIONS = 32;
  private static final int AREAS = 100;
  private static final int AREA_ZONES = 2;
  private static final int ZONE_REGIONS = 6;
  private static final int NEIGHBOURS = 24;

  private static final List<Set<Integer>> NEAR =
      IntStream.range(0, ITEMS).mapToObj(item -> drawn(item, NEIGHBOURS, ITEMS)).toList();

  private Sales() {}

  static String query(long key) {
    return """
    SELECT ?r ?n {
      {SELECT ?r (COUNT(DISTINCT ?sale) AS ?n) {<~list/%1$d> <~lists> ?i.
        ?sale <~sold> ?i; <~region> ?r. ?zone <~inArea> <~area/%1$d>; <~covers> ?r} GROUP BY ?r}
      UNION {SELECT ?r (COUNT(*) AS ?n) {<~list/%1$d> <~lists> ?r.
        ?r <~near> ?j. ?j <~near> ?k. ?k <~near> ?r} GROUP BY ?r}
      UNION {SELECT ?r (COUNT(*) AS ?n) {<~field/%1$d> <~spans> ?r. ?e <~about> ?r} GROUP BY ?r}}"""
        .formatted(key);
  }

  /** The triples of the store in one of the first {@link #PLACES}. */
  static List<String> triples(int place) {
    List<String> triples = new ArrayList<>();
    for (int item = 0; item < ITEMS; item++) {
      if (place == OF_LISTS) {
        triples.add("<~list/%d> <~lists> <~item/%d>".formatted(item / LIST_ITEMS, item));
      }
      for (int other : NEAR.get(item)) {
        if (holdsNear(place, item, other)) {
          triples.add("<~item/%d> <~near> <~item/%d>".formatted(item, other));
        }
      }
    }
    for (int zone = 0; place == OF_LISTS && zone < AREAS * AREA_ZONES; zone++) {
      triples.add("<~zone/%d> <~inArea> <~area/%d>".formatted(zone, zone / AREA_ZONES));
      for (int region : regionsOf(zone)) {
        triples.add("<~zone/%d> <~covers> <~region/%d>".formatted(zone, region));
      }
    }
    for (int sale = 0; place == OF_SALES && sale < SALES; sale++) {
      triples.add("<~sale/%d> <~region> <~region/%d>".formatted(sale, sale % REGIONS));
      for (int item : itemsOf(sale)) {
        triples.add("<~sale/%d> <~sold> <~item/%d>".formatted(sale, item));
      }
    }
    return triples;
  }

  /** What its own triples add to an answer, for a token that may read the lists. */
  static void effects(View view, Homes homes, BiConsumer<View, Digest> effects) {
    int key = (int) view.key();
    IntPredicate shown = place -> homes.shows(view.hidden(), place);
    Set<Integer> covered =
        IntStream.range(key * AREA_ZONES, (key + 1) * AREA_ZONES)
            .boxed()
            .flatMap(zone -> regionsOf(zone).stream())
            .collect(Collectors.toSet());
    for (int sale = 0; shown.test(OF_SALES) && sale < SALES; sale++) {
      if (covered.contains(sale % REGIONS)
          && itemsOf(sale).stream().anyMatch(item -> item / LIST_ITEMS == key)) {
        effects.accept(view, Digest.ofRow("region/" + sale % REGIONS));
      }
    }
    for (int item = key * LIST_ITEMS; item < (key + 1) * LIST_ITEMS; item++) {
      for (int second : near(item, shown)) {
        for (int third : near(second, shown)) {
          if (near(third, shown).contains(item)) {
            effects.accept(view, Digest.ofRow("item/" + item));
          }
        }
      }
    }
  }

  private static List<Integer> near(int item, IntPredicate shown) {
    return NEAR.get(item).stream()
        .filter(
            other ->
                IntStream.range(0, PLACES).filter(shown).anyMatch(at -> holdsNear(at, item, other)))
        .toList();
  }

  /** A third of the pairs lie in both stores. */
  private static boolean holdsNear(int place, int item, int other) {
    return (item + other) % (PLACES + 1) != place;
  }

  private static Set<Integer> itemsOf(int sale) {
    return drawn(ITEMS + sale, 2, ITEMS);
  }

  private static Set<Integer> regionsOf(int zone) {
    return IntStream.range(0, ZONE_REGIONS)
        .mapToObj(at -> (zone * (ZONE_REGIONS - 1) + at) % REGIONS)
        .collect(Collectors.toSet());
  }

  private static Set<Integer> drawn(int seed, int count, int bound) {
    return new SplittableRandom(seed)
        .ints(0, bound)
        .distinct()
        .limit(count)
        .boxed()
        .collect(Collectors.toSet());
  }
}
