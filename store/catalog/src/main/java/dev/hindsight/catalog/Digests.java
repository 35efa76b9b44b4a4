package dev.hindsight.catalog;

import dev.hindsight.core.Term;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;

/**
 * What stands for the names of a {@linkplain Confinement confined} store in commit records and in
 * the catalog, which other nodes keep. A name gives its digest, but no digest gives its name.
 *
 * <p>Each is an IRI that begins with the name's {@link Term#hash}, by which reads are compared with
 * writes. A <em>short</em> one has no more, and serves where a collision only costs time. A
 * <em>full</em> one adds 104 bits of SHA-256, and stands for a graph in the list of homes.
 */
public final class Digests {
  private static final String PREFIX = "urn:x-digest:";
  private static final byte[] START = Term.iri(PREFIX).bytes();
  private static final int FULL_BYTES = 21;
  private static final int SHORT_LENGTH = of(new byte[Long.BYTES]).bytes().length;
  private static final int FULL_LENGTH = of(new byte[FULL_BYTES]).bytes().length;

  private Digests() {}

  public static boolean isDigest(Term name) {
    byte[] bytes = name.bytes();
    return (bytes.length == SHORT_LENGTH || bytes.length == FULL_LENGTH)
        && Arrays.mismatch(bytes, START) == START.length
        && endsInBase64(bytes);
  }

  /** The ledger asks this several times for each name of a commit, while its readers wait. */
  private static boolean endsInBase64(byte[] bytes) {
    for (int at = START.length; at < bytes.length; at++) {
      if (!Character.isLetterOrDigit(bytes[at]) && bytes[at] != '-' && bytes[at] != '_') {
        return false;
      }
    }
    return true;
  }

  static boolean isShort(Term name) {
    return name.bytes().length == SHORT_LENGTH && isDigest(name);
  }

  public static boolean isFull(Term name) {
    return name.bytes().length == FULL_LENGTH && isDigest(name);
  }

  /** A digest is its own. */
  public static Term shortOf(Term name) {
    return isDigest(name) ? name : of(ByteBuffer.allocate(Long.BYTES).putLong(name.hash()).array());
  }

  /** A digest is its own. */
  public static Term fullOf(Term name) {
    if (isDigest(name)) {
      return name;
    }
    try {
      byte[] strong = MessageDigest.getInstance("SHA-256").digest(name.bytes());
      return of(
          ByteBuffer.allocate(FULL_BYTES)
              .putLong(name.hash())
              .put(strong, 0, FULL_BYTES - Long.BYTES)
              .array());
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** The {@link Term#hash} of a name, given that name or its digest. */
  public static long hashOf(Term name) {
    return isDigest(name)
        ? ByteBuffer.wrap(Base64.getUrlDecoder().decode(name.text().substring(PREFIX.length())))
            .getLong()
        : name.hash();
  }

  private static Term of(byte[] digest) {
    return Term.iri(PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(digest));
  }
}
