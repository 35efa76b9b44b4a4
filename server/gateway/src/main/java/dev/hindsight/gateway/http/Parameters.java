package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.ByteWords;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Fiber;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a URL and a form. Unlike Netty's decoder, this one refuses bytes that are not
 * UTF-8, which would otherwise be stored or matched as some other text.
 */
public final class Parameters {
  private static final int SHORT_FIELD_BYTES = 128;
  private static final int USUAL_COUNT = 32;

  private static final int[] DIGITS =
      IntStream.range(0, 256).map(unit -> Character.digit(unit, 16)).toArray();

  private final List<String> namesAndValues = new ArrayList<>(6);

  /** A Bloom filter of the names. A query is asked for some twenty, and has two or three. */
  private long nameBits;

  /** Finds the first short field of a name, in a form that there may be no room to hold. */
  static Parameters skim(InputStream form, String name) throws IOException {
    byte[] piece = new byte[Spool.PIECE_BYTES];
    byte[] field = new byte[SHORT_FIELD_BYTES];
    int length = 0;
    InputStream ended = new SequenceInputStream(form, new ByteArrayInputStream(new byte[] {'&'}));
    for (int count; (count = ended.read(piece)) >= 0; Fiber.maybeYield()) {
      for (int at = 0; at < count; at++) {
        if (piece[at] == '&') {
          Parameters found = new Parameters();
          found.add(Arrays.copyOf(field, length <= field.length ? length : 0), 0);
          if (found.one(name) != null) {
            return found;
          }
          length = 0;
        } else if (length++ < field.length) {
          field[length - 1] = piece[at];
        }
      }
    }
    return new Parameters();
  }

  /** Adds URL-encoded pairs, decoding them in place. */
  void add(byte[] encoded, int start) {
    int out = start;
    int field = start;
    String name = null;
    for (int at = start; at <= encoded.length; at++) {
      // A value goes a word at a time, once that can overwrite nothing unread.
      while (name != null && at - out >= Long.BYTES && at + Long.BYTES <= encoded.length) {
        long word = ByteWords.get(encoded, at);
        ByteWords.set(encoded, out, word ^ (ByteWords.places(word, '+') >>> 7) * ('+' ^ ' '));
        int plain =
            Long.numberOfTrailingZeros(ByteWords.places(word, '%') | ByteWords.places(word, '&'))
                / Byte.SIZE;
        at += plain;
        out += plain;
        if (plain < Long.BYTES) {
          break;
        }
      }
      byte unit = at == encoded.length ? (byte) '&' : encoded[at];
      if (unit == '%') {
        int value = at + 2 < encoded.length ? digit(encoded[++at]) << 4 | digit(encoded[++at]) : -1;
        if (value < 0) {
          throw bad("a parameter is not URL-encoded: '%' needs two hexadecimal digits");
        }
        encoded[out++] = (byte) value;
      } else if (unit == '&') {
        String text = text(encoded, field, out - field);
        namesAndValues.add(name == null ? text : name);
        nameBits |= bitOf(namesAndValues.getLast());
        namesAndValues.add(name == null ? "" : text);
        name = null;
        field = out;
      } else if (unit == '=' && name == null) {
        name = text(encoded, field, out - field);
        field = out;
      } else {
        encoded[out++] = unit == '+' ? (byte) ' ' : unit;
      }
    }
  }

  private static long bitOf(String name) {
    return 1L << name.hashCode();
  }

  private boolean lacks(String name) {
    return (nameBits & bitOf(name)) == 0;
  }

  /** Negative for any other byte. */
  private static int digit(byte hexadecimal) {
    return DIGITS[hexadecimal & 0xff];
  }

  static String text(byte[] bytes, int start, int length) {
    String text = new String(bytes, start, length, UTF_8);
    if (text.indexOf('\uFFFD') >= 0) {
      try {
        UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, length));
      } catch (CharacterCodingException _) {
        throw bad("the request is not UTF-8");
      }
    }
    return text;
  }

  /** The value of a parameter that may be given once, or again with the same value. */
  public @Nullable String one(String name) {
    if (lacks(name)) {
      return null;
    }
    String found = null;
    for (int at = 0; at < namesAndValues.size(); at += 2) {
      if (namesAndValues.get(at).equals(name)) {
        if (found != null && !found.equals(namesAndValues.get(at + 1))) {
          throw bad("the parameter '" + name + "' is given more than once");
        }
        found = namesAndValues.get(at + 1);
      }
    }
    return found;
  }

  public String required(String name) {
    String value = one(name);
    if (value == null) {
      throw bad("the parameter '" + name + "' is missing");
    }
    return value;
  }

  public List<String> all(String name) {
    if (lacks(name)) {
      return List.of();
    }
    List<String> values = new ArrayList<>();
    for (int at = 0; at < namesAndValues.size(); at += 2) {
      if (namesAndValues.get(at).equals(name)) {
        values.add(namesAndValues.get(at + 1));
      }
    }
    return values;
  }

  /** Passes each name with its value, in order. */
  public void forEach(BiConsumer<String, String> action) {
    for (int at = 0; at < namesAndValues.size(); at += 2) {
      action.accept(namesAndValues.get(at), namesAndValues.get(at + 1));
      // A usual request must not queue for its loop before admission has judged it.
      if (at >= 2 * USUAL_COUNT) {
        Fiber.maybeYield();
      }
    }
  }

  /** Refuses any parameter but these. */
  public void allow(Collection<String> names) {
    for (int at = 0; at < namesAndValues.size(); at += 2) {
      String name = namesAndValues.get(at);
      if (!names.contains(name) && !(name.isEmpty() && namesAndValues.get(at + 1).isEmpty())) {
        throw bad(
            "this request has no parameter '%.100s'; it takes %s"
                .formatted(name, String.join(", ", names)));
      }
    }
  }

  /** Whether a parameter has the second of its two values. The first is its default. */
  public boolean chooses(String name, String usual, String other) {
    String value = one(name);
    if (value != null && !value.equals(usual) && !value.equals(other)) {
      throw bad("'" + name + "' must be " + usual + " or " + other);
    }
    return other.equals(value);
  }

  public boolean flag(String name) {
    return chooses(name, "false", "true");
  }

  /** A positive number of seconds, as milliseconds. */
  public long millis(String name, long usual) {
    String value = one(name);
    if (value == null || value.isEmpty()) {
      return usual;
    }
    try {
      double seconds = Double.parseDouble(value);
      // The forms of other servers send 0 to mean no wish.
      if (seconds == 0) {
        return usual;
      }
      if (seconds > 0) {
        return (long) Math.min(Math.ceil(1000 * seconds), Integer.MAX_VALUE);
      }
    } catch (NumberFormatException _) {
      // Refused below.
    }
    throw bad("'" + name + "' must be a positive number of seconds");
  }

  private static HindsightException bad(String problem) {
    return new HindsightException(ErrorCode.BAD_REQUEST, problem);
  }
}
