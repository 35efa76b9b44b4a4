package dev.hindsight.conformance.differential;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Draws queries from the grammar whose answers the specification fixes: a LIMIT follows a total
 * order, GROUP_CONCAT is only measured, and EXISTS never assigns a variable of the outer query.
 * Only {@link #drawUnrepeatable} and {@link #drawService} leave the engine a choice.
 */
final class RandomQuery {
  /** The dataset clause is apart, since the judges are given their dataset ready-made. */
  record Drawn(String head, String from, String body, boolean ordered) {
    String text() {
      return "PREFIX : <urn:x:> "
          + (body.contains("path:") ? "PREFIX path: <http://www.ontotext.com/path#> " : "")
          + head
          + from
          + body;
    }

    /** Whether it goes beyond SPARQL 1.1, which is all that the judges are asked. */
    boolean isExtended() {
      return body.contains("LATERAL") || body.contains("path:search");
    }

    String withoutDataset() {
      return "PREFIX : <urn:x:> " + head + body;
    }

    /** An engine's answer in a form that can be compared, or its failure. */
    String outcome(Supplier<List<List<Term>>> engine) {
      try {
        return Specification.text(engine.get(), ordered);
      } catch (RuntimeException | AssertionError failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        return cause + " " + Stream.of(cause.getStackTrace()).limit(6).toList();
      }
    }
  }

  private static final String XSD = "<" + TermKind.XSD;

  private static final String XPATH = "<http://www.w3.org/2005/xpath-functions";

  private final Random random;
  private final World world;
  private int assigned;
  private int budget;
  private boolean inExists;

  /** How many more groups may draw or choose. */
  private int unrepeatable;

  /** The variables that the group being written has in scope so far. */
  private List<String> scope = new ArrayList<>();

  RandomQuery(Random random, World world) {
    this.random = random;
    this.world = world;
  }

  Drawn draw() {
    budget = 1 + random.nextInt(9);
    StringBuilder from = new StringBuilder();
    for (int i = oneIn(8) ? 1 + random.nextInt(4) : 0; i > 0; i--) {
      from.append(oneIn(3) ? " FROM NAMED " : " FROM ").append(graph());
    }
    if (oneIn(25)) {
      return new Drawn("ASK", from.toString(), " " + group(), false);
    }
    String select = select();
    int where = 0;
    // An EXISTS in the SELECT clause may hold a WHERE of its own.
    for (int depth = 0; depth > 0 || !select.startsWith(" WHERE", where); where++) {
      depth += select.charAt(where) == '{' ? 1 : select.charAt(where) == '}' ? -1 : 0;
    }
    boolean ordered = select.endsWith(" #ordered\n");
    return new Drawn(select.substring(0, where), from.toString(), select.substring(where), ordered);
  }

  /** A subquery inside an EXISTS, which {@link #draw} gives too seldom to test well. */
  Drawn drawCorrelated() {
    budget = 1 + random.nextInt(3);
    String outer = triple() + " " + group();
    String head = "SELECT " + variable() + " " + (oneIn(2) ? "?g" : "?p");
    budget = 2 + random.nextInt(5);
    inExists = true;
    String inner =
        (oneIn(3) ? element(true) + pick(" ", " OPTIONAL ", " MINUS ") : "")
            + "{ "
            + select()
            + " }";
    String test = oneIn(2) ? " FILTER(" + condition(1, true) + ")" : "";
    return new Drawn(
        head,
        "",
        " WHERE { "
            + outer
            + " FILTER "
            + pick("EXISTS { ", "NOT EXISTS { ")
            + inner
            + test
            + " } }",
        false);
  }

  /**
   * A body under GRAPH with a variable, or a subquery that bindings can reach. Both are rewritten.
   */
  Drawn drawRewritten() {
    budget = 1 + random.nextInt(5);
    String before = oneIn(2) ? triple() : oneIn(2) ? values() : "";
    String body = oneIn(3) ? "{ " + select() + " }" : group();
    String where =
        switch (random.nextInt(7)) {
          case 3 ->
              before
                  + " { SELECT (?p AS ?a) (COUNT(*) AS ?z0) { "
                  + pick("?b", node())
                  + " ?p ?c } GROUP BY ?p }";
          case 0 -> before + " GRAPH ?g " + body + " VALUES ?g { :g0 :g2 UNDEF }";
          case 1 ->
              before + pick(" OPTIONAL ", " FILTER EXISTS ") + "{ GRAPH ?g " + unassigning() + " }";
          case 2 -> before + pick(" ", " OPTIONAL ") + "{ " + select() + " }";
          default -> before + " GRAPH " + (oneIn(6) ? variable() : "?g") + " " + body;
        };
    return new Drawn("SELECT ?a ?b ?c ?d ?e ?g ?z0 ?z1", "", " WHERE { " + where + " }", false);
  }

  /** A query whose ORDER BY leaves ties. Where it says WINDOW, a LIMIT and an OFFSET may stand. */
  Drawn drawTied() {
    budget = random.nextInt(4);
    String where =
        " WHERE { "
            + bind("?a")
            + " "
            + pick(predicate(), "?p")
            + " "
            + bind("?b")
            + " . "
            + (oneIn(2) ? "" : element(false))
            + " }";
    String order =
        " ORDER BY "
            + pick("ASC(", "DESC(")
            + pick(known(), "isIRI(" + known() + ")", "?p")
            + ") WINDOW";
    List<String> shown = new ArrayList<>(Stream.of(known(), known(), known()).distinct().toList());
    String names = String.join(" ", shown);
    String head = pick("SELECT ", "SELECT ", "SELECT DISTINCT ") + names;
    return switch (random.nextInt(5)) {
      case 0 ->
          new Drawn("SELECT " + shown.getLast(), "", " { " + head + where + order + " }", true);
      case 1 ->
          new Drawn(
              "SELECT " + names,
              "",
              " { SELECT (UUID() AS ?u) " + names + where + order + " }",
              true);
      default -> new Drawn(head, "", where + order, true);
    };
  }

  /**
   * A query that draws or chooses somewhere. A new id is in ?u, which nothing else reads, and the
   * answer tells only how many rows share each.
   */
  Drawn drawUnrepeatable() {
    budget = random.nextInt(5);
    unrepeatable = random.nextInt(2);
    return around(this::unrepeatableGroup);
  }

  /** A random query around a call of the {@link ModelEndpoint}, which may draw or choose too. */
  Drawn drawService() {
    budget = random.nextInt(7);
    return around(
        () ->
            "{ SERVICE "
                + (oneIn(12) ? "SILENT :down" : pick("", "", "SILENT ") + ModelEndpoint.ADDRESS)
                + " "
                + (oneIn(2) ? unrepeatableGroup() : group())
                + " }");
  }

  /** A LATERAL, mostly around a subquery. It may assign a variable of its left side, in error. */
  Drawn drawLateral() {
    budget = 2 + random.nextInt(4);
    return around(
        () -> {
          String left = triple() + (oneIn(2) ? " " + element(false) : "");
          String key = known();
          inExists = true;
          String right =
              switch (random.nextInt(5)) {
                case 0 -> group();
                case 1 -> "{ " + select() + " }";
                case 2 -> "{ OPTIONAL { " + firstOf(key) + " } }";
                default -> "{ " + firstOf(key) + " }";
              };
          inExists = false;
          return "{ " + left + " LATERAL " + right + (oneIn(3) ? " " + element(false) : "") + " }";
        });
  }

  /** The first few rows or groups for each value of a variable. */
  private String firstOf(String key) {
    String value = "?z" + assigned++;
    String rows =
        " { "
            + (oneIn(3) ? value + " " + predicate() + " " + key : key + " " + path(1) + " " + value)
            + " . "
            + (oneIn(3) ? pick("", "OPTIONAL ") + "{ " + value + " " + predicate() + " [] }" : "")
            + " }";
    List<String> projected = new ArrayList<>(List.of(key, value));
    String head = pick("SELECT ", "SELECT DISTINCT ") + key + " " + value;
    if (oneIn(4)) {
      head += assignment("COUNT(*)", projected);
      rows += " GROUP BY " + key + " " + value;
    }
    scope.addAll(projected);
    return head + rows + window(projected, "");
  }

  /** A path search between any of constants, earlier variables and open ends. */
  Drawn drawPathSearch() {
    budget = 1 + random.nextInt(3);
    return around(
        () -> {
          String before = "?from " + predicate() + " " + bind(pick(variable(), "?to")) + " . ";
          boolean open = oneIn(3);
          List<String> ends =
              new ArrayList<>(List.of(pick(node(), "?from"), open ? "?open" : pick(node(), "?to")));
          Collections.shuffle(ends, random);
          String edge =
              switch (random.nextInt(7)) {
                case 0 -> "?tail " + path(2) + " ?head";
                case 1 -> "?label " + predicate() + " ?tail, ?head";
                case 2 -> "?tail ?property ?head FILTER(?property != " + predicate() + ")";
                case 3 -> "?tail :p0|:p1 ?head OPTIONAL { ?head :p2 ?label }";
                case 4 -> "GRAPH ?label { ?tail " + predicate() + " ?head }";
                case 5 -> "?tail " + predicate() + " ?label BIND(COALESCE(?label) AS ?head)";
                default -> "";
              };
          String search =
              "SERVICE path:search { <urn:path> path:findPath "
                  + pick("path:shortestPath", "path:allPaths", "path:distance")
                  + " ; path:sourceNode %s ; path:destinationNode %s"
                      .formatted(ends.getFirst(), ends.getLast())
                  + pick("", "", " ; path:minPathLength 2")
                  + pick("", " ; path:maxPathLength 2", " ; path:maxPathLength 3")
                  + pick("", " ; path:bidirectional true")
                  + (edge.contains("?label") && oneIn(2) ? " ; path:exportBinding ?label" : "")
                  + " ; path:startNode ?tail ; path:propertyBinding ?property ; path:endNode ?head"
                  + " ; path:pathIndex ?path ; path:resultBindingIndex ?step"
                  + " ; path:distanceBinding ?length . "
                  + (edge.isEmpty() ? "" : "SERVICE <urn:path> { " + edge + " }")
                  + " }";
          String joined =
              switch (random.nextInt(7)) {
                case 0 -> "OPTIONAL { " + search + " }";
                case 1 -> "FILTER EXISTS { " + search + " }";
                case 2 -> "{ " + search + " FILTER(?length > 1) }";
                case 3 -> "LATERAL { " + search + " }";
                default -> search;
              };
          scope.addAll(
              List.of(
                  "?from",
                  "?to",
                  "?open",
                  "?tail",
                  "?property",
                  "?head",
                  "?label",
                  "?path",
                  "?step",
                  "?length"));
          return "{ " + before + joined + (oneIn(3) ? " " + element(false) : "") + " }";
        });
  }

  private Drawn around(Supplier<String> part) {
    String before = triple() + (oneIn(3) ? " " + element(false) : "");
    String inner = part.get();
    for (int depth = random.nextInt(3); depth > 0; depth--) {
      inner =
          switch (random.nextInt(8)) {
            case 0 -> "{ " + inner + " UNION " + group() + " }";
            case 1 -> "{ " + triple() + pick(" ", " OPTIONAL ", " MINUS ") + inner + " }";
            case 2 -> "{ " + inner + " " + pick(triple(), "OPTIONAL { " + triple() + " }") + " }";
            case 3 -> "{ GRAPH " + pick(graph(), bind("?g")) + " " + inner + " }";
            case 4 -> "{ SELECT " + pick("", "DISTINCT ") + "* " + inner + " }";
            case 5 -> "{ " + inner + " FILTER(" + condition(1, false) + ") }";
            default -> inner;
          };
    }
    String where =
        before
            + pick(" ", " ", " ", " OPTIONAL ", " MINUS ")
            + inner
            + (oneIn(3) ? " " + element(false) : "");
    String shown = oneIn(3) ? known() : String.join(" ", scope.stream().distinct().toList());
    return where.contains("?u")
        ? new Drawn(
            "SELECT ?n (COUNT(*) AS ?ids)",
            "",
            " { SELECT (COUNT(*) AS ?n) { " + where + " } GROUP BY ?u } GROUP BY ?n",
            false)
        : new Drawn(
            pick("SELECT ?e ", "SELECT DISTINCT ?e ") + shown.replace("?e", ""),
            "",
            " { " + where + " }",
            false);
  }

  private String unrepeatableGroup() {
    String key = bind(known());
    String value = bind(key.equals("?a") ? "?b" : "?a");
    String more =
        oneIn(4) ? pick(triple(), "OPTIONAL { " + triple() + " }", "MINUS " + hidden()) : "";
    String rows = key + " " + predicate() + " " + value + " . " + more;
    return switch (random.nextInt(7)) {
      case 0, 1 -> "{ " + rows + " BIND(" + pick("UUID()", "BNODE()") + " AS ?u) }";
      case 2 ->
          "{ "
              + rows
              + pick(" FILTER(RAND() < 0.5)", " FILTER EXISTS { FILTER(RAND() > 0.5) }")
              + " }";
      case 3 -> "{ " + rows + " OPTIONAL { " + triple() + " FILTER(RAND() < 0.5) } }";
      case 4, 5 ->
          "{ SELECT "
              + key
              + " "
              + value
              + " { "
              + rows
              + " }"
              + pick(" LIMIT 1", " LIMIT 2", " OFFSET 1")
              + " }";
      default -> {
        String aggregate = pick("SAMPLE(" + value + ")", "GROUP_CONCAT(STR(" + value + "))");
        yield "{ SELECT "
            + key
            + assignment(aggregate, scope)
            + " { "
            + rows
            + " } GROUP BY "
            + key
            + " }";
      }
    };
  }

  private String select() {
    List<String> outer = scope;
    scope = new ArrayList<>();
    String where = " WHERE " + group();
    List<String> projected = new ArrayList<>();
    StringBuilder head = new StringBuilder(oneIn(4) ? "SELECT DISTINCT" : "SELECT");
    if (oneIn(4)) {
      where += grouping(head, projected);
    } else {
      boolean all = oneIn(2);
      scope.stream().distinct().filter(_ -> all || !oneIn(3)).forEach(projected::add);
      if (projected.isEmpty()) {
        projected.add(variable());
      }
      projected.forEach(name -> head.append(' ').append(name));
      if (oneIn(6)) {
        head.append(assignment(expression(2, true), projected));
      }
    }
    String values = oneIn(12) ? " " + values() : "";
    scope = outer;
    scope.addAll(projected);
    return head + where + (oneIn(4) ? window(projected, values) : values);
  }

  private String grouping(StringBuilder head, List<String> projected) {
    StringBuilder keys = new StringBuilder();
    for (int i = random.nextInt(3); i > 0; i--) {
      String key = known();
      if (oneIn(6)) {
        keys.append(assignment(expression(2, !world.isPlain()), projected));
      } else if (!projected.contains(key)) {
        projected.add(key);
        keys.append(' ').append(key);
      }
    }
    projected.forEach(name -> head.append(' ').append(name));
    for (int i = 1 + random.nextInt(2); i > 0; i--) {
      head.append(assignment(aggregate(), projected));
    }
    if (world.isTimed() && oneIn(4)) {
      return (keys.isEmpty() ? "" : " GROUP BY" + keys)
          + " HAVING("
          + projected.getLast()
          + " > 1)";
    }
    return (keys.isEmpty() ? "" : " GROUP BY" + keys)
        + (oneIn(4)
            ? " HAVING(" + aggregate() + pick(" > ", " <= ") + random.nextInt(3) + ")"
            : "");
  }

  private String aggregate() {
    String distinct = oneIn(3) ? "DISTINCT " : "";
    String argument = oneIn(5) ? expression(2, !world.isPlain()) : known();
    if (world.isTimed() && oneIn(3)) {
      return pick("STDEV(", "VAR_POP(", "MEDIAN(", "MODE(")
          + distinct
          + "STRLEN(STR("
          + argument
          + ")))";
    }
    // Engines differ on errors inside an aggregate, so a plain world has none.
    String safe = world.isPlain() ? "COALESCE(" + argument + " + 0, 0)" : argument;
    return switch (random.nextInt(7)) {
      case 0, 1 -> "COUNT(" + distinct + "*)";
      case 2, 3 -> "COUNT(" + distinct + argument + ")";
      case 4 -> pick("SUM(", world.isPlain() ? "SUM(" : "AVG(") + distinct + safe + ")";
      case 5 -> pick("MIN(", "MAX(") + distinct + safe + ")";
      default ->
          "STRLEN(GROUP_CONCAT("
              + (world.isPlain() ? "" : distinct)
              + "STR("
              + safe
              + "); separator='--'))";
    };
  }

  private String assignment(String value, List<String> names) {
    names.add("?z" + assigned++);
    return " (" + value + " AS " + names.getLast() + ")";
  }

  private String window(List<String> projected, String values) {
    List<String> keys = new ArrayList<>(projected);
    Collections.shuffle(keys, random);
    StringBuilder order = new StringBuilder(" ORDER BY");
    if (!world.isPlain() && oneIn(4)) {
      order.append(" (EXISTS { " + keys.getFirst() + " " + predicate() + " [] })");
    }
    for (String key : keys) {
      // Only in a plain world are all values of one kind, and ordered alike by every engine.
      String value = world.isPlain() ? "COALESCE(STR(" + key + "), '')" : key;
      order.append(pick(" ASC(", " DESC(")).append(value).append(") ");
      if (world.isPlain()) {
        continue;
      }
      order.append(
          "(COALESCE(STR(%s), '')) (COALESCE(STR(DATATYPE(%s)), '')) (BOUND(%s))"
              .replace("%s", key));
    }
    return order
        + (oneIn(4) ? "" : " LIMIT " + random.nextInt(6))
        + (oneIn(3) ? " OFFSET " + random.nextInt(3) : "")
        + values
        + " #ordered\n";
  }

  private String group() {
    StringBuilder text = new StringBuilder("{");
    for (int i = oneIn(30) ? 0 : 1 + random.nextInt(4); i > 0; i--) {
      text.append(' ').append(element(text.length() == 1));
      if (budget <= 0) {
        break;
      }
    }
    return text.append(" }").toString();
  }

  private String element(boolean first) {
    if (unrepeatable > 0 && oneIn(3)) {
      unrepeatable--;
      return unrepeatableGroup();
    }
    int choice = (--budget < 0 || (first && !oneIn(3))) ? random.nextInt(10) : random.nextInt(26);
    return switch (choice) {
      case 9, 10 -> subject() + " " + path(2) + " " + object() + " .";
      case 11, 12, 13 -> (world.isPlain() && scope.isEmpty()) ? triple() : "OPTIONAL " + group();
      case 14, 15 -> group() + " UNION " + group() + (oneIn(4) ? " UNION " + group() : "");
      case 16, 17 -> "FILTER(" + condition(2, true) + ")";
      case 18 -> "FILTER " + exists();
      case 19 -> group();
      case 20 ->
          "GRAPH " + (oneIn(2) ? graph() : bind(oneIn(8) ? variable() : "?g")) + " " + group();
      case 21 -> isPortableExists() ? triple() : "MINUS " + hidden();
      case 22 -> isPortableExists() ? triple() : values();
      case 23 -> isPortableExists() ? triple() : "{ " + select() + " }";
      case 24 -> {
        String value = expression(2, true);
        String name = variable();
        boolean free = !inExists && !scope.contains(name) && oneIn(2);
        yield "BIND(" + value + " AS " + bind(free ? name : "?z" + assigned++) + ")";
      }
      default -> triple();
    };
  }

  private String unassigning() {
    inExists = true;
    return group();
  }

  /** A group whose variables do not come into scope. */
  private String hidden() {
    List<String> outer = scope;
    scope = new ArrayList<>(outer);
    String text = group();
    scope = outer;
    return text;
  }

  /** Engines differ on MINUS, VALUES and subqueries inside EXISTS. */
  private boolean isPortableExists() {
    return inExists && world.isPlain();
  }

  private String exists() {
    boolean outer = inExists;
    inExists = true;
    String text = pick("EXISTS ", "NOT EXISTS ") + hidden();
    inExists = outer;
    return text;
  }

  private String triple() {
    String subject = oneIn(25) ? "[]" : subject();
    return subject
        + " "
        + (oneIn(10) ? bind(pick("?p", "?p", "?q", "?a")) : predicate())
        + " "
        + object()
        + " .";
  }

  private String path(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(9)) {
      case 0, 1 -> predicate();
      case 2 -> "(" + path(depth - 1) + "/" + path(depth - 1) + ")";
      case 3 -> "(" + path(depth - 1) + "|" + path(depth - 1) + ")";
      case 4 -> "(^" + path(depth - 1) + ")";
      case 5 ->
          "(!("
              + pick("", "^")
              + predicate()
              + pick("", "|" + predicate(), "|^" + predicate())
              + "))";
      default -> "(" + path(depth - 1) + pick("*", "+", "?") + ")";
    };
  }

  private String values() {
    List<String> names =
        Stream.of(variable(), variable()).limit(1 + random.nextInt(2)).distinct().toList();
    StringBuilder text = new StringBuilder("VALUES (" + String.join(" ", names) + ") {");
    for (int row = oneIn(20) ? 17 + random.nextInt(4) : random.nextInt(4); row > 0; row--) {
      text.append(" (");
      names.forEach(name -> text.append(' ').append(oneIn(5) ? "UNDEF" : constant()));
      text.append(')');
    }
    scope.addAll(names);
    return text.append(" }").toString();
  }

  private String condition(int depth, boolean patterns) {
    int next = Math.max(0, depth - 1);
    return switch (random.nextInt(depth == 0 ? 5 : 14)) {
      case 0, 1 -> "(" + known() + pick(" = ", " != ") + (oneIn(2) ? known() : constant()) + ")";
      case 2 -> pick("BOUND(", "!BOUND(") + known() + ")";
      case 3 -> pick("isIRI(", "isLiteral(", "isNumeric(", "!isBlank(") + known() + ")";
      case 4 -> "sameTerm(" + known() + ", " + (oneIn(2) ? known() : constant()) + ")";
      case 5, 6 ->
          "(" + condition(next, patterns) + pick(" && ", " || ") + condition(next, patterns) + ")";
      case 7 -> "!(" + condition(next, patterns) + ")";
      case 8 ->
          "("
              + ofAnyKind(expression(next, false))
              + pick(" < ", " >= ")
              + ofAnyKind(literal())
              + ")";
      case 9 -> "(" + known() + pick(" IN (", " NOT IN (") + constant() + ", " + constant() + "))";
      case 10 ->
          pick("REGEX", "CONTAINS", "STRENDS")
              + "(STR("
              + known()
              + "), "
              + pick("'1'", "'0'")
              + ")";
      case 11 -> "(STR(" + known() + ") < STR(" + known() + "))";
      default -> patterns ? exists() : condition(0, false);
    };
  }

  private String expression(int depth, boolean patterns) {
    int next = Math.max(0, depth - 1);
    if (world.isTimed() && depth > 0 && oneIn(2)) {
      return libraryCall(expression(next, false));
    }
    return switch (random.nextInt(depth == 0 ? 3 : world.isPlain() ? 7 : 10)) {
      case 0, 1 -> known();
      case 2 -> constant();
      case 3 -> "(" + expression(next, false) + pick(" + ", " - ", " * ") + literal() + ")";
      case 4 -> "COALESCE(" + expression(next, patterns) + ", " + expression(next, false) + ")";
      case 5 ->
          "IF("
              + condition(next, patterns)
              + ", "
              + expression(next, false)
              + ", "
              + constant()
              + ")";
      case 6 -> "STRLEN(STR(" + expression(next, false) + "))";
      case 7 -> pick("STR(", "LANG(", "DATATYPE(", "UCASE(", "ABS(", "YEAR(") + known() + ")";
      case 8 -> XSD + pick("integer>(", "double>(", "boolean>(") + known() + ")";
      default -> condition(next, patterns);
    };
  }

  /** A comparison is refused if the kinds of its operands show that it would always fail. */
  private static String ofAnyKind(String operand) {
    return "COALESCE(" + operand + ")";
  }

  private String libraryCall(String argument) {
    return switch (random.nextInt(7)) {
      case 0 -> "(" + ofAnyKind(argument) + pick(" + ", " - ", " / ", " < ") + known() + ")";
      case 1 -> pick("YEAR(", "DAY(", "HOURS(", "TIMEZONE(", "-(") + argument + ")";
      case 2 -> XSD + pick("date", "gYear", "time", "dayTimeDuration") + ">(" + known() + ")";
      case 3 -> XPATH + "/math#" + pick("log10", "sqrt", "exp") + ">(" + argument + ")";
      case 4 ->
          XPATH
              + "#"
              + pick("round", "adjust-dateTime-to-timezone", "concat")
              + ">("
              + argument
              + ")";
      case 5 -> "(LANG(" + argument + ") = 'en-gb')";
      default -> "REPLACE(STR(" + argument + "), '^\\\\w*', '')";
    };
  }

  private String subject() {
    return oneIn(5) ? node() : bind(oneIn(2) ? known() : variable());
  }

  private String object() {
    return oneIn(6) ? constant() : bind(variable());
  }

  private String bind(String name) {
    scope.add(name);
    return name;
  }

  private String known() {
    return (scope.isEmpty() || oneIn(12)) ? variable() : scope.get(random.nextInt(scope.size()));
  }

  private String variable() {
    return pick("?a", "?b", "?c", "?d", "?e");
  }

  private String constant() {
    return oneIn(3) ? literal() : oneIn(12) ? pick(predicate(), graph()) : node();
  }

  private String literal() {
    Term literal = world.literals().get(random.nextInt(world.literals().size()));
    return world.isPlain() ? literal.text() : literal.toString();
  }

  /** Now and then, one that the data lacks. */
  private String node() {
    return World.node(oneIn(15) ? World.NODES : random.nextInt(World.NODES)).toString();
  }

  private String predicate() {
    return ":p" + (oneIn(40) ? World.PREDICATES : random.nextInt(World.PREDICATES));
  }

  private String graph() {
    return ":g" + random.nextInt(World.GRAPHS);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private boolean oneIn(int odds) {
    return random.nextInt(odds) == 0;
  }
}
