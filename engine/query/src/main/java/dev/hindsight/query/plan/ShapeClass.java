package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * How heavy a query's constants are: three bits for each of its first constants that stand in a
 * pattern. Weight w means about 8^w triples, and 0 an ordinary constant.
 */
public final class ShapeClass {
  /** Marks the class of queries that run wholly on a serving copy, where other plans are best. */
  public static final long ON_COPY = 1L << 60;

  private static final int BITS = 3;
  private static final int MAX_WEIGHT = (1 << BITS) - 1;
  private static final int MAX_PLACES = Long.numberOfTrailingZeros(ON_COPY) / BITS;

  record Place(int item, Term predicate, boolean subject, int parameter) {}

  /** For each place of an outline, its parameter and the terms that are heavy there. */
  record Scales(long epoch, int[] parameters, HeavyTerms[] heavy) {
    static Scales of(List<Place> places, Catalog catalog, long stores) {
      CountSums tallies = CountSums.of(catalog);
      HeavyTerms[] heavy = new HeavyTerms[places.size()];
      for (int place = 0; place < heavy.length; place++) {
        CountSums.Tally tally = tallies.tally(places.get(place).predicate, stores);
        heavy[place] = places.get(place).subject ? tally.heavySubjects() : tally.heavyObjects();
      }
      return new Scales(
          catalog.statisticsEpoch(), places.stream().mapToInt(Place::parameter).toArray(), heavy);
    }
  }

  private ShapeClass() {}

  public static long of(QueryBlocks blocks, Term[] parameters, Catalog catalog) {
    Scales scales = blocks.scales;
    if (scales == null || scales.epoch < catalog.statisticsEpoch()) {
      scales = Scales.of(blocks.classPlaces(), catalog, -1L);
      blocks.scales = scales;
    }
    return of(scales, parameters);
  }

  /** The class by the counts of some stores alone. */
  static long within(long stores, QueryBlocks blocks, Term[] parameters, Catalog catalog) {
    return of(Scales.of(blocks.classPlaces(), catalog, stores), parameters);
  }

  private static long of(Scales scales, Term[] parameters) {
    long shapeClass = 0;
    for (int place = 0; place < scales.heavy.length; place++) {
      shapeClass |=
          (long) scales.heavy[place].weightOf(parameters[scales.parameters[place]])
              << (BITS * place);
    }
    return shapeClass;
  }

  /** The weights in order, such as "0.3". */
  public static String describe(long shapeClass) {
    StringJoiner text = new StringJoiner(".");
    long rest = shapeClass & ~ON_COPY;
    do {
      text.add(Long.toString(rest & MAX_WEIGHT));
      rest >>>= BITS;
    } while (rest != 0);
    return text + (isOnCopy(shapeClass) ? " on a copy" : "");
  }

  /** What {@link #describe} stands for, in words. Parameters show as $n. */
  public static String meaning(QueryBlocks blocks, long shapeClass) {
    StringJoiner text = new StringJoiner("; ").setEmptyValue("no constant has many triples");
    for (Place place : blocks.classPlaces()) {
      int weight = weight(blocks, shapeClass, place.item, place.subject);
      long least = 1L << (3 * weight);
      if (weight > 0) {
        text.add(
            "$%d is the %s of %d %s triples of %s"
                .formatted(
                    place.parameter + 1,
                    place.subject ? "subject" : "object",
                    least,
                    weight == MAX_WEIGHT ? "or more" : "to " + (8 * least - 1),
                    place.predicate));
      }
    }
    return text + (isOnCopy(shapeClass) ? "; a serving copy holds all that is read" : "");
  }

  public static boolean isOnCopy(long shapeClass) {
    return (shapeClass & ON_COPY) != 0;
  }

  static int weight(long degree) {
    return Math.min(MAX_WEIGHT, (Long.SIZE - 1 - Long.numberOfLeadingZeros(degree | 1)) / 3);
  }

  static int weight(QueryBlocks blocks, long shapeClass, int item, boolean subject) {
    List<Place> places = blocks.classPlaces();
    for (int i = 0; i < places.size(); i++) {
      if (places.get(i).item == item && places.get(i).subject == subject) {
        return (int) (shapeClass >>> (BITS * i)) & MAX_WEIGHT;
      }
    }
    return 0;
  }

  static List<Place> places(List<Item> items) {
    List<Place> places = new ArrayList<>();
    for (Item item : items) {
      if (item.operation()
          instanceof Pattern(var subject, Operand.Constant(Term predicate), var object, _)) {
        if (subject instanceof Operand.Parameter(int index)) {
          places.add(new Place(item.id(), predicate, true, index));
        }
        if (object instanceof Operand.Parameter(int index)) {
          places.add(new Place(item.id(), predicate, false, index));
        }
      }
    }
    return List.copyOf(places.subList(0, Math.min(MAX_PLACES, places.size())));
  }
}
