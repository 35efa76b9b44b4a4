package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * How heavy a query's constants are: three bits for each of its first constants that stand in a
 * pattern. Weight w means about 8^w triples, and 0 an ordinary constant.
 */
public final class ShapeClass {
  private static final int BITS = 3;
  private static final int MAX_WEIGHT = (1 << BITS) - 1;
  private static final int MAX_PLACES = Long.SIZE / BITS;

  record Place(int item, Term predicate, boolean subject, int parameter) {}

  private ShapeClass() {}

  public static long of(Outline outline, Term[] parameters, Catalog catalog) {
    Tallies tallies = Tallies.of(catalog);
    long shapeClass = 0;
    int shift = 0;
    for (Place place : outline.classPlaces()) {
      Counts counts = tallies.total(place.predicate);
      long degree =
          (place.subject ? counts.subjects() : counts.objects())
              .heavyDegree(parameters[place.parameter].hash());
      shapeClass |= (long) weight(degree) << shift;
      shift += BITS;
    }
    return shapeClass;
  }

  /** The weights in order, such as "0.3". */
  public static String describe(long shapeClass) {
    StringJoiner text = new StringJoiner(".");
    long rest = shapeClass;
    do {
      text.add(Long.toString(rest & MAX_WEIGHT));
      rest >>>= BITS;
    } while (rest != 0);
    return text.toString();
  }

  static int weight(long degree) {
    return Math.min(MAX_WEIGHT, (Long.SIZE - 1 - Long.numberOfLeadingZeros(degree | 1)) / 3);
  }

  static int weight(Outline outline, long shapeClass, int item, boolean subject) {
    List<Place> places = outline.classPlaces();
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
