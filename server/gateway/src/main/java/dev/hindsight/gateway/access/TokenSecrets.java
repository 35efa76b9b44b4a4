package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Makes and hashes tokens. They are long and random, so a plain hash protects them. */
public final class TokenSecrets {
  private static final ThreadLocal<MessageDigest> DIGESTS =
      ThreadLocal.withInitial(TokenSecrets::newDigest);

  /** What {@link #create} makes, even if it is cut short, and a provider's token. */
  private static final Pattern SECRET =
      Pattern.compile("hs_[0-9a-f]{32,}|eyJ[\\w-]{8,2000}+\\.eyJ[\\w.-]++");

  public static final String HIDDEN = "[secret]";

  private TokenSecrets() {}

  static boolean isWellFormed(String text) {
    return text.matches("hs_[0-9a-f]{48}");
  }

  /** A text without anything that has the form of a token. */
  public static String hiddenIn(String text) {
    return text.contains("hs_") || text.contains(".eyJ")
        ? SECRET.matcher(text).replaceAll(HIDDEN)
        : text;
  }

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
