package dev.hindsight.text;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Searches must find what the manual says. The judge shares no code with the product: each label is
 * put together from words whose plain spelling is known, and is matched by a regular expression.
 */
class DrugNamesTest {
  /** As written, and as typed. */
  private static final List<String> WORDS =
      List.of(
          "Warfarin=warfarin",
          "Warfarine=warfarine",
          "Tylenol=tylenol",
          "Ménière=meniere",
          "Sjo\u0308gren=sjogren",
          "β=β",
          "Α=α",
          "N=n",
          "K=k",
          "B₁₂=b12",
          "B=b",
          "IL=il",
          "6R=6r",
          "di\u00ADmethyl=dimethyl",
          "Aspirin\u200E=aspirin",
          "ácido=acido");

  private static final List<String> GAPS =
      List.of(" ", "-", ", ", "™ ", "®", "℠", "′-", "'-", "\u2013", " (", ") ", "/", "\u00A0");

  private record Label(String text, List<String> words) {}

  private record Asked(String text, Predicate<Label> finds) {}

  private final Random random = new Random(Long.getLong("seed", 1));
  private final List<Label> labels = Stream.generate(this::label).limit(200).toList();

  @Test
  void aSearchFindsWhatAPlainScanDoes() {
    int found = 0;
    for (int round = 0; round < 1000; round++) {
      Asked asked = search();
      Scorer scorer = new Scorer(Search.of(Term.string(asked.text)), () -> {});
      for (Label label : labels) {
        boolean matches = scorer.score(new Slice().set(Term.string(label.text))) > 0;
        assertEquals(asked.finds.test(label), matches, () -> asked.text + " in " + label.text);
        found += matches ? 1 : 0;
      }
    }
    assertTrue(found > 10_000, found + " matches");
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Label label() {
    StringBuilder text = new StringBuilder();
    List<String> words = new ArrayList<>();
    for (int left = 2 + random.nextInt(3); left > 0; left--) {
      String[] word = any(WORDS).split("=");
      text.append(word[0]).append(any(GAPS));
      words.add(word[1]);
    }
    return new Label(text.toString(), words);
  }

  private Asked search() {
    Asked a = term();
    Asked b = term();
    Asked c = term();
    return switch (random.nextInt(8)) {
      case 0 ->
          new Asked(a.text + " AND " + b.text + " OR " + c.text, a.finds.and(b.finds).or(c.finds));
      case 1 ->
          new Asked(a.text + " " + b.text + " AND " + c.text, a.finds.or(b.finds.and(c.finds)));
      case 2 ->
          new Asked(
              a.text + " " + b.text + " -" + c.text, a.finds.or(b.finds).and(c.finds.negate()));
      case 3 -> new Asked(a.text + " OR NOT " + b.text, a.finds.or(b.finds.negate()));
      default -> a;
    };
  }

  /** One or two of a label's words in a row, perhaps with wildcards. */
  private Asked term() {
    List<String> words =
        any(labels).words.subList(0, 1 + random.nextInt(2)).stream().map(this::blurred).toList();
    Pattern pattern =
        Pattern.compile(
            " " + String.join(" ", words).replace("?", "\\S").replace("*", "\\S*") + " ");
    return new Asked(
        String.join(any(List.of("-", "\u2013", "′-", "™")), words),
        label -> pattern.matcher(" " + String.join(" ", label.words) + " ").find());
  }

  private String blurred(String word) {
    int at = random.nextInt(word.length());
    return any(
        List.of(
            word,
            word.substring(0, at + 1) + "*",
            "*" + word.substring(at),
            word.substring(0, at) + "?" + word.substring(at + 1)));
  }
}
