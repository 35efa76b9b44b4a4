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
      return resolve(RFC3986.create(base), RFC3986.create(reference));
    } catch (IRIParseException malformed) {
      return resolveLoosely(base, reference);
    }
  }

  private static String resolve(IRI3986 base, IRI3986 reference) {
    String iri = base.resolve(reference).str();
    return keepsSlash(base, reference) ? iri.replaceFirst(":", ":/") : iri;
  }

  /**
   * Whether ".." removes the first segment of a path with no root, such as a URN's. The RFC keeps
   * the slash behind that segment, and the library drops it.
   */
  private static boolean keepsSlash(IRI3986 base, IRI3986 reference) {
    if (!base.hasScheme()
        || base.hasAuthority()
        || reference.hasScheme()
        || reference.hasAuthority()
        || reference.path().isEmpty()
        || reference.path().startsWith("/")) {
      return false;
    }
    String folder = base.path().substring(0, base.path().lastIndexOf('/') + 1);
    int depth = 0;
    for (String segment : (folder + reference.path()).split("/", -1)) {
      if (segment.isEmpty() && depth == 0) {
        return false;
      } else if (segment.equals("..")) {
        if (depth == 1) {
          return true;
        }
        depth = Math.max(0, depth - 1);
      } else if (!segment.equals(".")) {
        depth++;
      }
    }
    return false;
  }

  /** Terms may hold what RFC 3986 forbids, such as a lone %, so the resolver sees that escaped. */
  private static String resolveLoosely(String base, String reference) {
    try {
      return URLDecoder.decode(resolve(escaped(base), escaped(reference)), UTF_8);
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
