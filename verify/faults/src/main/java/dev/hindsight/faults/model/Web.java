package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Many-to-many links among topics and sources, which never change, and queries that join them with
 * entries. Each solution has one entry at most, so every write of entries adds to the answers or
 * takes from them, in any order. A query's key is a field, which is a group of small topics, or
 * picks the length of a page.
 */
public final class Web {
  /** The shortcuts that each shape is built to take on a copy, as {@code /explain} names them. */
  public static final Map<Shape, List<String>> SHORTCUTS =
      Map.of(
          Shape.CHAIN, List.of("merged rows", "counted branch"),
          Shape.TRIANGLES, List.of("intersection"),
          Shape.FED, List.of("merged starts"),
          Shape.FIRST_PAGE, List.of("cutoff"),
          Shape.SALES, List.of("intersection"));

  /** Begins the name of a shortcut that was taken with {@code copies=off}. */
  public static final String FROM_STORES = "from the stores: ";

  /** The shortcuts that some shapes are built to take when they read the stores. */
  public static final Map<Shape, List<String>> SHORTCUTS_ACROSS_STORES =
      Map.of(
          Shape.CHAIN,
          List.of(FROM_STORES + "merged keys"),
          Shape.SALES,
          Sales.SHORTCUTS.stream().map(name -> FROM_STORES + name).toList());

  /**
   * The shortcuts that some shapes are built to take where a node's tables have the whole of the
   * web's store.
   */
  public static final Map<Shape, List<String>> SHORTCUTS_ON_TABLES =
      Map.of(Shape.FED, List.of(FROM_STORES + "path read ahead"));

  public static final List<Shape> SHAPES = SHORTCUTS.keySet().stream().sorted().toList();

  /** The shapes of the feature {@code paths}. */
  public static final List<Shape> PATH_SHAPES = List.of(Shape.CONNECTIONS, Shape.FIRST_USES);

  /** The place of the store that holds it. */
  static final int HOME = 0;

  private static final int FIELDS = 3;
  private static final int FIELD_TOPICS = 20;
  private static final int FIRST_TOPIC = Entries.TOPICS - FIELDS * FIELD_TOPICS;
  private static final int FIELD_DESKS = 60;

  /** Desks feed one in so many of their field's topics. */
  private static final int FED_STEP = 2;

  /** A topic uses one source in so many. */
  private static final int USED_STEP = 10;

  /** The rows of the shortest page. A longer one has half as many more for each step of its key. */
  private static final int PAGE_ROWS = 10;

  /** Paths lead to the sources with numbers below this. */
  private static final int SOUGHT_SOURCES = 4;

  private static final int USES_OF_EACH_TOPIC = 3;

  /** A source and a topic that uses it. */
  private record Use(int source, int topic) {
    String row() {
      return "source/" + source + ",topic/" + topic;
    }
  }

  /** In the order of their IRIs. The first entries are never removed, so each keeps its group. */
  private static final List<Use> USES =
      IntStream.range(0, Entries.SOURCES)
          .boxed()
          .flatMap(
              source ->
                  IntStream.range(FIRST_TOPIC, Entries.TOPICS)
                      .filter(topic -> uses(topic, source))
                      .mapToObj(topic -> new Use(source, topic)))
          .sorted(Comparator.comparing(Use::row))
          .toList();

  private static final List<List<Integer>> LINKS =
      IntStream.range(0, Entries.SOURCES)
          .mapToObj(
              source ->
                  new SplittableRandom(source)
                      .ints(0, Entries.SOURCES)
                      .distinct()
                      .limit(3 + source % 7)
                      .boxed()
                      .toList())
          .toList();

  private Web() {}

  public static View view(SplittableRandom random) {
    return view(SHAPES, random);
  }

  public static View view(List<Shape> shapes, SplittableRandom random) {
    return new View(shapes.get(random.nextInt(shapes.size())), random.nextInt(FIELDS));
  }

  static String connections(long field) {
    return """
    PREFIX path: <http://www.ontotext.com/path#>
    SELECT ?to ?step ?start ?end {VALUES ?to {%s} SERVICE path:search {
      <urn:path> path:findPath path:shortestPath; path:sourceNode <~field/%d>;
        path:destinationNode ?to; path:startNode ?start; path:endNode ?end;
        path:resultBindingIndex ?step.
      SERVICE <urn:path> {?start <~spans>|^<~about>|<~cites> ?end}}}"""
        .formatted(
            IntStream.range(0, SOUGHT_SOURCES)
                .mapToObj("<~source/%d>"::formatted)
                .collect(Collectors.joining(" ")),
            field);
  }

  static String firstUses(long field) {
    return """
    SELECT ?s ?t ?n {<~field/%d> <~spans> ?t LATERAL {
      SELECT ?s ?t (COUNT(*) AS ?n) {?t <~uses> ?s. ?e <~about> ?t}
      GROUP BY ?s ?t ORDER BY ?s LIMIT %d}}"""
        .formatted(field, USES_OF_EACH_TOPIC);
  }

  static String chain(long field) {
    return """
    SELECT ?b (COUNT(*) AS ?n) {<~field/%d> <~spans> ?t. ?e <~about> ?t; <~cites> ?s.
      ?s <~links> ?a. ?a <~links> ?b. ?b <~links> ?c. ?c <~links> ?d} GROUP BY ?b"""
        .formatted(field);
  }

  static String triangles(long field) {
    return """
    SELECT (COUNT(*) AS ?n) {<~field/%d> <~spans> ?t. ?t <~uses> ?s.
      ?e <~about> ?t; <~cites> ?s}"""
        .formatted(field);
  }

  static String fed(long field) {
    return "SELECT DISTINCT ?end {<~field/%d> <~staffs> ?desk. ?desk (<~feeds>|^<~about>)+ ?end}"
        .formatted(field);
  }

  static String firstPage(long key) {
    return """
    SELECT ?s ?t (COUNT(*) AS ?n) {?t <~uses> ?s. ?e <~about> ?t}
    GROUP BY ?s ?t ORDER BY ?s ?t LIMIT %d"""
        .formatted(pageRows((int) key));
  }

  static List<String> triples() {
    List<String> triples = new ArrayList<>();
    for (int source = 0; source < Entries.SOURCES; source++) {
      for (int other : LINKS.get(source)) {
        triples.add("<~source/%d> <~links> <~source/%d>".formatted(source, other));
      }
    }
    for (int topic = FIRST_TOPIC; topic < Entries.TOPICS; topic++) {
      triples.add("<~field/%d> <~spans> <~topic/%d>".formatted(fieldOf(topic), topic));
    }
    USES.forEach(
        use -> triples.add("<~topic/%d> <~uses> <~source/%d>".formatted(use.topic, use.source)));
    for (int desk = 0; desk < FIELDS * FIELD_DESKS; desk++) {
      triples.add("<~field/%d> <~staffs> <~desk/%d>".formatted(desk / FIELD_DESKS, desk));
      for (String fed : fedBy(desk)) {
        triples.add("<~desk/%d> <~feeds> <~%s>".formatted(desk, fed));
      }
    }
    return triples;
  }

  /** What the web alone adds to the answers of a token that may read it. */
  static void ownEffects(Homes homes, int hidden, BiConsumer<View, Digest> effects) {
    for (int field = 0; field < FIELDS; field++) {
      Sales.effects(new View(Shape.SALES, field, hidden), homes, effects);
      View view = new View(Shape.FED, field, hidden);
      IntStream.range(field * FIELD_DESKS, (field + 1) * FIELD_DESKS)
          .boxed()
          .flatMap(desk -> fedBy(desk).stream())
          .distinct()
          .forEach(end -> effects.accept(view, Digest.ofRow(end)));
    }
  }

  /**
   * What an entry adds for a token that may read the web and the entry's topic.
   *
   * @param cites whether the token may read its source too
   */
  static void effectsOf(long entry, boolean cites, int hidden, BiConsumer<View, Digest> effects) {
    int topic = (int) Entries.topic(entry);
    int source = (int) Entries.source(entry);
    if (topic < FIRST_TOPIC) {
      return;
    }
    for (int key = 0; key < FIELDS; key++) {
      for (Use use : USES.subList(0, pageRows(key))) {
        if (use.topic == topic) {
          effects.accept(new View(Shape.FIRST_PAGE, key, hidden), Digest.ofRow(use.row()));
        }
      }
    }
    int field = fieldOf(topic);
    View firstUses = new View(Shape.FIRST_USES, field, hidden);
    USES.stream()
        .filter(use -> use.topic == topic)
        .limit(USES_OF_EACH_TOPIC)
        .forEach(use -> effects.accept(firstUses, Digest.ofRow(use.row())));
    if (cites && source < SOUGHT_SOURCES) {
      List<String> path =
          List.of("field/" + field, "topic/" + topic, "entry/" + entry, "source/" + source);
      for (int step = 0; step + 1 < path.size(); step++) {
        effects.accept(
            new View(Shape.CONNECTIONS, field, hidden),
            Digest.ofRow(
                "%s,%d,%s,%s".formatted(path.getLast(), step, path.get(step), path.get(step + 1))));
      }
    }
    effects.accept(new View(Shape.SALES, field, hidden), Digest.ofRow("topic/" + topic));
    if (topic % FED_STEP == 0) {
      effects.accept(new View(Shape.FED, field, hidden), Digest.ofRow("entry/" + entry));
    }
    if (cites) {
      effects.accept(new View(Shape.CHAIN, field, hidden), chainsFrom(source));
      if (uses(topic, source)) {
        effects.accept(new View(Shape.TRIANGLES, field, hidden), Digest.ofNumber(1));
      }
    }
  }

  /** The middle of each walk of four links. */
  private static Digest chainsFrom(int source) {
    Digest middles = Digest.NONE;
    for (int first : LINKS.get(source)) {
      for (int middle : LINKS.get(first)) {
        int onward = LINKS.get(middle).stream().mapToInt(third -> LINKS.get(third).size()).sum();
        middles = middles.plus(Digest.ofRow("source/" + middle).times(onward));
      }
    }
    return middles;
  }

  /** The desks of a field form a ring, and each also feeds a topic. */
  private static List<String> fedBy(int desk) {
    int field = desk / FIELD_DESKS;
    return List.of(
        "desk/" + (field * FIELD_DESKS + (desk + 1) % FIELD_DESKS),
        "topic/" + (FIRST_TOPIC + field * FIELD_TOPICS + desk * FED_STEP % FIELD_TOPICS));
  }

  private static int fieldOf(int topic) {
    return (topic - FIRST_TOPIC) / FIELD_TOPICS;
  }

  private static boolean uses(int topic, int source) {
    return (topic + source) % USED_STEP == 0;
  }

  private static int pageRows(int key) {
    return PAGE_ROWS + key * PAGE_ROWS / 2;
  }
}
