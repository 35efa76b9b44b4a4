package dev.hindsight.text;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import org.jspecify.annotations.Nullable;

/**
 * The words of a {@code text:query}, parsed.
 *
 * @param words as they were written. With a language tag, only literals of that language match.
 * @param name the text that it looks up, without escapes or enclosing quotes. Null if it has an
 *     operator, a wildcard or a {@code ~}.
 */
public record Search(Term words, Clause clause, @Nullable String name) {
  /** The function of a literal and the words that says whether it matches. No query can name it. */
  public static final String MATCHES = "textmatch";

  /**
   * The same for its score. With a third argument, it says whether the literal is the search's name
   * letter for letter, which ranks it first among equal scores.
   */
  public static final String SCORE = "textshare";

  /**
   * The score as release 0.6.0 gives it, which its gateways ask of replicas during an upgrade. Its
   * replicas do not know {@link #SCORE}.
   */
  public static final String EARLIER_SCORE = "textscore";

  /** One query asks for its search several times. A lost update does no harm. */
  private static final @Nullable Search[] RECENT = new Search[32];

  /** Throws an error for the client if they are malformed or too complex. */
  public static Search of(Term words) {
    int place = words.hashCode() & (RECENT.length - 1);
    Search search = RECENT[place];
    if (search == null || !search.words.equals(words)) {
      if (words.kind() != TermKind.STRING && words.kind() != TermKind.LANGUAGE) {
        throw new HindsightException(
            ErrorCode.QUERY_SYNTAX,
            "text:query needs a string to search for, not %.200s".formatted(words));
      }
      search = SearchParser.read(words);
      RECENT[place] = search;
    }
    return search;
  }
}
