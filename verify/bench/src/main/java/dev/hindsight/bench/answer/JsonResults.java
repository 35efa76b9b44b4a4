package dev.hindsight.bench.answer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints a SELECT answer in SPARQL's JSON format, in one pass that makes no object per term.
 * That is cheap enough to check every answer in full at the highest rates.
 */
public final class JsonResults {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long RESULTS = Fingerprint.hash("results");
  private static final long BINDINGS = Fingerprint.hash("bindings");

  private final byte[] json;
  private final int end;
  private final Fingerprint fingerprint;
  private int position;
  private boolean sawBindings;
  private int textStart;
  private int textEnd;

  private JsonResults(byte[] json, int end, Fingerprint.Numbers numbers) {
    this.fingerprint = new Fingerprint(numbers);
    this.json = json;
    this.end = end;
  }

  /**
   * The answer in the first {@code length} bytes, which this overwrites, or null if they are not
   * one complete result.
   */
  public static @Nullable Answer read(byte[] json, int length) {
    return read(json, length, Fingerprint.Numbers.AS_WRITTEN);
  }

  public static @Nullable Answer read(byte[] json, int length, Fingerprint.Numbers numbers) {
    JsonResults reader = new JsonResults(json, length, numbers);
    try {
      reader.document();
    } catch (IllegalArgumentException malformed) {
      return null;
    }
    while (reader.position < length && isSpace(json[reader.position])) {
      reader.position++;
    }
    return reader.sawBindings && reader.position == length ? reader.fingerprint.answer() : null;
  }

  private void document() {
    for (boolean more = open('{', '}'); more; more = another('}')) {
      key();
      if (textHash() == RESULTS) {
        results();
      } else {
        skipValue(0);
      }
    }
  }

  private void results() {
    for (boolean more = open('{', '}'); more; more = another('}')) {
      key();
      if (textHash() != BINDINGS) {
        skipValue(0);
        continue;
      }
      sawBindings = true;
      for (boolean rows = open('[', ']'); rows; rows = another(']')) {
        for (boolean cells = open('{', '}'); cells; cells = another('}')) {
          key();
          cell(textHash());
        }
        fingerprint.endRow();
      }
    }
  }

  private void cell(long variable) {
    int start = 0;
    int length = -1;
    long language = 0;
    long qualifier = Fingerprint.STRING;
    byte type = 0;
    for (boolean more = open('{', '}'); more; more = another('}')) {
      key();
      byte initial = json[textStart];
      string();
      switch (initial) {
        case 'v' -> {
          start = textStart;
          length = textEnd - textStart;
        }
        case 't' -> type = json[textStart];
        case 'd' -> qualifier = Fingerprint.typed(textHash());
        case 'x' -> language = lowerCaseHash();
        default -> throw malformed();
      }
    }
    if (length < 0) {
      throw malformed();
    }
    switch (type) {
      case 'u' ->
          fingerprint.cell(variable, Fingerprint.hash(json, start, length), Fingerprint.IRI);
      // "literal", or the "typed-literal" of SPARQL 1.0.
      case 'l', 't' ->
          fingerprint.literal(variable, json, start, length, language != 0 ? language : qualifier);
      // A blank node's label means nothing outside its answer.
      case 'b' -> fingerprint.cell(variable, 0, 0);
      default -> throw malformed();
    }
  }

  private void skipValue(int depth) {
    if (depth > 32) {
      throw malformed();
    }
    switch (peek()) {
      case '"' -> string();
      case '{' -> {
        for (boolean more = open('{', '}'); more; more = another('}')) {
          key();
          skipValue(depth + 1);
        }
      }
      case '[' -> {
        for (boolean more = open('[', ']'); more; more = another(']')) {
          skipValue(depth + 1);
        }
      }
      default -> {
        while (position < end && ",]}".indexOf(json[position]) < 0) {
          position++;
        }
      }
    }
  }

  /** Enters an object or an array, and tells whether it has a member. */
  private boolean open(char opening, char closing) {
    expect(opening);
    if (peek() == closing) {
      position++;
      return false;
    }
    return true;
  }

  private boolean another(char closing) {
    byte next = peek();
    if (next != ',' && next != closing) {
      throw malformed();
    }
    position++;
    return next == ',';
  }

  private void key() {
    string();
    expect(':');
  }

  private void string() {
    expect('"');
    int at = position;
    textStart = at;
    while (at + Long.BYTES <= end) {
      long word = (long) WORDS.get(json, at);
      long found = zeroBytes(word ^ ONES * '"') | zeroBytes(word ^ ONES * '\\');
      if (found != 0) {
        at += Long.numberOfTrailingZeros(found) >>> 3;
        break;
      }
      at += Long.BYTES;
    }
    if (at < end && json[at] == '"') {
      textEnd = at;
      position = at + 1;
    } else {
      position = at;
      finishStringInPlace();
    }
  }

  /** Reads the rest of a string byte by byte. What an escape stands for is never longer than it. */
  private void finishStringInPlace() {
    textEnd = position;
    for (byte next = take(); next != '"'; next = take()) {
      if (next != '\\') {
        json[textEnd++] = next;
        continue;
      }
      byte escape = take();
      if (escape == 'u') {
        for (byte decoded : unicodeEscape().getBytes(UTF_8)) {
          json[textEnd++] = decoded;
        }
      } else {
        int known = "\"\\/bfnrt".indexOf(escape);
        if (known < 0) {
          throw malformed();
        }
        json[textEnd++] = (byte) "\"\\/\b\f\n\r\t".charAt(known);
      }
    }
  }

  private String unicodeEscape() {
    char first = hexadecimal();
    if (!Character.isHighSurrogate(first)) {
      return String.valueOf(first);
    }
    if (take() != '\\' || take() != 'u') {
      throw malformed();
    }
    return new String(new char[] {first, hexadecimal()});
  }

  private char hexadecimal() {
    int value = 0;
    for (int i = 0; i < 4; i++) {
      value = value << 4 | HexFormat.fromHexDigit(take());
    }
    return (char) value;
  }

  private long textHash() {
    return Fingerprint.hash(json, textStart, textEnd - textStart);
  }

  private long lowerCaseHash() {
    for (int i = textStart; i < textEnd; i++) {
      // Letters become lower case; digits and the hyphen have this bit already.
      json[i] |= 0x20;
    }
    return textHash();
  }

  private void expect(char wanted) {
    if (peek() != wanted) {
      throw malformed();
    }
    position++;
  }

  private byte peek() {
    for (; position < end; position++) {
      if (!isSpace(json[position])) {
        return json[position];
      }
    }
    throw malformed();
  }

  private byte take() {
    if (position >= end) {
      throw malformed();
    }
    return json[position++];
  }

  private static boolean isSpace(byte value) {
    return value <= ' ' && (value == ' ' || value == '\n' || value == '\t' || value == '\r');
  }

  /** Sets the top bit of the lowest zero byte; higher bytes may be flagged falsely. */
  private static long zeroBytes(long word) {
    return (word - ONES) & ~word & ONES << 7;
  }

  private IllegalArgumentException malformed() {
    return new IllegalArgumentException("not SPARQL JSON results at byte " + position);
  }
}
