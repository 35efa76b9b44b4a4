package dev.hindsight.functions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * CONTAINS, or a REGEX of plain words, between a variable and a constant. It works on the term's
 * bytes as the dictionary gives them, and leaves every other case to the general formula.
 */
final class WordSearch implements Formula.Condition {
  private static final Pattern PLAIN_WORDS = Pattern.compile("[a-zA-Z0-9 _,:;/-]*");

  private final Formula general;
  private final int slot;
  private final boolean regex;
  private final boolean lowered;
  private final List<Formula> constants;

  private WordSearch(
      Formula general, int slot, boolean regex, boolean lowered, List<Formula> constants) {
    this.general = general;
    this.slot = slot;
    this.regex = regex;
    this.lowered = lowered;
    this.constants = constants;
  }

  /** Whether no character of a regular expression has a special meaning. */
  static boolean isPlainWords(String pattern) {
    return PLAIN_WORDS.matcher(pattern).matches();
  }

  /** A search if the call has that form, with any STR and LCASE around its variable. */
  static Formula orElse(Formula general, boolean regex, List<Expression> arguments) {
    Expression text = arguments.getFirst();
    boolean lowered = false;
    while (text instanceof Expression.Call(String function, var inner)
        && (function.equals("str") || function.equals("lcase"))) {
      lowered |= function.equals("lcase");
      text = inner.getFirst();
    }
    List<Expression> rest = arguments.subList(1, arguments.size());
    return text instanceof Operand.Variable(int slot) && rest.stream().allMatch(Formulas::isFixed)
        ? new WordSearch(
            general, slot, regex, lowered, rest.stream().map(Formulas::compile).toList())
        : general;
  }

  @Override
  public @Nullable Boolean holds(Row row) {
    Word word = row.word(this);
    int id = row.id(slot);
    Boolean found = null;
    if (word != null && id != Terms.UNBOUND) {
      if (word.isMissingFrom(row.signature(id))) {
        return false;
      }
      Slice term = row.read(id);
      row.learnSignature(id, term);
      found =
          (term.kind() == TermKind.STRING || term.kind() == TermKind.LANGUAGE)
              ? word.occursIn(term)
              : null;
    }
    return found != null ? found : general.truth(row);
  }

  /** Rows that a signature rules out go first, so that their terms are not even announced. */
  @Override
  public int keep(Row row, int[] rows, int count) {
    Word word = row.word(this);
    int[] ids = row.column(slot);
    int left = count;
    if (word != null && ids != null) {
      left = 0;
      for (int at = 0; at < count; at++) {
        int index = rows[at];
        rows[left] = index;
        left += word.isMissingFrom(row.signature(ids[index])) ? 0 : 1;
      }
      row.rewind(left);
    }
    return Formula.Condition.super.keep(row, rows, left);
  }

  /** What to look for in one run; empty if its constants need the general formula. */
  Optional<Word> word(Row row) {
    Term part = requireNonNull(constants.getFirst().term(row));
    Term flags =
        constants.size() > 1 ? requireNonNull(constants.getLast().term(row)) : Strings.EMPTY;
    boolean anyCase = flags.equals(Term.string("i"));
    byte[] bytes = (anyCase ? LongStrings.lowerCase(part.text()) : part.text()).getBytes(UTF_8);
    boolean plain =
        part.kind() == TermKind.STRING
            && bytes.length > 0
            && bytes.length <= Word.MAX_BYTES
            && (anyCase || flags.equals(Strings.EMPTY))
            && (!regex || isPlainWords(part.text()));
    return plain ? Optional.of(new Word(bytes, lowered || anyCase)) : Optional.empty();
  }
}
