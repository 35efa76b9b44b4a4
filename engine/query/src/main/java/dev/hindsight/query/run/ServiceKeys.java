package dev.hindsight.query.run;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.sparql.KeyForm;
import dev.hindsight.sparql.ServiceBody;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Values for some variables of a SERVICE's body. With no variables, it asks for the whole answer.
 *
 * <p>Keys only narrow an answer. The endpoint gives solutions of the body alone, in its own terms,
 * each as often as one call would, and at least those that match a key. The join is made here.
 *
 * <p>Endpoints differ on which literals are equal, on whose spelling a match has, and on joins with
 * unbound variables. So an endpoint joins only IRIs, and only to variables that {@linkplain
 * ServiceBody#takesValue take values}. All other keys go into a generous filter, which can neither
 * repeat a solution nor change it.
 */
record ServiceKeys(List<String> variables, List<List<Term>> rows) {
  static final ServiceKeys NONE = new ServiceKeys(List.of(), List.of());

  /** It equals no term of the endpoint's, and so stands in a key for a blank node. */
  static final Term STRANGER = Term.iri("urn:uuid:" + UUID.randomUUID());

  /** A variable that no body has. */
  private static final String ANY_PREDICATE = "?p" + UUID.randomUUID().toString().replace('-', '_');

  /** Some parsers remove these from an IRI. */
  private static final Pattern DOT_SEGMENT = Pattern.compile("/\\.\\.?([/?#]|$)");

  /** Some endpoints print only six digits of a floating-point number. */
  private static final double ROUNDING = 1e-5;

  private static final String UNSPELT = "[^0-9A-Za-z]+";
  private static final int LONGEST_OUTLINE = 100;

  boolean hasFractions() {
    return rows.stream().flatMap(List::stream).anyMatch(ServiceKeys::isFraction);
  }

  /**
   * The group that asks for the solutions of {@code text} which these keys may match.
   *
   * @param computed the variables that get the value of an expression
   * @param rounds whether the endpoint prints numbers with fewer digits than it holds
   */
  String narrow(String text, ServiceBody body, Set<String> computed, boolean rounds) {
    List<Integer> outlined =
        columns()
            .filter(at -> computed.contains(variables.get(at)))
            .filter(at -> !terms(at).stream().allMatch(ServiceKeys::isAscii))
            .toList();
    List<Integer> joined =
        columns().filter(at -> !outlined.contains(at) && canBeJoined(at, body)).toList();
    List<Integer> filtered = columns().filter(at -> !joined.contains(at)).toList();
    List<String> tuples =
        joined.isEmpty()
            ? List.of()
            : rows.stream().map(row -> tuple(joined.stream().map(row::get))).distinct().toList();
    String lookUp =
        filtered.stream()
            .filter(at -> !outlined.contains(at))
            .filter(at -> body.lookUp(variables.get(at)) != null && isInIndex(at, rounds))
            .filter(at -> terms(at).size() > tuples.size())
            .max(comparingInt(at -> terms(at).size()))
            .map(at -> lookUp(at, body))
            .orElse("");
    return "{ %s%s%s%s%s }"
        .formatted(
            joined.isEmpty() ? "" : values(joined, tuples.stream()),
            lookUp,
            text,
            joined.stream()
                .map(variables::get)
                .filter(body::takesOnlyNodes)
                .map(ServiceKeys::isNode)
                .collect(joining()),
            filtered.stream()
                .map(at -> filter(at, outlined.contains(at), rounds))
                .collect(joining()));
  }

  private static String isNode(String variable) {
    return " FILTER(EXISTS { ?%1$s %2$s [] } || EXISTS { [] %2$s ?%1$s })"
        .formatted(variable, ANY_PREDICATE);
  }

  private Stream<Integer> columns() {
    return IntStream.range(0, variables.size()).boxed();
  }

  private List<Term> terms(int column) {
    return rows.stream().map(row -> row.get(column)).distinct().toList();
  }

  private boolean canBeJoined(int column, ServiceBody body) {
    return body.takesArgument(variables.get(column))
        || terms(column).stream()
            .allMatch(
                term ->
                    term.kind() == TermKind.IRI
                        && !hasDotSegment(term)
                        && body.takesValue(variables.get(column), term.text()));
  }

  /** Whether an endpoint that prints these terms also finds them in its index. */
  private boolean isInIndex(int column, boolean rounds) {
    return terms(column).stream()
        .allMatch(
            term -> isSentAsTerm(term) && !hasDotSegment(term) && !(rounds && isFraction(term)));
  }

  private static boolean hasDotSegment(Term term) {
    return term.kind() == TermKind.IRI && DOT_SEGMENT.matcher(term.text()).find();
  }

  private static boolean isFraction(Term term) {
    return Stream.of("double", "float", "decimal")
            .anyMatch(it -> (TermKind.XSD + it).equals(term.datatype()))
        && isSentAsTerm(term);
  }

  private static boolean isSentAsTerm(Term term) {
    return KeyForm.of(term) == KeyForm.TERM;
  }

  /** Spares the endpoint a scan for the filter: it finds the keys' subjects, each once. */
  private String lookUp(int column, ServiceBody body) {
    ServiceBody.LookUp lookUp = requireNonNull(body.lookUp(variables.get(column)));
    // Virtuoso drops the tag or the type of a key that is alone beside a UNION.
    Stream<String> cells = Stream.concat(spellings(terms(column)), Stream.of(STRANGER.toString()));
    return "{ SELECT DISTINCT ?%s WHERE { %s%s } } "
        .formatted(
            lookUp.subject(),
            values(List.of(column), cells.map(cell -> tuple(Stream.of(cell)))),
            lookUp.pattern());
  }

  /** COALESCE keeps an optimizer from writing the keys into the pattern, in place of its terms. */
  private String filter(int column, boolean outlines, boolean rounds) {
    String name = "?" + variables.get(column);
    List<Term> spelt = terms(column).stream().filter(term -> !outlines || isAscii(term)).toList();
    List<String> texts =
        spelt.stream().map(term -> Term.string(term.text()).toString()).distinct().toList();
    List<String> tests = new ArrayList<>();
    tests.add("!BOUND(" + name + ")");
    isAmong("STR(" + name + ")", texts.stream()).ifPresent(tests::add);

    isAmong(name, spellings(spelt)).ifPresent(tests::add);
    spelt.stream()
        .filter(term -> rounds && isFraction(term))
        .forEach(term -> tests.add(near(name, Double.parseDouble(term.text()))));
    terms(column).stream()
        .filter(term -> outlines && !isAscii(term))
        .map(term -> "REGEX(STR(%s), \"%s\")".formatted(name, outline(term.text())))
        .distinct()
        .forEach(tests::add);
    return " FILTER(COALESCE(" + anyOf(tests) + ", false))";
  }

  /**
   * Virtuoso has several encodings for other text. A computed one equals no constant there, and a
   * function of such a constant can crash it.
   */
  static boolean isAscii(Term term) {
    return US_ASCII.newEncoder().canEncode(term.text());
  }

  /**
   * A regular expression for a text in any encoding, which spells only ASCII letters and digits.
   */
  private static String outline(String text) {
    String start = text.substring(0, Math.min(text.length(), LONGEST_OUTLINE));
    return "^" + start.replaceAll(UNSPELT, UNSPELT) + (start.equals(text) ? "$" : "");
  }

  private static Optional<String> isAmong(String value, Stream<String> options) {
    String list = options.collect(joining(", "));
    return list.isEmpty() ? Optional.empty() : Optional.of(value + " IN (" + list + ")");
  }

  private static String near(String name, double value) {
    double margin = Math.abs(value) * ROUNDING;
    return String.format(
        Locale.ROOT, "(%1$s >= %2$.9e && %1$s <= %3$.9e)", name, value - margin, value + margin);
  }

  /** A balanced tree, since endpoints limit an expression's depth. */
  private static String anyOf(List<String> tests) {
    int half = tests.size() / 2;
    return half == 0
        ? tests.getFirst()
        : "(%s || %s)"
            .formatted(anyOf(tests.subList(0, half)), anyOf(tests.subList(half, tests.size())));
  }

  private static Stream<String> spellings(List<Term> terms) {
    return terms.stream()
        .filter(ServiceKeys::isSentAsTerm)
        .flatMap(ServiceKeys::spellings)
        .distinct();
  }

  /** Older endpoints tell "a" from "a"^^xsd:string, and en-gb from en-GB. */
  private static Stream<String> spellings(Term term) {
    return Stream.of(
        term.toString(),
        switch (term.kind()) {
          case STRING -> term + "^^<" + TermKind.XSD + "string>";
          case LANGUAGE ->
              Term.string(term.text()) + "@" + term.language().toLowerCase(Locale.ROOT);
          default -> term.toString();
        });
  }

  private String values(List<Integer> columns, Stream<String> tuples) {
    return "VALUES %s {\n%s\n} "
        .formatted(
            tuple(columns.stream().map(at -> "?" + variables.get(at))),
            tuples.collect(joining("\n")));
  }

  private static String tuple(Stream<?> cells) {
    return cells.map(Object::toString).collect(joining(" ", "( ", " )"));
  }
}
