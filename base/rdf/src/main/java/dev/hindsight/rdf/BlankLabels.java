package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Term;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Makes blank nodes global: each document or request gets a prefix that no other has. */
public final class BlankLabels {
  private static final SecureRandom RANDOM = new SecureRandom();

  private BlankLabels() {}

  public static String freshPrefix() {
    byte[] bits = new byte[12];
    RANDOM.nextBytes(bits);
    return "b" + HexFormat.of().formatHex(bits);
  }

  /** The node of a label that may hold any character. Its own label has an x after the prefix. */
  public static Term labelled(String prefix, String label) {
    return Term.blank(prefix + "x" + HexFormat.of().formatHex(label.getBytes(UTF_8)));
  }
}
