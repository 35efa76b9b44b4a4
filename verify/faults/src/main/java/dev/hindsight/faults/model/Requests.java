package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.View;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The text of queries and writes. Nearly every write also inserts a receipt: a fresh blank node
 * with the write's id and the values that it read. A write applied twice leaves two.
 */
public final class Requests {
  private record Quad(String store, String triple) {}

  private final String prefix;
  private final Homes homes;
  private final List<String> stores;

  /** The prefix begins every IRI, and keeps this run apart from other data in the stores. */
  public Requests(String prefix, List<String> stores) {
    this.prefix = prefix;
    homes = new Homes(stores);
    this.stores = new CopyOnWriteArrayList<>(stores);
  }

  public String prefix() {
    return prefix;
  }

  public Homes homes() {
    return homes;
  }

  public List<String> stores() {
    return List.copyOf(stores);
  }

  /** From now on it gets its share of receipts and of groups' members, which are never deleted. */
  public void addStore(String store) {
    stores.add(store);
  }

  public String query(View view) {
    long key = view.key();
    return switch (view.shape()) {
      case JOIN ->
          expand(
              "SELECT ?e ?label {?e <~about> <~topic/%d>; <~cites> ?s. ?s <~label> ?label}"
                  .formatted(key));
      case PARTS ->
          expand(
              """
              SELECT ?e ?s (STRLEN(?note) AS ?length) {?e <~about> <~topic/%d>
                OPTIONAL {?e <~cites> ?s} OPTIONAL {?e <~note> ?note}}"""
                  .formatted(key));
      case COUNT ->
          expand("SELECT (COUNT(*) AS ?n) {?e <~cites> <~source/%d>; <~about> ?t}".formatted(key));
      case COUNT_EXISTS ->
          expand(
              "SELECT (COUNT(*) AS ?n) {?e <~cites> <~source/%d> FILTER EXISTS {?e <~about> ?t}}"
                  .formatted(key));
      case UNCITED ->
          expand(
              "SELECT (COUNT(*) AS ?n) {?e <~about> <~topic/%d> FILTER NOT EXISTS {?e <~cites> ?s}}"
                  .formatted(key));
      case PANEL ->
          expand(
              """
              SELECT (SUM(STRLEN(?note)) AS ?n) {?e <~about> ?t; <~cites> ?s; <~note> ?note.
                ?s <~label> ?label FILTER(?label < "%s")}"""
                  .formatted(Entries.label(key)));
      case GROUPS ->
          expand(
              """
              SELECT ?t (COUNT(*) AS ?n) (SUM(STRLEN(?note)) AS ?length) {
                ?e <~about> ?t; <~cites> ?s; <~note> ?note. ?s <~label> ?label FILTER(?label < "%s")
              } GROUP BY ?t"""
                  .formatted(Entries.label(key)));
      case RANKING ->
          expand(
              key == 0
                  ? """
                  SELECT ?t (COUNT(*) AS ?n) (MIN(?note) AS ?least) (MAX(?note) AS ?most) {
                    ?e <~about> ?t; <~cites> ?s; <~note> ?note. ?s <~label> ?label
                    FILTER(?label < "source 2")
                  } GROUP BY ?t ORDER BY DESC(?n) ?t LIMIT 20"""
                  : """
                  SELECT ?e ?label {?e <~cites> ?s; <~note> ?note. ?s <~label> ?label
                    FILTER(?label < "source 2")} ORDER BY DESC(STRLEN(?note)) DESC(?note) LIMIT 30""");
      case SEARCH ->
          expand(
              "SELECT ?e {?e <http://jena.apache.org/text#query> (<~note> \"%d??\")}"
                  .formatted(key));
      case HOMES -> expand("SELECT ?g ?p {GRAPH ?g {<~entry/%d> ?p ?o}}".formatted(key));
      case REACH ->
          expand("SELECT ?o {<~entry/%d> (<~about>|<~cites>|<~note>)+ ?o}".formatted(key));
      case STOCK -> expand(Stock.QUERY);
      case BALLAST -> expand(Ballast.QUERY);
      case ENTRY -> expand("SELECT ?p ?o {<~entry/%d> ?p ?o}".formatted(key));
      case SCAN -> expand("SELECT ?e ?note {?e <~note> ?note}");
      case BALANCES -> expand("SELECT ?cell ?value {?cell <~value> ?value}");
      case CELL ->
          expand(key < Entries.FIRST_GROUP ? "SELECT ?a {" + value(key, "?a") + "}" : size(key));
      case TAGS -> expand(Tags.query(key));
      case CASES -> expand(Cases.query(key));
      case CHAIN -> expand(Web.chain(key));
      case TRIANGLES -> expand(Web.triangles(key));
      case SALES -> expand(Sales.query(key));
      case FED -> expand(Web.fed(key));
      case FIRST_PAGE -> expand(Web.firstPage(key));
      case CONNECTIONS -> expand(Web.connections(key));
      case FIRST_USES -> expand(Web.firstUses(key));
      case GRAPH -> expand("SELECT ?s ?p ?o {GRAPH <~graph/%d> {?s ?p ?o}}".formatted(key));
      case MEMBERS -> expand(Ontology.members(key));
      case CONCERNED -> expand(Ontology.concerned(key));
      case GRAPH_GET -> "";
      case NOTHING -> expand("SELECT ?s {?s <~nothing> ?o}");
      case MEMO -> expand("SELECT ?s {?s <~memo/%d> ?o}".formatted(key));
      case ROLL -> expand(Roll.QUERY);
      case FORK -> expand("SELECT (COUNT(*) AS ?n) " + Forks.WIDE.pattern(key));
      case NARROW_FORK -> expand("SELECT (COUNT(*) AS ?n) " + Forks.NARROW.pattern(key));
      case RARE_FORK -> expand("SELECT (COUNT(DISTINCT ?end) AS ?n) " + Forks.WIDE.pattern(key));
    };
  }

  /** What a view's query is sent with. Each parameter ends with an ampersand. */
  public String parameters(View view) {
    return Ontology.SHAPES.contains(view.shape())
        ? "reasoning=true&sameAs=urn:store:" + homes.store(Ontology.HOME) + "&"
        : "";
  }

  public String receipts() {
    return expand("SELECT ?text {?receipt <~receipt> ?text}");
  }

  /** The path and parameters that name a graph, and give it a home if it is new. */
  public String graphTarget(long graph, boolean withHome) {
    String home = "store=" + homes.store((int) graph) + "&";
    return expand("/data?graph=~graph/" + graph + "&" + (withHome ? home : ""));
  }

  public String tokenName(long token) {
    return "faults-%x-%d".formatted(prefix.hashCode(), token);
  }

  public String tokenQuery() {
    return expand("SELECT ?label {<~source/1> <~label> ?label}");
  }

  public String tokenUpdate(long token, int store) {
    return expand(
        "INSERT DATA " + block(List.of(quad(store, "<~token/" + token + "> <~wrote> 1"))));
  }

  /** Over a million million rows, of which none passes the filter. */
  public String endless(String mark) {
    return expand(
        """
        SELECT (COUNT(*) AS ?n) {?a <~cites> ?x. ?b <~cites> ?y. ?c <~cites> ?z
          FILTER(CONCAT(STR(?x), STR(?y), STR(?z)) = "%s")}"""
            .formatted(mark));
  }

  /** A SPARQL update, N-Quads for a bulk load or delete, or N-Triples for a graph. */
  public String body(long id, Change change) {
    String home = home(id);
    Quad receipt = new Quad(home, "_:r <~receipt> \"" + id + "\"");
    return expand(
        switch (change) {
          case Change.Setup _ -> "INSERT DATA " + block(with(receipt, setup()));
          case Change.Swap(Range added, Range removed) ->
              (removed.count() == 0 ? "" : "DELETE DATA " + block(quads(removed)) + ";\n")
                  + ("INSERT DATA " + block(with(receipt, quads(added))));
          case Change.Patch(Range added, Range removed) ->
              "TX .\n%s%sTC .\n"
                  .formatted(rows("D ", quads(removed)), rows("A ", with(receipt, quads(added))));
          case Change.LoadFixtures _ -> lines(with(receipt, fixtures()));
          case Change.LoadNarrowForks _ -> lines(with(receipt, quads(Forks.NARROW)));
          case Change.LoadWeb _ -> lines(with(receipt, web()));
          case Change.WriteAxioms _ ->
              "INSERT DATA " + block(with(receipt, quads(Ontology.HOME, Ontology.AXIOMS)));
          case Change.Classify(long kind) ->
              "INSERT DATA %s; INSERT DATA %s"
                  .formatted(
                      block(quads(Ontology.HOME, Ontology.axiomsOf(kind))),
                      block(with(receipt, quads(Ontology.OF_MEMBERS, Ontology.factsOf(kind)))));
          case Change.LoadRoll(int part) ->
              lines(with(receipt, Roll.triples(part).map(triple -> quad(0, triple)).toList()));
          case Change.Retag(int gaining, int losing) ->
              "DELETE DATA %s; INSERT DATA %s"
                  .formatted(
                      block(List.of(quad(0, Tags.repeated(losing)))),
                      block(
                          List.of(
                              quad(1, Tags.tag(gaining, "<~write/" + id + ">")),
                              quad(1, Cases.stamp(gaining, id)),
                              receipt)));
          case Change.Ballast(long added, long removed, int length) ->
              "DELETE DATA %s; INSERT DATA %s"
                  .formatted(
                      block(List.of(quad((int) removed, Ballast.triple(removed, length)))),
                      block(List.of(quad((int) added, Ballast.triple(added, length)), receipt)));
          case Change.Memo(long number, String store) ->
              "INSERT DATA "
                  + block(
                      List.of(new Quad(store, "<~memo/%1$d> <~memo/%1$d> 1".formatted(number))));
          case Change.Nothing _ -> "DELETE WHERE {?s <~nothing> ?o}";
          case Change.Restock restock -> Stock.body(restock);
          case Change.Load(Range added) -> lines(with(receipt, quads(added)));
          case Change.Unload(Range removed) -> lines(quads(removed));
          case Change.Graph graph ->
              Graphs.triples(graph.sent())
                  .map(triple -> triple.replace("<", "<~") + "\n")
                  .collect(Collectors.joining());
          case Change.Transfer(int from, int to, int amount) ->
              conditional(
                  id,
                  List.of(cell(from, "?a"), cell(to, "?b")),
                  List.of(cell(from, "?newA"), cell(to, "?newB")),
                  """
                  %s. %s BIND(IF(?a >= %d, %d, 0) AS ?moved)
                  BIND(?a - ?moved AS ?newA) BIND(?b + ?moved AS ?newB)"""
                      .formatted(value(from, "?a"), value(to, "?b"), amount, amount),
                  "STR(?a), ' ', STR(?b)");
          case Change.Increment(int counter) ->
              conditional(
                  id,
                  List.of(cell(counter, "?a")),
                  List.of(cell(counter, "?newA")),
                  value(counter, "?a") + " BIND(?a + 1 AS ?newA)",
                  "STR(?a)");
          case Change.Audit(int first, int second) ->
              conditional(
                  id,
                  List.of(),
                  List.of(),
                  value(first, "?a") + ". " + value(second, "?b"),
                  "STR(?a), ' ', STR(?b)");
          case Change.Enlist(int group) ->
              conditional(
                  id,
                  List.of(),
                  List.of(new Quad(home, member(group, "<~write/" + id + ">"))),
                  "{" + size(group) + "}",
                  "STR(?a)");
        });
  }

  private String conditional(
      long id, List<Quad> deleted, List<Quad> inserted, String where, String seen) {
    Quad receipt = new Quad(home(id), "_:r <~receipt> ?text");
    return "%sINSERT %s WHERE {%s BIND(CONCAT('%d ', %s) AS ?text)}"
        .formatted(
            deleted.isEmpty() ? "" : "DELETE " + block(deleted) + " ",
            block(with(receipt, inserted)),
            where,
            id,
            seen);
  }

  private static String value(long cell, String value) {
    return "<~cell/" + cell + "> <~value> " + value;
  }

  private Quad cell(int cell, String value) {
    return quad(cell, value(cell, value));
  }

  private static String member(long group, String member) {
    return "<~cell/" + group + "> <~member" + group + "> " + member;
  }

  private static String size(long group) {
    return "SELECT (COUNT(*) AS ?a) {" + member(group, "?member") + "}";
  }

  private List<Quad> quads(Forks forks) {
    List<Quad> quads = new ArrayList<>();
    for (Forks.Side side : Forks.Side.values()) {
      forks.triples(side).forEach(triple -> quads.add(quad(side.ordinal(), triple)));
    }
    return quads;
  }

  private List<Quad> fixtures() {
    List<Quad> quads = quads(Forks.WIDE);
    for (int item = 0; item < Tags.ITEMS; item++) {
      Tags.inFirstStore(item).forEach(triple -> quads.add(quad(0, triple)));
      quads.add(quad(1, Tags.repeated(item)));
    }
    for (int number = 0; number < Cases.COUNT; number++) {
      int home = Cases.home(number);
      Cases.triples(number).forEach(triple -> quads.add(quad(home, triple)));
    }
    return quads;
  }

  private List<Quad> setup() {
    List<Quad> quads = new ArrayList<>();
    for (int source = 0; source < Entries.SOURCES; source++) {
      quads.add(
          quad(
              Homes.OF_LABELS,
              "<~source/%d> <~label> \"%s\"".formatted(source, Entries.label(source))));
    }
    for (int cell = 0; cell < Entries.FIRST_GROUP; cell++) {
      quads.add(cell(cell, String.valueOf(Entries.OPENING_BALANCE)));
    }
    return quads;
  }

  private List<Quad> quads(Range range) {
    List<Quad> quads = new ArrayList<>();
    for (long entry = range.first(); entry < range.first() + range.count(); entry++) {
      String subject = "<~entry/" + entry + "> ";
      String about = subject + "<~about> <~topic/" + Entries.topic(entry) + ">";
      Homes.ofTopic(entry).forEach(place -> quads.add(quad(place, about)));
      quads.add(
          quad(
              Homes.ofSource(entry), subject + "<~cites> <~source/" + Entries.source(entry) + ">"));
      quads.add(quad(Homes.ofNote(entry), subject + "<~note> \"" + Entries.note(entry) + "\""));
    }
    return quads;
  }

  private static List<Quad> with(Quad receipt, List<Quad> quads) {
    return Stream.concat(quads.stream(), Stream.of(receipt)).toList();
  }

  private Quad quad(int store, String triple) {
    return new Quad(homes.store(store), triple);
  }

  private List<Quad> web() {
    List<Quad> all = new ArrayList<>(quads(Web.HOME, Web.triples()));
    for (int place = 0; place < Sales.PLACES; place++) {
      all.addAll(quads(place, Sales.triples(place)));
    }
    return all;
  }

  private List<Quad> quads(int store, List<String> triples) {
    return triples.stream().map(triple -> quad(store, triple)).toList();
  }

  private String home(long id) {
    return stores.get((int) (id % stores.size()));
  }

  private static String graph(Quad quad) {
    return "<urn:store:" + quad.store() + ">";
  }

  private static String block(List<Quad> quads) {
    return quads.stream()
        .map(quad -> "GRAPH " + graph(quad) + " {" + quad.triple() + "}")
        .collect(Collectors.joining("\n", "{", "}"));
  }

  private static String lines(List<Quad> quads) {
    return rows("", quads);
  }

  private static String rows(String start, List<Quad> quads) {
    return quads.stream()
        .map(quad -> start + quad.triple() + " " + graph(quad) + " .\n")
        .collect(Collectors.joining());
  }

  private String expand(String text) {
    return text.replace("~", prefix);
  }
}
