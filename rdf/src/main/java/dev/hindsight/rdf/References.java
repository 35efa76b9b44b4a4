package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.regex.Pattern;
import org.apache.jena.rfc3986.IRI3986;
import org.apache.jena.rfc3986.IRIParseException;
import org.apache.jena.rfc3986.RFC3986;

/** Resolves references by RFC 3986. The JDK's URI follows an older rule. */
public final class References {
  private static final Pattern OPAQUE = Pattern.compile("[^:/?@]+");

  private References() {}

  /**
   * The IRI that a reference names.
   *
   * @throws IllegalArgumentException if even their outline is malformed. Their characters are left
   *     to {@link TermRules}.
   */
  public static String resolve(String base, String reference) {
    try {
      return RFC3986.create(base).resolve(RFC3986.create(reference)).str();
    } catch (IRIParseException malformed) {
      return resolveLoosely(base, reference);
    }
  }

  /** Terms may hold what RFC 3986 forbids, such as a lone %, so the resolver sees that escaped. */
  private static String resolveLoosely(String base, String reference) {
    try {
      return URLDecoder.decode(escaped(base).resolve(escaped(reference)).str(), UTF_8);
    } catch (IRIParseException malformed) {
      throw new IllegalArgumentException(malformed.getMessage(), malformed);
    }
  }

  private static IRI3986 escaped(String iri) {
    int scheme = TermRules.isAbsolute(iri) ? iri.indexOf(':') : 0;
    String[] parts = iri.substring(scheme).split("#", 2);
    return RFC3986.create(
        iri.substring(0, scheme)
            + OPAQUE.matcher(parts[0]).replaceAll(run -> URLEncoder.encode(run.group(), UTF_8))
            + (parts.length > 1 ? "#" + URLEncoder.encode(parts[1], UTF_8) : ""));
  }
}
