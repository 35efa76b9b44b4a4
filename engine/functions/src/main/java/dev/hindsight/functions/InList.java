package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The constants of a long IN list, hashed, so that a test does not compare with each. */
final class InList {
  /** IRIs and strings as themselves, and integers and decimals as their values. */
  private final Set<Object> keys = new HashSet<>();

  /** What has no key, and one string and one number to stand for all that do not match. */
  private final List<Term> others = new ArrayList<>();

  private final List<Term> all;

  InList(List<@Nullable Term> constants) {
    all = constants.stream().map(Objects::requireNonNull).toList();
    Set<TermKind> represented = new HashSet<>();
    for (Term constant : all) {
      Object key = key(constant);
      if (key == null || represented.add(constant.kind())) {
        others.add(constant);
      }
      if (key != null) {
        keys.add(key);
      }
    }
  }

  /** Constants among which {@code IN} has the same outcome for the value as among all. */
  List<Term> candidates(Term value) {
    Object key = key(value);
    if (key != null && keys.contains(key)) {
      return List.of(value);
    }
    // A float can equal many decimals, which are rounded to it.
    return key == null && Numeric.of(value) != null ? all : others;
  }

  private static @Nullable Object key(Term term) {
    if (!term.kind().isLiteral() || Strings.isString(term)) {
      return term;
    }
    Numeric number = Numeric.of(term);
    return number != null && number.type().isExact() ? number.exact().stripTrailingZeros() : null;
  }
}
