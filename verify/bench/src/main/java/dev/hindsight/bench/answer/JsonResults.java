package dev.hindsight.bench.answer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fingerprints a SELECT answer in SPARQL's JSON format, in one pass that makes no object per term.
 * That is cheap enough to check every answer in full at the highest rates.
 *
 * <p>Cells mostly differ only in their values. So the bytes around a value are parsed once in each
 * answer, and after that only compared.
 */
public final class JsonResults {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long RESULTS = Fingerprint.hash("results");
  private static final long BINDINGS = Fingerprint.hash("bindings");

  private static final int MOST_FRAMES = 64;

  /** The bytes of an earlier cell before and after its value, and what they say. */
  private static final class Frame {
    int start;
    int valueStart;
    int valueEnd;
    int end;
    long variable;
    long qualifier;

    /** The frame of the cell that came next, the last time. */
    @Nullable Frame follower;
  }

  private final List<Frame> frames = new ArrayList<>();
  private @Nullable Frame last;

  /** Whether a string has been changed in place since the cell began. */
  private boolean rewritten;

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
          cell();
        }
        fingerprint.endRow();
      }
    }
  }

  private void cell() {
    Frame frame = last == null ? null : last.follower;
    if (frame == null || !readIn(frame)) {
      frame = readInAnyFrame();
      if (last != null) {
        last.follower = frame;
      }
    }
    last = frame;
  }

  /** Returns the cell's frame, unless reading it has changed its bytes. */
  private @Nullable Frame readInAnyFrame() {
    for (Frame frame : frames) {
      if (readIn(frame)) {
        return frame;
      }
    }
    rewritten = false;
    Frame frame = parseCell();
    add(frame, frame.valueStart, frame.valueEnd);
    if (rewritten) {
      return null;
    }
    if (frames.size() < MOST_FRAMES) {
      frames.add(frame);
    }
    return frame;
  }

  /** Reads the next cell if it is that frame around a value without escapes. */
  private boolean readIn(Frame frame) {
    if (!repeats(frame.start, frame.valueStart, position)) {
      return false;
    }
    int valueStart = position + frame.valueStart - frame.start;
    int valueEnd = plainTextEnd(valueStart);
    if (!repeats(frame.valueEnd, frame.end, valueEnd)) {
      return false;
    }
    add(frame, valueStart, valueEnd);
    position = valueEnd + frame.end - frame.valueEnd;
    return true;
  }

  private boolean repeats(int from, int to, int at) {
    int length = to - from;
    if (at + length > end) {
      return false;
    }
    if (length == 2) {
      return json[from] == json[at] && json[from + 1] == json[at + 1];
    }
    return Arrays.equals(json, from, to, json, at, at + length);
  }

  private void add(Frame frame, int valueStart, int valueEnd) {
    fingerprint.term(frame.variable, json, valueStart, valueEnd - valueStart, frame.qualifier);
  }

  private Frame parseCell() {
    Frame frame = new Frame();
    frame.start = position;
    key();
    frame.variable = textHash();
    long language = 0;
    long datatype = Fingerprint.STRING;
    byte type = 0;
    for (boolean more = open('{', '}'); more; more = another('}')) {
      key();
      byte initial = json[textStart];
      string();
      switch (initial) {
        case 'v' -> {
          frame.valueStart = textStart;
          frame.valueEnd = textEnd;
        }
        case 't' -> type = json[textStart];
        case 'd' -> datatype = Fingerprint.typed(textHash());
        case 'x' -> language = lowerCaseHash();
        default -> throw malformed();
      }
    }
    if (frame.valueStart == 0) {
      throw malformed();
    }
    frame.end = position;
    frame.qualifier =
        switch (type) {
          case 'u' -> Fingerprint.IRI;
          // "literal", or the "typed-literal" of SPARQL 1.0.
          case 'l', 't' -> language != 0 ? language : datatype;
          case 'b' -> Fingerprint.BLANK;
          default -> throw malformed();
        };
    return frame;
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
    textStart = position;
    position = plainTextEnd(position);
    if (position < end && json[position] == '"') {
      textEnd = position++;
    } else {
      finishStringInPlace();
    }
  }

  /** The first quote or backslash from there on, or the end. */
  private int plainTextEnd(int from) {
    int at = from;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      long word = (long) WORDS.get(json, at);
      long found = zeroBytes(word ^ ONES * '"') | zeroBytes(word ^ ONES * '\\');
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
    while (at < end && json[at] != '"' && json[at] != '\\') {
      at++;
    }
    return at;
  }

  /** Reads the rest of a string byte by byte. What an escape stands for is never longer than it. */
  private void finishStringInPlace() {
    rewritten = true;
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
      rewritten |= (json[i] & 0x20) == 0;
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
