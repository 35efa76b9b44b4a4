package dev.hindsight.bench.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.graph.Domain.Speller;
import java.time.LocalDate;
import java.util.stream.Stream;

/** Ways to spell values, each of them one-to-one. */
public final class Spellers {
  private static final String CONSONANTS = "bcdfglmnprstvxzk";
  private static final String VOWELS = "aeiou";

  static final Speller INTEGER = (value, out) -> out.number(value, 1);

  /** In hundredths, with a last digit that is never zero, so that every engine keeps the form. */
  static final Speller DECIMAL =
      (value, out) -> out.number(value / 100, 1).append('.').number(value % 100, 2).append('5');

  /** In days since 1970. */
  static final Speller DATE =
      (value, out) -> {
        LocalDate date = LocalDate.ofEpochDay(value);
        out.number(date.getYear(), 4).append('-').number(date.getMonthValue(), 2);
        out.append('-').number(date.getDayOfMonth(), 2);
      };

  private Spellers() {}

  /** A prefix and a serial number. */
  public static Speller numbered(String prefix, int digits) {
    byte[] start = prefix.getBytes(UTF_8);
    return (value, out) -> out.append(start).number(value, digits);
  }

  /** Like {@link #numbered}, for one of {@code lanes} kinds that share the prefix. */
  public static Speller interleaved(String prefix, int lane, int lanes) {
    Speller numbered = numbered(prefix, 7);
    return (value, out) -> numbered.spell(value * lanes + lane, out);
  }

  /** A made-up word and one of the endings, which no other domain may use. */
  public static Speller named(String... endings) {
    byte[][] tails = Stream.of(endings).map(end -> end.getBytes(UTF_8)).toArray(byte[][]::new);
    return (value, out) -> {
      long rest = value;
      for (int syllable = 0; syllable < 3 || rest > 0; syllable++) {
        char consonant = CONSONANTS.charAt((int) (rest % 16));
        out.append(syllable == 0 ? Character.toUpperCase(consonant) : consonant);
        out.append(VOWELS.charAt((int) (rest / 16 % 5)));
        rest /= 80;
      }
      out.append(tails[Math.floorMod(Dice.roll(0, value), tails.length)]);
    };
  }
}
