package dev.hindsight.rdf;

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
}
