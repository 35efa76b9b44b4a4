package dev.hindsight.text;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A part of a search, over folded words. One that a text matches has a weight above 0 there. */
public sealed interface Clause {
  /** The most that it can weigh: the number of characters that it spells out, and at least 1. */
  float weight();

  /** There must be at least one. */
  static Clause allOf(List<Clause> clauses) {
    return clauses.size() == 1
        ? clauses.getFirst()
        : new Group(clauses, List.of(), List.of(), false);
  }

  static Clause anyOf(List<Clause> clauses) {
    return clauses.size() == 1
        ? clauses.getFirst()
        : new Group(List.of(), clauses, List.of(), true);
  }

  record Everything() implements Clause {
    @Override
    public float weight() {
      return 1;
    }
  }

  /** One word, or up to 64 in a row. */
  record Phrase(List<String> words) implements Clause {
    @Override
    public float weight() {
      int characters = words.size() - 1;
      for (String word : words) {
        characters += word.length();
      }
      return characters;
    }
  }

  record Prefix(String start) implements Clause {
    @Override
    public float weight() {
      return start.length();
    }
  }

  /** A word with {@code *} in it, and the parts before, between and after those. */
  record Wildcard(List<String> parts, Predicate<String> test) implements Clause {
    @Override
    public float weight() {
      return Math.max(1, parts.stream().mapToInt(String::length).sum());
    }
  }

  /** One word or several in a row, with {@code *} and {@code ?} anywhere. */
  record Pattern(Glob glob) implements Clause {
    @Override
    public float weight() {
      return Math.max(1, glob.spelledOut());
    }
  }

  /** Up to 64 words in a row, each within its own edits. */
  record FuzzyPhrase(List<Fuzzy> words) implements Clause {
    @Override
    public float weight() {
      return (float) words.stream().mapToDouble(Clause::weight).sum();
    }
  }

  /** Any word that {@linkplain Words#mayBeCut may have been cut}. */
  record CutWord() implements Clause {
    @Override
    public float weight() {
      return 1;
    }
  }

  /** A word within an {@link EditDistance}. */
  record Fuzzy(String word, int mostEdits) implements Clause {
    @Override
    public float weight() {
      return word.length();
    }

    /** Each edit leaves a quarter. */
    public float weightAfter(int edits) {
      return Math.scalb(weight(), -2 * edits);
    }
  }

  /**
   * It weighs as much as its matching clauses together. If none is required, an optional one must
   * match.
   *
   * @param isChoice whether OR joins the optional ones, so that a text loses nothing by lacking
   *     some
   */
  record Group(
      List<Clause> required, List<Clause> optional, List<Clause> excluded, boolean isChoice)
      implements Clause {
    @Override
    public float weight() {
      return (float)
          Stream.concat(required.stream(), optional.stream()).mapToDouble(Clause::weight).sum();
    }
  }
}
