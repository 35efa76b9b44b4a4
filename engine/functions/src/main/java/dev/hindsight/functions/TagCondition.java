package dev.hindsight.functions;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition on nothing but a variable's language tag. Sorted ids of one language lie together, so
 * any id between two that had the same tag has their outcome, and is never read.
 */
record TagCondition(Formula general, int slot) implements Formula.Condition {
  private static final int MOST_LANGUAGES = 16;

  /** The general formula, unless its arguments are {@code LANG(?x)} and a fixed term. */
  static Formula orElse(Formula general, List<Expression> arguments) {
    return arguments.getFirst() instanceof Expression.Call(String function, var inner)
            && function.equals("lang")
            && inner.getFirst() instanceof Operand.Variable(int slot)
            && Formulas.isFixed(arguments.getLast())
        ? new TagCondition(general, slot)
        : general;
  }

  /** The ids that one run has seen of a language. */
  private static final class Language {
    final String tag;
    final @Nullable Boolean outcome;
    int least = Integer.MAX_VALUE;
    int most;

    Language(String tag, @Nullable Boolean outcome) {
      this.tag = tag;
      this.outcome = outcome;
    }
  }

  @Override
  public @Nullable Boolean holds(Row row) {
    return holds(row, languages(row));
  }

  @Override
  public int keep(Row row, int[] rows, int count) {
    List<Language> languages = languages(row);
    Formula.Condition each = own -> holds(own, languages);
    return each.keep(row, rows, count);
  }

  private List<Language> languages(Row row) {
    return row.scope().local(this, ArrayList::new);
  }

  private @Nullable Boolean holds(Row row, List<Language> languages) {
    int id = row.id(slot);
    for (int at = 0; at < languages.size(); at++) {
      if (id >= languages.get(at).least && id <= languages.get(at).most) {
        return languages.get(at).outcome;
      }
    }
    if (Scalar.type(row.scalar(id)) != Scalar.TAGGED) {
      return general.truth(row);
    }
    String tag = row.read(id).qualifier();
    Language language =
        languages.stream().filter(known -> known.tag.equals(tag)).findAny().orElse(null);
    if (language == null) {
      language = new Language(tag, general.truth(row));
      if (languages.size() < MOST_LANGUAGES) {
        languages.add(language);
      }
    }
    language.least = Math.min(language.least, id);
    language.most = Math.max(language.most, id);
    return language.outcome;
  }
}
