package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Takes secrets out of a text that a server has chosen. It finds their parts too, since a message
 * may cut one short, and those that a URL or JSON has escaped.
 */
record SecretMask(List<String> secrets) {
  /** Hiding fewer letters would only show what they are. */
  private static final int LEAST_SECRET_BYTES = 4;

  private static final int LEAST_PART_BYTES = 6;
  private static final Pattern ESCAPE =
      Pattern.compile("(?:%(?:25)*|\\\\u00)(\\p{XDigit}{2})|\\\\([/\"\\\\])");

  String applyTo(String text) {
    String bytes = bytesOf(text);
    StringBuilder plain = new StringBuilder();
    // Where each byte of the unescaped text begins.
    int[] starts = new int[bytes.length() + 1];
    Matcher escape = ESCAPE.matcher(bytes);
    for (int at = 0; at < bytes.length(); starts[plain.length()] = at) {
      if (escape.region(at, bytes.length()).lookingAt()) {
        String hex = escape.group(1);
        plain.append(hex == null ? bytes.charAt(at + 1) : (char) HexFormat.fromHexDigits(hex));
        at = escape.end();
      } else {
        plain.append(bytes.charAt(at++));
      }
    }
    BitSet hidden = partsIn(bytes);
    partsIn(plain.toString()).stream().forEach(at -> hidden.set(starts[at], starts[at + 1]));
    StringBuilder masked = new StringBuilder();
    for (int at = 0; at < bytes.length(); at++) {
      if (!hidden.get(at)) {
        masked.append(bytes.charAt(at));
      } else if (!hidden.get(at + 1)) {
        masked.append("***");
      }
    }
    return new String(masked.toString().getBytes(ISO_8859_1), UTF_8);
  }

  /** The places of the bytes that are in a part of a secret. */
  private BitSet partsIn(String bytes) {
    BitSet found = new BitSet();
    String text = folded(bytes);
    for (String secret : secrets) {
      String whole = folded(bytesOf(secret));
      int length = Math.clamp(whole.length(), LEAST_SECRET_BYTES, LEAST_PART_BYTES);
      for (int at = 0; at + length <= text.length(); at++) {
        if (whole.contains(text.substring(at, at + length))) {
          found.set(at, at + length);
        }
      }
    }
    return found;
  }

  /** A form writes a space as a plus, and the names of hosts and headers lose their case. */
  private static String folded(String bytes) {
    return bytes.replace('+', ' ').toLowerCase(Locale.ROOT);
  }

  /** A character for each byte of its UTF-8. */
  private static String bytesOf(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }
}
