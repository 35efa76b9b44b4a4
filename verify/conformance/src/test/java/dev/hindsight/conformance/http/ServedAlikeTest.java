package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.Client.encode;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * How an answer is served never changes it. A view, the cache, a copy and a text index must give
 * what the baseline plan gives on the stores, with a constant written in or sent as a parameter.
 */
class ServedAlikeTest extends OnSmallCluster {
  private static final List<String> TAGS = literals("", "en-gb", "en-GB", "EN", "pt-br", "de");
  private static final List<String> NUMBERS =
      Stream.concat(
              literals("integer", "1", "01", "+2", "3").stream(),
              literals("decimal", "1.0", "2.50").stream())
          .toList();
  private static final List<String> TIMES =
      literals(
          "dateTime",
          "2024-01-01T00:00:00",
          "2024-01-01T00:00:00Z",
          "2024-01-01T02:00:00+02:00",
          "2024-01-01T00:00:00-05:00");

  /** A query in which ?c takes each of some constants. */
  private record Panel(String text, List<String> constants) {}

  private static final List<Panel> PANELS =
      List.of(
          counting("?r :name ?v FILTER(LANG(?v) = ?c)", TAGS),
          counting("?r :name ?v BIND(LANG(?v) AS ?t) FILTER(?t NOT IN (?c, 'fr'))", TAGS),
          counting("?r :dose ?c", NUMBERS),
          counting("?r :dose ?v FILTER(?v = ?c)", NUMBERS),
          counting("?r :at ?v FILTER(?v <= ?c)", TIMES),
          counting("?r :name ?v FILTER(REGEX(?v, '^warf', ?c))", literals("", "", "i", "si")),
          new Panel(
              "SELECT ?r ?v { ?r :dose ?v ; :at ?t FILTER(?t = ?c) } ORDER BY DESC(?v) LIMIT 7",
              TIMES),
          new Panel(
              "SELECT ?r ?n { (?r ?n) <http://jena.apache.org/text#query> (:name ?c 7) }",
              literals("", "WARFARIN-1*", "tylenol", "h?m-2", "warferin-12~")));

  private final Random random = new Random(Long.getLong("seed", 1));
  private final Set<String> ways = new HashSet<>();

  private static List<String> literals(String type, String... texts) {
    String suffix = type.isEmpty() ? "" : "^^<http://www.w3.org/2001/XMLSchema#" + type + ">";
    return Stream.of(texts).map(text -> '"' + text + '"' + suffix).toList();
  }

  private static Panel counting(String pattern, List<String> constants) {
    return new Panel(
        "SELECT ?k (COUNT(*) AS ?n) { ?r :kind ?k . " + pattern + " } GROUP BY ?k", constants);
  }

  @Test
  void everyWayOfServingGivesTheBaselinesAnswerAfterEveryKindOfWrite() {
    String first = reports(8000);
    load("a", first);
    SmallCluster.await(
        () -> {
          insert();
          compare();
          return ways.containsAll(Set.of("view", "copy", "cache"))
              && client
                  .get("/metrics")
                  .body()
                  .lines()
                  .anyMatch(line -> line.matches("hindsight_text_index_searches_total [1-9].*"));
        });
    String small = insert();
    compare();
    client.update("DELETE DATA {" + small + "}").ok();
    compare();
    String some = first.lines().limit(300).collect(Collectors.joining("\n", "", "\n"));
    client
        .send(
            "POST",
            "/load",
            "application/rdf-patch",
            some.replaceAll("(?m)^<", "D <") + reports(20).replaceAll("(?m)^<", "A <"))
        .ok();
    compare();
    String before = ask("ASK {}", "").header("Hindsight-Version");
    load("a", reports(1000));
    compare();
    client.send("POST", "/rollback?store=a&to=" + before).ok();
    compare();
  }

  private void compare() {
    for (Panel panel : PANELS) {
      for (int round = 0; round < 2; round++) {
        String constant = any(panel.constants);
        String written = panel.text.replace("?c", constant);
        List<String> expected = lines(ask(written, "planner=baseline&copies=off&cache=off"));
        assertEquals(expected, lines(ask(written, "")), written);
        assertEquals(expected, lines(ask(written, "cache=off")), written);
        assertEquals(expected, lines(ask(panel.text, "$c=" + encode(constant))), written);
      }
    }
  }

  private Client.Reply ask(String query, String parameters) {
    Client.Reply reply =
        client
            .get(
                "/sparql?format=tsv&query=" + encode("PREFIX : <urn:> " + query) + "&" + parameters)
            .ok();
    ways.add(reply.header("Hindsight-Served"));
    return reply;
  }

  private static List<String> lines(Client.Reply reply) {
    return reply.body().lines().sorted().toList();
  }

  private String insert() {
    String triples = reports(3);
    client.update("INSERT DATA {" + triples + "}").ok();
    return triples;
  }

  private String reports(int count) {
    return Stream.generate(this::report).limit(count).collect(Collectors.joining());
  }

  private String report() {
    return """
        <urn:r%1$d> <urn:kind> <urn:k%2$d> .
        <urn:r%1$d> <urn:name> "%3$s %4$d"@%5$s .
        <urn:r%1$d> <urn:dose> %6$s .
        <urn:r%1$d> <urn:at> %7$s .
        """
        .formatted(
            random.nextInt(8000),
            random.nextInt(5),
            any(List.of("Warfarin", "warfarin¹", "Tylenol™", "hæm")),
            random.nextInt(900),
            any(TAGS).replace("\"", ""),
            any(NUMBERS),
            any(TIMES));
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
