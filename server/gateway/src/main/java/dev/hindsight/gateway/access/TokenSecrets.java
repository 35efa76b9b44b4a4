package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Makes and hashes tokens. They are long and random, so a plain hash protects them. */
public final class TokenSecrets {
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(TokenSecrets::newDigest);

  private TokenSecrets() {}

  public static String create() {
    byte[] bits = new byte[24];
    new SecureRandom().nextBytes(bits);
    return "hs_" + HexFormat.of().formatHex(bits);
  }

  /** SHA-256, in hexadecimal. */
  public static String hash(String text) {
    return HexFormat.of().formatHex(DIGESTS.get().digest(text.getBytes(UTF_8)));
  }

  public static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
