package dev.hindsight.gateway.http;

import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A response's headers. They are few, so a list beats a hash table. */
final class ResponseHead {
  private static final AsciiString OK = statusLine(200);
  private static final AsciiString REFUSED = statusLine(429);

  private CharSequence[] namesAndValues = new CharSequence[24];
  private int size;

  private static AsciiString statusLine(int status) {
    return AsciiString.of("HTTP/1.1 " + HttpResponseStatus.valueOf(status));
  }

  void set(AsciiString name, Object value) {
    remove(name);
    add(name, value);
  }

  /** Only an {@link AsciiString}, which no client makes, is trusted to stay on its line. */
  void add(AsciiString name, Object value) {
    CharSequence text = value instanceof AsciiString constant ? constant : value.toString();
    if (value instanceof String && HttpHeaderValidationUtil.validateValidHeaderValue(text) >= 0) {
      throw new IllegalArgumentException("the header " + name + " has a forbidden character");
    }
    if (size == namesAndValues.length) {
      namesAndValues = Arrays.copyOf(namesAndValues, 2 * size);
    }
    namesAndValues[size++] = name;
    namesAndValues[size++] = text;
  }

  void remove(AsciiString name) {
    for (int at = indexOf(name); at >= 0; at = indexOf(name)) {
      size -= 2;
      System.arraycopy(namesAndValues, at + 2, namesAndValues, at, size - at);
    }
  }

  CharSequence[] save() {
    return Arrays.copyOf(namesAndValues, size);
  }

  void restore(CharSequence[] saved) {
    size = saved.length;
    System.arraycopy(saved, 0, namesAndValues, 0, size);
  }

  @Nullable String get(AsciiString name) {
    int at = indexOf(name);
    return at < 0 ? null : namesAndValues[at + 1].toString();
  }

  /** The hash of an {@link AsciiString} ignores case. */
  private int indexOf(AsciiString name) {
    for (int at = 0; at < size; at += 2) {
      AsciiString known = (AsciiString) namesAndValues[at];
      if (known.hashCode() == name.hashCode() && known.contentEqualsIgnoreCase(name)) {
        return at;
      }
    }
    return -1;
  }

  /** The status line, the headers and the empty line. */
  byte[] encode(int status) {
    AsciiString line = status == 200 ? OK : status == 429 ? REFUSED : statusLine(status);
    int length = line.length() + 4;
    for (int at = 0; at < size; at++) {
      length += namesAndValues[at].length() + 2;
    }
    byte[] head = new byte[length];
    int end = put(line, '\r', '\n', head, 0);
    for (int at = 0; at < size; at += 2) {
      end = put(namesAndValues[at], ':', ' ', head, end);
      end = put(namesAndValues[at + 1], '\r', '\n', head, end);
    }
    put("", '\r', '\n', head, end);
    return head;
  }

  private static int put(CharSequence text, char first, char second, byte[] into, int from) {
    int end = from + text.length();
    if (text instanceof AsciiString bytes) {
      bytes.copy(0, into, from, bytes.length());
    } else {
      String characters = text.toString();
      for (int at = from; at < end; at++) {
        into[at] = AsciiString.c2b(characters.charAt(at - from));
      }
    }
    into[end] = (byte) first;
    into[end + 1] = (byte) second;
    return end + 2;
  }
}
