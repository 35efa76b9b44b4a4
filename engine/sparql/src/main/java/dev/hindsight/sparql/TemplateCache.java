package dev.hindsight.sparql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.Doorkeeper;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.functions.EqualValues;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.jena.query.Query;
import org.jspecify.annotations.Nullable;

/**
 * Parses a recurring query without Jena, in two look-ups.
 *
 * <p>The first finds which holes of the query's {@link Skeleton} are open, that is, become
 * parameters. It is learned by parsing the skeleton with a different marker in every hole. The
 * second finds the {@link QueryTemplate} for the text of the other holes (predicates, limits) and
 * for the kinds of the open ones and the equalities among them. It is learned by parsing with
 * markers in the open holes alone. The parser thus decides every role, and this class knows no
 * grammar.
 *
 * <p>Both need every token of the text. So the outcome is also kept as a {@link Wording}, which the
 * next text need only be compared with.
 */
final class TemplateCache {
  private static final int MAX_WEIGHT_BYTES = 16 << 20;
  private static final int MAX_FIXED_LENGTH = 64 << 10;

  private final Cache<String, Roles> roles = cache((outline, _) -> 256 + 4 * outline.length());
  private final Cache<Variant, QueryTemplate> stencils =
      cache((variant, _) -> 2048 + 16 * (variant.outline.length() + variant.fixed.length()));

  /** Learning takes two parses, which a query that comes only once would not repay. */
  private final Doorkeeper doorkeeper = new Doorkeeper();

  private final Wordings wordings = new Wordings();

  private record Roles(String outline, BitSet open, Map<String, String> prefixes) {}

  private record Variant(String outline, String fixed) {}

  static <K, V> Cache<K, V> cache(com.github.benmanes.caffeine.cache.Weigher<K, V> weigher) {
    // Upkeep runs on the caller, so that no other thread is woken.
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(MAX_WEIGHT_BYTES)
        .weigher(weigher)
        .build();
  }

  /** What the full parser would give, or null if it must be asked. It also reports any error. */
  @Nullable ParsedQuery parse(String text, String base) {
    try {
      int hint = Wordings.hint(text);
      ParsedQuery worded = wordings.parse(hint, text, base);
      Skeleton skeleton = worded == null ? Skeleton.of(text, base) : null;
      return skeleton == null ? worded : parse(skeleton, base, hint);
    } catch (HindsightException atAnotherLineOrColumn) {
      return null;
    }
  }

  private @Nullable ParsedQuery parse(Skeleton skeleton, String base, int hint) {
    Roles known = roles.getIfPresent(skeleton.outline());
    if (known == null) {
      if (!doorkeeper.again(skeleton.outline().hashCode())) {
        return null;
      }

      known = Queries.withinStack(() -> learnRoles(skeleton, base, _ -> true));
      roles.put(known.outline, known);
    }
    Term[] terms = new Term[skeleton.holes().size()];
    int[] firstEqual = new int[terms.length];
    LongConsumer meter = ParseMeter.current();
    Map<Term, Integer> seen = new HashMap<>();
    StringBuilder fixed = new StringBuilder(256);
    for (int hole = 0; hole < terms.length; hole++) {
      if (known.open.get(hole)) {
        Term term = skeleton.term(hole, known.prefixes);
        if (term == null) {
          return null;
        }
        meter.accept(term.bytes().length);
        terms[hole] = term;
        firstEqual[hole] = Objects.requireNonNullElse(seen.putIfAbsent(term, hole), hole);
        fixed.append(firstEqual[hole]).append(EqualValues.equalsOnlyItself(term) ? '=' : '~');
      } else {
        fixed.append(skeleton.written(hole));
      }
      fixed.append('\n');
    }
    if (fixed.length() > MAX_FIXED_LENGTH) {
      return null;
    }
    Variant variant = new Variant(known.outline, fixed.toString());
    QueryTemplate template = stencils.getIfPresent(variant);
    if (template == null) {
      template =
          closesArguments(skeleton, base, known)
              ? null
              : learnStencil(skeleton, base, terms, firstEqual);
      if (template == null) {
        return null;
      }
      stencils.put(variant, template);
    }
    ParsedQuery parsed = template.fill(terms);
    if (parsed != null) {
      QueryTemplate found = template;
      Map<String, String> prefixes = known.prefixes;
      wordings.offer(hint, () -> Wording.of(skeleton, base, prefixes, terms, firstEqual, found));
    }
    return parsed;
  }

  /**
   * Closes the holes that a search makes part of its shape, and says whether any were open. While a
   * marker stood for {@code text:query}, its predicate and limit passed for members of a plain
   * list.
   */
  private boolean closesArguments(Skeleton skeleton, String base, Roles known) {
    if (IntStream.range(0, skeleton.holes().size())
        // One that the lexer cannot resolve, such as a relative IRI, may be it too.
        .mapToObj(
            hole ->
                Objects.requireNonNullElse(
                    skeleton.term(hole, known.prefixes), TextQueries.PREDICATE))
        .noneMatch(TextQueries.PREDICATE::equals)) {
      return false;
    }
    Roles exact = Queries.withinStack(() -> learnRoles(skeleton, base, known.open::get));
    if (exact.open.equals(known.open)) {
      return false;
    }
    roles.put(exact.outline, exact);
    return true;
  }

  private static Roles learnRoles(Skeleton skeleton, String base, IntPredicate mayBeOpen) {
    Query query =
        JenaParser.parse(
            skeleton.filled(
                hole ->
                    mayBeOpen.test(hole)
                        ? Skeleton.written(skeleton.marker(hole, false))
                        : skeleton.written(hole)),
            base);
    Set<Term> replaceable = QueryTemplate.replaceable(Translator.translate(query).query());
    BitSet open = new BitSet();
    for (int hole = 0; hole < skeleton.holes().size(); hole++) {
      open.set(hole, replaceable.contains(skeleton.marker(hole, false)));
    }
    return new Roles(
        skeleton.outline(), open, Map.copyOf(query.getPrefixMapping().getNsPrefixMap()));
  }

  private static @Nullable QueryTemplate learnStencil(
      Skeleton skeleton, String base, Term[] terms, int[] firstEqual) {
    Map<Term, Integer> holeOfMarker = new HashMap<>();
    String[] tokens = new String[terms.length];
    for (int hole = 0; hole < terms.length; hole++) {
      if (terms[hole] == null) {
        tokens[hole] = skeleton.written(hole);
        continue;
      }
      // Equal constants share a marker, which must be the same kind of token at each place.
      if (skeleton.holes().get(hole).token() != skeleton.holes().get(firstEqual[hole]).token()) {
        return null;
      }
      Term marker = skeleton.marker(firstEqual[hole], !EqualValues.equalsOnlyItself(terms[hole]));
      holeOfMarker.put(marker, firstEqual[hole]);
      tokens[hole] = Skeleton.written(marker);
    }
    String marked = skeleton.filled(hole -> tokens[hole]);
    return new QueryTemplate(Queries.translate(marked, base), holeOfMarker);
  }
}
