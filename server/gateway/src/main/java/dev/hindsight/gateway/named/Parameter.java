package dev.hindsight.gateway.named;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Budget;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.sparql.ParameterizedQuery.Place;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One parameter of a named query. */
final class Parameter {
  /** The most values that a list may have. */
  static final int MOST_VALUES = 5000;

  /** Beside its text: its term, and its placeholder among the bindings. */
  private static final int BYTES_PER_VALUE = 200;

  /** Begins a whole IRI. An id such as {@code DOID:1} only looks as if it had a scheme. */
  private static final Pattern WHOLE_IRI = Pattern.compile("(?i)[a-z][a-z0-9+.-]{0,30}://|urn:");

  private static final Pattern SEPARATOR = Pattern.compile("[,;]");
  private static final Pattern NEXT_IRI =
      Pattern.compile(SEPARATOR.pattern() + "(?:" + WHOLE_IRI.pattern() + ")");

  final String name;
  final ValueType type;
  final Header.Declaration declared;
  final @Nullable BigDecimal minimum;
  final @Nullable BigDecimal maximum;

  /** Null if it is required. */
  final @Nullable List<Term> defaults;

  private final @Nullable Set<Term> choices;

  /** Refuses a declaration that contradicts itself, or the places where the parameter stands. */
  Parameter(String name, Header.Declaration declared, Set<Place> places) {
    this.name = name;
    this.declared = declared;
    boolean counts = places.contains(Place.COUNT);
    type = Objects.requireNonNullElse(declared.type(), counts ? ValueType.INTEGER : ValueType.TERM);
    minimum =
        counts
            ? Objects.requireNonNullElse(declared.minimum(), BigDecimal.ZERO).max(BigDecimal.ZERO)
            : declared.minimum();
    BigDecimal longest = BigDecimal.valueOf(Long.MAX_VALUE);
    maximum =
        counts
            ? Objects.requireNonNullElse(declared.maximum(), longest).min(longest)
            : declared.maximum();
    require(
        !counts || type == ValueType.INTEGER, "follows LIMIT or OFFSET, so it must be an integer");
    require(
        !declared.list()
            || (!places.isEmpty() && EnumSet.of(Place.ROWS, Place.MEMBERS).containsAll(places)),
        "is a list, so it can stand only as in VALUES ?x { $%1$s } or ?x IN ($%1$s)"
            .formatted(name));
    require(
        declared.base() == null
            || (type == ValueType.IRI && ValueType.IRI.term(declared.base()) != null),
        "can have a base only if it is an iri, and the base an absolute IRI");
    require(
        declared.language() == null
            || (type == ValueType.STRING && Term.isLanguageTag(declared.language())),
        "can have a language only if it is a string, and the language a tag such as en");
    require(
        type.isNumeric() || (minimum == null && maximum == null), "has bounds, but is no number");
    require(
        minimum == null || maximum == null || minimum.compareTo(maximum) <= 0,
        "has a minimum above its maximum");
    choices =
        declared.choices() == null
            ? null
            : Set.copyOf(given(declared.choices()).stream().map(this::term).toList());
    require(choices == null || !choices.isEmpty(), "has an empty enum");
    defaults = declared.defaults() == null ? null : terms(given(declared.defaults()));
  }

  /** About the heap that it takes, with its places. */
  int bytes() {
    return 2 * BYTES_PER_VALUE
        + Stream.concat(Stream.ofNullable(defaults), Stream.ofNullable(choices))
            .flatMap(Collection::stream)
            .mapToInt(term -> BYTES_PER_VALUE + term.bytes().length)
            .sum();
  }

  private List<String> given(List<@Nullable String> values) {
    require(values.stream().allMatch(Objects::nonNull), "has a value that YAML reads as null");
    return values.stream().map(Objects::requireNonNull).toList();
  }

  /** The terms for the values that a call gives, which may be none. */
  List<Term> read(List<String> values, Budget budget) {
    if (!values.isEmpty()) {
      int base = declared.base() == null ? 0 : declared.base().length();
      budget.charge(
          values.stream().mapToLong(it -> BYTES_PER_VALUE + 3L * (base + it.length())).sum());
      List<Term> terms = terms(values.stream().map(this::respelt).toList());
      if (choices == null && terms.stream().anyMatch(term -> term.kind() == TermKind.IRI)) {
        values.forEach(this::requireOneIri);
      }
      return terms;
    }
    if (defaults == null) {
      throw wrong("is missing");
    }
    return defaults;
  }

  /** Such values would make a valid IRI that names nothing, and so an empty answer. */
  private void requireOneIri(String value) {
    String base = declared.base();
    boolean isId = base != null && !value.startsWith(base);
    if (isId && WHOLE_IRI.matcher(value).lookingAt()) {
      throw wrong(
          "must be an id, or an IRI that begins %s, and '%.100s' is neither"
              .formatted(base, value));
    }
    boolean isQuoted = value.startsWith("<") || value.startsWith("\"");
    // The query of an address may well list other addresses.
    String path = value.split("\\?", 2)[0];
    if (!isQuoted && (isId && declared.list() ? SEPARATOR : NEXT_IRI).matcher(path).find()) {
      throw wrong(
          "has several values in '%.100s'; %s"
              .formatted(
                  value,
                  declared.list()
                      ? "repeat the parameter for each, and send an id that has a comma as its whole IRI"
                      : "it takes one"));
    }
  }

  private List<Term> terms(List<String> values) {
    if (values.size() == 1) {
      return List.of(chosen(values.getFirst()));
    }
    require(
        declared.list() || values.stream().distinct().count() == 1,
        "takes one value, and is no list");
    require(values.size() <= MOST_VALUES, "has more than " + MOST_VALUES + " values");
    List<Term> terms = new ArrayList<>(values.size());
    values.forEach(value -> terms.add(chosen(value)));
    return declared.list() ? terms : List.of(terms.getFirst());
  }

  private Term chosen(String value) {
    Term term = term(value);
    if (choices != null && !choices.contains(term)) {
      throw wrong("must be one of " + declared.choices());
    }
    return term;
  }

  /** A call's value as a header would have to spell it. Earlier releases read headers too. */
  private String respelt(String given) {
    String value = type.inXsd(given);
    if (choices == null || choices.contains(term(value))) {
      return value;
    }
    Object meant = type.valueOf(term(value));
    return choices.stream()
        .filter(choice -> type.valueOf(choice).equals(meant))
        .min(Comparator.naturalOrder())
        .map(Term::text)
        .orElse(value);
  }

  private Term term(String value) {
    String base = declared.base();
    Term term =
        type.term(base == null || value.isEmpty() || value.startsWith(base) ? value : base + value);
    if (term == null) {
      throw wrong(
          "must be %s, and '%.100s' is not"
              .formatted(
                  base == null ? type.expected : "the rest of an IRI that begins " + base, value));
    }
    if (minimum != null && new BigDecimal(value).compareTo(minimum) < 0) {
      throw wrong("must be at least " + minimum);
    }
    if (maximum != null && new BigDecimal(value).compareTo(maximum) > 0) {
      throw wrong("must be at most " + maximum);
    }
    return declared.language() == null ? term : Term.language(value, declared.language());
  }

  /** A value with which to try the query. With no declared type, it is an IRI or a text. */
  List<Term> sample(boolean asText) {
    if (defaults != null && !defaults.isEmpty()) {
      return defaults;
    }
    ValueType sampled = type == ValueType.TERM && asText ? ValueType.STRING : type;
    return List.of(
        choices != null ? Collections.min(choices) : requireNonNull(sampled.term(sampled.sample)));
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw wrong(otherwise);
    }
  }

  HindsightException wrong(String problem) {
    return new HindsightException(
        ErrorCode.BAD_REQUEST, "the parameter '%.100s' %s".formatted(name, problem));
  }
}
