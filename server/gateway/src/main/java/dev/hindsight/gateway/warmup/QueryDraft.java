package dev.hindsight.gateway.warmup;

import dev.hindsight.core.Term;
import dev.hindsight.gateway.warmup.DataProbe.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Makes up a light query about the data at hand, out of the commonly used parts of SPARQL. */
final class QueryDraft {
  private static final int RECURRING_SHAPES = 300;
  private static final int ONE_NEW_SHAPE_IN = 16;
  private static final int ONE_CACHED_IN = 4;
  private static final double MOST_ROWS = 1000;
  private static final List<String> COMPARISONS = List.of(">", "<", ">=", "<=", "!=");

  /** An IRI that ends in a plain name, before a variable. */
  private static final Pattern PREDICATE = Pattern.compile(" <([^<> ]*[/#])([A-Za-z]\\w*)> \\?");

  /** A variable or a constant that stands for a term of this kind. */
  private record Thing(String text, int kind) {}

  private final List<Link> links;
  private final SplittableRandom shape;
  private final SplittableRandom constants;
  private final List<Thing> things = new ArrayList<>();
  private final List<String> variables = new ArrayList<>();
  private final List<String> lines = new ArrayList<>();
  private double rows = 1;

  /** Queries of one seed differ only in their constants. */
  private QueryDraft(List<Link> links, long shapeSeed, SplittableRandom constants) {
    this.links = links;
    this.shape = new SplittableRandom(shapeSeed);
    this.constants = constants;
  }

  /** So many queries, most of whose shapes recur. None if no link is light enough. */
  static List<SampledQuery> invent(List<Link> links, int count) {
    List<Link> light = links.stream().filter(link -> link.fanOut() <= MOST_ROWS).toList();
    SplittableRandom random = new SplittableRandom(1);
    List<SampledQuery> queries = new ArrayList<>();
    while (queries.size() < count && !light.isEmpty()) {
      long seed =
          random.nextInt(ONE_NEW_SHAPE_IN) == 0
              ? random.nextLong()
              : random.nextInt(RECURRING_SHAPES);
      queries.add(
          SampledQuery.invented(
              new QueryDraft(light, seed, random).write(), random.nextInt(ONE_CACHED_IN) == 0));
    }
    return queries;
  }

  private String write() {
    Link first = links.get(shape.nextInt(links.size()));
    follow(start(first), first);
    for (int hops = shape.nextInt(4); hops > 0; hops--) {
      Thing from = anyThing();
      linkFrom(from, link -> link.to() != DataProbe.LITERAL).ifPresent(link -> follow(from, link));
    }
    for (int parts = 1 + shape.nextInt(4); parts > 0; parts--) {
      addPart(anyThing());
    }
    String query = "SELECT " + around(" WHERE {\n  " + String.join("\n  ", lines) + "\n}\n");
    return shape.nextInt(4) == 0 ? query : withPrefixes(query);
  }

  /** Most clients write their predicates so. */
  private String withPrefixes(String query) {
    List<String> namespaces = new ArrayList<>();
    String shortened =
        PREDICATE
            .matcher(query)
            .replaceAll(
                found -> {
                  if (!namespaces.contains(found.group(1))) {
                    namespaces.add(found.group(1));
                  }
                  return " n" + namespaces.indexOf(found.group(1)) + ":$2 ?";
                });
    return namespaces.stream()
            .map(iri -> "PREFIX n%d: <%s>\n".formatted(namespaces.indexOf(iri), iri))
            .collect(Collectors.joining())
        + shortened;
  }

  private Thing start(Link first) {
    if (shape.nextInt(6) > 0 || first.from() == DataProbe.LITERAL) {
      return new Thing(anyOf(first.starts()), first.from());
    }
    Thing listed = newThing(first.from());
    lines.add(
        "VALUES %s { %s %s }".formatted(listed.text, anyOf(first.starts()), anyOf(first.starts())));
    return listed;
  }

  private String follow(Thing from, Link link) {
    String end = newThing(link.to()).text;
    lines.add(link.pattern(from.text, end));
    rows *= link.fanOut();
    return end;
  }

  private void addPart(Thing thing) {
    int part = shape.nextInt(10);
    switch (part) {
      case 0, 1, 2, 3 ->
          linkFrom(thing, link -> link.to() == DataProbe.LITERAL)
              .ifPresent(link -> addAttribute(thing, link, part < 2));
      case 4 ->
          linkFrom(thing, link -> link.forward() && link.to() == thing.kind && link.fanOut() < 2)
              .ifPresent(link -> addPath(thing, link));
      default -> linkFrom(thing, _ -> true).ifPresent(link -> addGroup(thing, link, part));
    }
  }

  private void addAttribute(Thing thing, Link link, boolean filtered) {
    String value = follow(thing, link);
    if (filtered) {
      String comparison = COMPARISONS.get(shape.nextInt(COMPARISONS.size()));
      lines.add("FILTER(%s %s %s)".formatted(value, comparison, anyOf(link.ends())));
    }
  }

  private void addPath(Thing thing, Link link) {
    String repeat = shape.nextBoolean() ? "+" : "*";
    lines.add("%s %s%s %s .".formatted(thing.text, link.predicate(), repeat, newVariable()));
  }

  private void addGroup(Thing thing, Link link, int part) {
    switch (part) {
      case 5, 6 -> lines.add("OPTIONAL { " + link.pattern(thing.text, newVariable()) + " }");
      case 7 -> lines.add("FILTER NOT EXISTS { " + link.pattern(thing.text, "?none") + " }");
      case 8 -> {
        String either = newVariable();
        Link other = linkFrom(thing, _ -> true).orElse(link);
        lines.add(
            "{ %s } UNION { %s }"
                .formatted(link.pattern(thing.text, either), other.pattern(thing.text, either)));
      }
      default ->
          lines.add(
              link.pattern(
                  thing.text,
                  things.stream()
                      .filter(other -> other.kind == link.to() && !other.equals(thing))
                      .map(Thing::text)
                      .findFirst()
                      .orElseGet(() -> anyOf(link.ends()))));
    }
    rows *= link.fanOut();
  }

  private String around(String where) {
    String all = String.join(" ", variables);
    String first = variables.getFirst();
    String last = variables.getLast();
    return switch (shape.nextInt(8)) {
      case 0 -> "DISTINCT " + first + where;
      case 1 -> "DISTINCT " + all + where;
      case 2 -> all + where + "ORDER BY DESC(" + last + ") " + first + " LIMIT 20";
      case 3 ->
          "%s (COUNT(%s%s) AS ?n)%sGROUP BY %s ORDER BY DESC(?n) %s LIMIT 10"
              .formatted(first, shape.nextBoolean() ? "DISTINCT " : "", last, where, first, first);
      case 4 ->
          first + " (MAX(" + last + ") AS ?most) (COUNT(*) AS ?n)" + where + "GROUP BY " + first;
      default -> all + where;
    };
  }

  /** One that keeps the query light, if there is any. */
  private Optional<Link> linkFrom(Thing thing, Predicate<Link> wanted) {
    List<Link> fitting =
        links.stream()
            .filter(link -> link.from() == thing.kind && thing.kind != DataProbe.LITERAL)
            .filter(link -> rows * link.fanOut() <= MOST_ROWS && wanted.test(link))
            .toList();
    return fitting.isEmpty()
        ? Optional.empty()
        : Optional.of(fitting.get(shape.nextInt(fitting.size())));
  }

  private String anyOf(List<Term> terms) {
    return terms.get(constants.nextInt(terms.size())).toString();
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
