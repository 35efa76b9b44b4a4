package dev.hindsight.text;

import java.util.BitSet;
import java.util.List;

/**
 * A term with wildcards, cut into words as a text is. {@code ?} stands for one character of the
 * text as it was written, and {@code *} for any within a word. In scripts in which each character
 * is a word, they stand for those words. They also reach across a change of script within a name.
 */
public final class Glob {
  private static final char ONE = '?';
  private static final char ANY = '*';
  private static final char BREAK = ' ';

  private final String spelling;
  private final int[] steps;

  /** The steps that a boundary between words passes. */
  private final BitSet breaks = new BitSet();

  private final boolean hasSolitary;

  /** Whether a wildcard may hide the place where two words touch, as katakana and Latin do. */
  private final boolean spansScripts;

  /**
   * @param parts the plain text before, between and after the wildcards
   */
  Glob(List<String> parts, String wildcards) {
    StringBuilder spelled = new StringBuilder();
    for (int at = 0; at < parts.size(); at++) {
      String part = Folding.fold(parts.get(at));
      List<String> words = Words.of(part);
      boolean isFirst = at == 0;
      boolean isLast = at == wildcards.length();
      if (words.isEmpty()) {
        addGap(isFirst || isLast ? "" : part, spelled);
      } else {
        int end = part.lastIndexOf(words.getLast()) + words.getLast().length();
        addGap(isFirst ? "" : part.substring(0, part.indexOf(words.getFirst())), spelled);
        spelled.append(String.join(" ", words));
        addGap(isLast ? "" : part.substring(end), spelled);
      }
      spelled.append(isLast ? "" : wildcards.substring(at, at + 1));
    }
    spelling = spelled.toString();
    steps = spelling.codePoints().toArray();
    for (int step = 0; step < steps.length; step++) {
      if (steps[step] == BREAK) {
        breaks.set(step);
      }
    }
    hasSolitary = spelling.codePoints().anyMatch(Glob::isSolitary);
    spansScripts =
        spelling.codePoints().anyMatch(Substrings::isApart)
            && !spelling.matches("\\**+[^*?]*+\\**+");
  }

  /** Beside a wildcard, a dot or a comma may end a word or lie in one: "2.?" finds 2.5 and 2.a. */
  private void addGap(String gap, StringBuilder spelled) {
    boolean mayJoin =
        Words.of("a" + gap + "a").size() == 1 || Words.of("1" + gap + "1").size() == 1;
    int first = spelled.codePointCount(0, spelled.length());
    spelled.append(mayJoin ? gap : " ");
    breaks.set(first, spelled.codePointCount(0, spelled.length()));
  }

  private static boolean isSolitary(int character) {
    return character >= 0x3000
        && (Character.isIdeographic(character)
            || Character.UnicodeScript.of(character) == Character.UnicodeScript.HIRAGANA);
  }

  /** A voicing mark, or the vowel or end of a Korean syllable, is never a character of its own. */
  private static boolean isDependent(int character) {
    return (character >= 0x1160 && character <= 0x11FF)
        || character == 0x3099
        || character == 0x309A;
  }

  int words() {
    return 1 + breaks.cardinality();
  }

  int spelledOut() {
    return (int) spelling.chars().filter(it -> it != ONE && it != ANY && it != BREAK).count();
  }

  private boolean isOneWord() {
    return breaks.isEmpty() && !hasSolitary && !spansScripts;
  }

  /** The simplest clause that means the same. */
  Clause clause() {
    return isOneWord() && spelling.indexOf(ONE) < 0 ? looser() : new Clause.Pattern(this);
  }

  /** A clause on single words, which every text matches that this does. */
  public Clause looser() {
    if (!isOneWord()) {
      return Substrings.of(spelling, true, true);
    }
    List<String> parts = List.of(spelling.split("[*?]+", -1));
    if (parts.size() == 2 && parts.getLast().isEmpty()) {
      return parts.getFirst().isEmpty()
          ? new Clause.Everything()
          : new Clause.Prefix(parts.getFirst());
    }
    return new Clause.Wildcard(parts, word -> hasInOrder(word, parts));
  }

  private static boolean hasInOrder(String word, List<String> parts) {
    int at = parts.getFirst().length();
    for (String part : parts.subList(1, parts.size() - 1)) {
      at = word.indexOf(part, at);
      if (at < 0) {
        return false;
      }
      at += part.length();
    }
    return word.startsWith(parts.getFirst())
        && word.endsWith(parts.getLast())
        && at + parts.getLast().length() <= word.length();
  }

  /** Follows the words of one text. State n means that the first n steps have matched. */
  final class Run {
    private final String text;
    private final BitSet afterBreak = new BitSet();
    private BitSet states = new BitSet();
    private BitSet next = new BitSet();
    private boolean afterSolitary;
    private int lastEnd;

    // The same place, in the text and in its folded form.
    private int written;
    private int folded;

    Run(String text) {
      this.text = text;
    }

    /** Takes the next word, at its offset in the folded text. Says whether a match ends with it. */
    boolean endsWith(CharSequence word, int offset) {
      boolean solitary = hasSolitary && isSolitary(Character.codePointAt(word, 0));
      if (!solitary && !afterSolitary && (isOneWord() || offset > lastEnd)) {
        states.clear();
      }
      afterSolitary = solitary;
      lastEnd = offset + word.length();
      afterBreak.set(0);
      skipEmpty(afterBreak, true);
      states.or(afterBreak);
      for (int at = 0; at < word.length() && !states.isEmpty(); ) {
        int character = Character.codePointAt(word, at);
        take(character, offset + at);
        at += Character.charCount(character);
      }
      afterBreak.clear();
      for (int step = breaks.nextSetBit(0); step >= 0; step = breaks.nextSetBit(step + 1)) {
        afterBreak.set(step + 1, states.get(step));
      }
      skipEmpty(afterBreak, true);
      return states.get(steps.length) || afterBreak.get(steps.length);
    }

    private void take(int character, int offset) {
      next.clear();
      for (int state = states.nextSetBit(0); state >= 0; state = states.nextSetBit(state + 1)) {
        int step = state < steps.length ? steps[state] : BREAK;
        if (step == character || (step == ONE && !isDependent(character))) {
          next.set(state + 1);
        }
        if (step == ANY
            || (state > 0
                && steps[state - 1] == ONE
                && (isDependent(character) || !beginsCharacter(offset)))) {
          next.set(state);
        }
      }
      skipEmpty(next, false);
      BitSet spare = states;
      states = next;
      next = spare;
    }

    private void skipEmpty(BitSet reached, boolean atBoundary) {
      for (int state = reached.nextSetBit(0);
          state >= 0 && state < steps.length;
          state = reached.nextSetBit(state + 1)) {
        if (steps[state] == ANY || (atBoundary && breaks.get(state))) {
          reached.set(state + 1);
        }
      }
    }

    /** False for the e of a folded æ. The offsets that it is asked about never fall. */
    private boolean beginsCharacter(int offset) {
      while (folded < offset) {
        int character = text.codePointAt(written);
        written += Character.charCount(character);
        folded += Folding.fold(character).length();
      }
      return folded == offset;
    }
  }
}
