package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * A schema and links that grow, and queries that reason by them. One write adds a class with a
 * member, and an alias of that member. An old schema would miss the member, and old links would
 * give its alias too.
 */
public final class Ontology {
  public static final List<Shape> SHAPES = List.of(Shape.MEMBERS, Shape.CONCERNED);

  /** The place of the store that holds the schema and the links. */
  static final int HOME = 0;

  static final int OF_MEMBERS = 1;

  private static final int FAMILIES = 3;
  private static final String RDFS = "<http://www.w3.org/2000/01/rdf-schema#";
  private static final String OWL = "<http://www.w3.org/2002/07/owl#";
  private static final String TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

  /** They never change. */
  static final List<String> AXIOMS =
      List.of(
          "<~about> " + RDFS + "subPropertyOf> <~concerns>",
          "<~cites> " + RDFS + "subPropertyOf> <~concerns>",
          "<~concerned> " + OWL + "inverseOf> <~concerns>");

  private Ontology() {}

  public static View view(SplittableRandom random) {
    return random.nextBoolean()
        ? new View(Shape.MEMBERS, random.nextInt(FAMILIES))
        : new View(Shape.CONCERNED, random.nextInt(Entries.TOPICS));
  }

  static String members(long family) {
    return "SELECT ?member {?member a <~family/%d>}".formatted(family);
  }

  static String concerned(long topic) {
    return "SELECT ?e {<~topic/%d> <~concerned> ?e}".formatted(topic);
  }

  static List<String> axiomsOf(long kind) {
    return List.of(
        "<~kind/%d> %ssubClassOf> <~family/%d>".formatted(kind, RDFS, kind % FAMILIES),
        "<~twin/%1$d> %2$ssameAs> <~thing/%1$d>".formatted(kind, OWL));
  }

  static List<String> factsOf(long kind) {
    return List.of(
        "<~thing/%1$d> %2$s <~kind/%1$d>".formatted(kind, TYPE),
        "<~twin/%1$d> %2$s <~kind/%1$d>".formatted(kind, TYPE));
  }

  static void effectsOf(long kind, Homes homes, BiConsumer<View, Digest> effects) {
    for (int hidden : homes.hiddenMasks()) {
      if (homes.shows(hidden, HOME) && homes.shows(hidden, OF_MEMBERS)) {
        effects.accept(
            new View(Shape.MEMBERS, kind % FAMILIES, hidden), Digest.ofRow("thing/" + kind));
      }
    }
  }
}
