package dev.hindsight.rdf;

import org.apache.jena.rfc3986.IRIParseException;
import org.apache.jena.rfc3986.RFC3986;

/** Resolves references by RFC 3986. The JDK's URI follows an older rule. */
public final class References {
  private References() {}

  /**
   * The IRI that a reference names.
   *
   * @throws IllegalArgumentException if either is malformed
   */
  public static String resolve(String base, String reference) {
    try {
      return RFC3986.create(base).resolve(RFC3986.create(reference)).str();
    } catch (IRIParseException malformed) {
      throw new IllegalArgumentException(malformed.getMessage(), malformed);
    }
  }
}
