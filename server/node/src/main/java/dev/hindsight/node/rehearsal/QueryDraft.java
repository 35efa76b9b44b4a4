package dev.hindsight.node.rehearsal;

import dev.hindsight.node.rehearsal.RehearsalData.Attribute;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Makes up a query about the {@link RehearsalData}, out of the commonly used parts of SPARQL. */
final class QueryDraft {
  private static final List<String> COMPARISONS = List.of(">", "<", ">=", "<=", "!=");

  /** A variable or a constant that stands for a thing of this kind. */
  private record Thing(String text, int kind) {}

  /** A link as seen from one of its ends. */
  private record Step(int link, boolean forward) {
    int reaches() {
      return forward ? RehearsalData.objectKind(link) : RehearsalData.subjectKind(link);
    }

    String pattern(String from, String to) {
      return (forward ? from : to) + " v:link" + link + " " + (forward ? to : from) + " .";
    }
  }

  private final SplittableRandom shape;
  private final SplittableRandom constants;
  private final List<Thing> things = new ArrayList<>();
  private final List<String> variables = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();

  private QueryDraft(long shapeSeed, SplittableRandom constants) {
    this.shape = new SplittableRandom(shapeSeed);
    this.constants = constants;
  }

  /** Queries of one seed differ only in their constants. */
  static String write(long shapeSeed, SplittableRandom constants) {
    return new QueryDraft(shapeSeed, constants).write();
  }

  private String write() {
    follow(start());
    for (int hops = shape.nextInt(3); hops > 0; hops--) {
      follow(anyThing());
    }
    for (int parts = 1 + shape.nextInt(3); parts > 0; parts--) {
      addPart(anyThing());
    }
    String where = " WHERE {\n  " + String.join("\n  ", lines) + "\n}\n";
    return "PREFIX v: <" + RehearsalData.VOCABULARY + ">\nSELECT " + around(where);
  }

  private Thing start() {
    int kind = shape.nextInt(RehearsalData.KINDS);
    int way = shape.nextInt(6);
    if (way > 1) {
      return new Thing(RehearsalData.anyThing(kind, constants), kind);
    }
    Thing found = newThing(kind);
    if (way == 0) {
      String some =
          RehearsalData.anyThing(kind, constants) + " " + RehearsalData.anyThing(kind, constants);
      lines.add("VALUES " + found.text + " { " + some + " }");
    } else {
      Attribute key = Attribute.any(shape);
      lines.add(found.text + " v:" + key + " " + key.anyValue(constants) + " .");
    }
    return found;
  }

  private void follow(Thing from) {
    Step step = stepFrom(from);
    lines.add(step.pattern(from.text, newThing(step.reaches()).text));
  }

  private void addPart(Thing thing) {
    Step step = stepFrom(thing);
    Attribute attribute = Attribute.any(shape);
    String has = thing.text + " v:" + attribute + " ";
    switch (shape.nextInt(12)) {
      case 0, 1 -> {
        String value = newVariable();
        String comparison = COMPARISONS.get(shape.nextInt(COMPARISONS.size()));
        lines.add(has + value + " .");
        lines.add("FILTER(" + value + " " + comparison + " " + attribute.anyValue(constants) + ")");
      }
      case 2 -> lines.add("OPTIONAL { " + has + newVariable() + " }");
      case 3 -> lines.add("OPTIONAL { " + step.pattern(thing.text, newVariable()) + " }");
      case 4 -> lines.add("FILTER NOT EXISTS { " + step.pattern(thing.text, "?none") + " }");
      case 5 -> {
        String either = newVariable();
        String one = step.pattern(thing.text, either);
        lines.add("{ " + one + " } UNION { " + stepFrom(thing).pattern(thing.text, either) + " }");
      }
      case 6 -> lines.add(thing.text + " v:kind v:Kind" + thing.kind + " .");
      case 7 -> {
        String end =
            things.stream()
                .filter(other -> other.kind == step.reaches() && !other.equals(thing))
                .map(Thing::text)
                .findFirst()
                .orElseGet(() -> RehearsalData.anyThing(step.reaches(), constants));
        lines.add(step.pattern(thing.text, end));
      }
      case 8 ->
          lines.add(
              thing.text + " v:above" + (shape.nextBoolean() ? "+ " : "* ") + newVariable() + " .");
      default -> lines.add(thing.text + " v:" + Attribute.LABEL + " " + newVariable() + " .");
    }
  }

  private String around(String where) {
    String all = String.join(" ", variables);
    String first = variables.getFirst();
    String last = variables.getLast();
    return switch (shape.nextInt(8)) {
      case 0 -> "DISTINCT " + first + where;
      case 1 -> "DISTINCT " + all + where;
      case 2 -> all + where + "ORDER BY DESC(" + last + ") " + first + " LIMIT 20";
      case 3 -> {
        String count = " (COUNT(" + (shape.nextBoolean() ? "DISTINCT " : "") + last + ") AS ?n)";
        yield first
            + count
            + where
            + "GROUP BY "
            + first
            + " ORDER BY DESC(?n) "
            + first
            + " LIMIT 10";
      }
      case 4 ->
          first + " (MAX(" + last + ") AS ?most) (COUNT(*) AS ?n)" + where + "GROUP BY " + first;
      default -> all + where;
    };
  }

  private Step stepFrom(Thing thing) {
    while (true) {
      int link = shape.nextInt(RehearsalData.LINKS);
      boolean forward = shape.nextBoolean();
      if (new Step(link, !forward).reaches() == thing.kind) {
        return new Step(link, forward);
      }
    }
  }

  private Thing anyThing() {
    return things.get(shape.nextInt(things.size()));
  }

  private Thing newThing(int kind) {
    things.add(new Thing(newVariable(), kind));
    return things.getLast();
  }

  private String newVariable() {
    variables.add("?v" + variables.size());
    return variables.getLast();
  }
}
