package dev.hindsight.text;

import dev.hindsight.core.Term;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** Labels in many scripts, made of few syllables so that they resemble each other, and searches. */
public record RandomTexts(Random random) {
  private static final List<String> SYLLABLES =
      List.of(
          ("war far fer in In a b ab ba ol K \u212A 1 12 6 ö o\u0308 É e ß ss İ ı ﬁ Ł æ ½ Σ ος ό "
                  + "вар Фар й 华 法 林 が か ワル 한 글 שָׁ لَا कि ไทย 𐐀 😀 \u200D \u00AD")
              .split(" ", -1));
  private static final List<String> GAPS =
      List.of(" ", " ", " ", " ", " ", "-", ", ", ".", ",", "'", "_", ":", "/", " (", ") ", "+");

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String word() {
    StringBuilder word = new StringBuilder();
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      word.append(any(random.nextInt(3) == 0 ? SYLLABLES : SYLLABLES.subList(0, 15)));
    }
    return word.toString();
  }

  public String label() {
    StringBuilder label = new StringBuilder();
    label.repeat('x', random.nextInt(400) == 0 ? 245 + random.nextInt(12) : 0);
    for (int left = random.nextInt(5); left > 0; left--) {
      label.append(word()).append(left > 1 ? any(GAPS) : "");
    }
    return label.toString();
  }

  public Term object() {
    return switch (random.nextInt(12)) {
      case 0 -> Term.iri("urn:war:" + random.nextInt(999));
      case 1 -> Term.integer(random.nextInt(999));
      case 2 -> Term.typed(label(), "urn:far");
      case 3, 4, 5 -> Term.language(label(), any(List.of("en", "en-GB", "de")));
      default -> Term.string(label());
    };
  }

  /** Of a text, perhaps in another case. Its start is often the text's. */
  public String substring(String text) {
    int[] characters = text.codePoints().toArray();
    int from = random.nextInt(3) == 0 ? 0 : Math.max(0, characters.length - 1 - random.nextInt(24));
    String part =
        new String(characters, from, Math.min(characters.length - from, 3 + random.nextInt(12)));
    return random.nextInt(4) == 0 ? part.toLowerCase(Locale.ROOT) : part;
  }

  /** A well-formed one that is often found in the text. */
  public String regex(String text) {
    StringBuilder regex = new StringBuilder(random.nextInt(4) == 0 ? "^" : "");
    for (int next : substring(text).codePoints().toArray()) {
      String plain = (".+()".indexOf(next) < 0 ? "" : "\\") + Character.toString(next);
      regex.append(
          random.nextInt(8) > 0
              ? plain
              : any(List.of(
                      ".", "#q?", "#q*", "#+", "#q{0,2}", "(#|q)", "#(qq)?", "[^q]", "#\\d*",
                      "qqq|#"))
                  .replace("#", plain));
    }
    return regex.toString();
  }

  public Term search() {
    return random.nextInt(10) == 0 ? Term.language(clause(2), "en") : Term.string(clause(2));
  }

  private String clause(int depth) {
    return switch (random.nextInt(depth > 0 ? 12 : 8)) {
      case 0, 1 -> word();
      case 2 -> word() + "*";
      case 3 -> word() + "~";
      case 4 -> word() + any(List.of("~0", "~1", word() + "~"));
      case 5 -> "\"" + any(SYLLABLES) + " " + any(SYLLABLES.subList(0, 15)) + "\"";
      case 6 -> any(List.of("", "a", "warf")) + "*" + word() + any(List.of("", "*", "?"));
      case 7 -> any(List.of("*", "a*", "w*", "in", "a-b*", "ab-ba~", "?"));
      default ->
          "("
              + any(List.of("", "", "+", "NOT "))
              + clause(depth - 1)
              + any(List.of(" ", " ", " OR ", " AND ", " NOT "))
              + clause(depth - 1)
              + ")";
    };
  }
}
