package dev.hindsight.text;

import java.util.List;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;

/** A part of a search, over folded words. One that a text matches has a weight above 0 there. */
public sealed interface Clause {
  Clause EVERYTHING = new Everything();
  Clause NOTHING = new Group(List.of(), List.of(), List.of());

  /** One that has no clauses of its own. */
  sealed interface Leaf extends Clause {
    /** Of an exact match: the number of characters that it spells out, and at least 1. */
    float weight();
  }

  record Everything() implements Leaf {
    @Override
    public float weight() {
      return 1;
    }
  }

  /** One word, or up to 64 in a row. */
  record Phrase(List<String> words) implements Leaf {
    @Override
    public float weight() {
      int characters = words.size() - 1;
      for (String word : words) {
        characters += word.length();
      }
      return characters;
    }
  }

  record Prefix(String start) implements Leaf {
    @Override
    public float weight() {
      return start.length();
    }
  }

  /** A word with {@code *} or {@code ?} in it, and the parts between those. */
  record Wildcard(List<String> parts, CharacterRunAutomaton automaton) implements Leaf {
    @Override
    public float weight() {
      return Math.max(1, parts.stream().mapToInt(String::length).sum());
    }
  }

  /** A word within an {@link EditDistance}. */
  record Fuzzy(String word, int mostEdits) implements Leaf {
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
   */
  record Group(List<Clause> required, List<Clause> optional, List<Clause> excluded)
      implements Clause {}
}
