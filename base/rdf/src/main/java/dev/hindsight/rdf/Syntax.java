package dev.hindsight.rdf;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/** The RDF syntaxes that can be loaded, with the names that they go by. */
public enum Syntax {
  N_TRIPLES("application/n-triples", "nt", "ntriples", "n-triples"),
  N_QUADS("application/n-quads", "nq", "nquads", "n-quads", "text/x-nquads"),
  TURTLE("text/turtle", "ttl", "turtle", "n3", "application/x-turtle", "text/n3"),
  TRIG("application/trig", "trig", "application/x-trig"),
  RDF_XML("application/rdf+xml", "rdf", "rdfxml", "owl", "rdfs", "xml", "application/xml"),
  JSON_LD("application/ld+json", "jsonld", "json-ld", "json", "application/json"),
  PATCH("application/rdf-patch", "rdfp", "patch", "text/rdf-patch");

  private static final Pattern PACKED =
      Pattern.compile("(?i)\\.(gz|gzip|bz2|bzip2|xz|zst|zstd|zip)$");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> names;

  Syntax(String... names) {
    this.names = List.of(names);
  }

  public String mediaType() {
    return names.getFirst();
  }

  /** Whether it is made for several graphs. JSON-LD may hold them too, but seldom does. */
  public boolean namesGraphs() {
    return this == N_QUADS || this == TRIG || this == PATCH;
  }

  /** The syntax with this short name or media type, in any case. */
  public static @Nullable Syntax named(String name) {
    String wanted = name.toLowerCase(Locale.ROOT);
    return Stream.of(values()).filter(each -> each.names.contains(wanted)).findAny().orElse(null);
  }

  /** Whether a name is that of an archive, whose files have syntaxes of their own. */
  public static boolean isArchive(String name) {
    return name.toLowerCase(Locale.ROOT).endsWith(".zip");
  }

  /** Whether a name is that of an archive or a compressed file. */
  static boolean isPacked(String name) {
    return PACKED.matcher(name).find();
  }

  /** The syntax that a name such as {@code DRUGS.NT.GZ} stands for. */
  public static @Nullable Syntax ofFile(String name) {
    String extension = extensionOf(name);
    // Such a file is mostly the output of diff.
    return extension.equals("patch") ? null : named(extension);
  }

  /** A file's name without the endings that tell its syntax and its compression. */
  static String stemOf(String name) {
    String plain = PACKED.matcher(name).replaceFirst("");
    return named(extensionOf(name)) == null ? plain : StringUtils.substringBeforeLast(plain, ".");
  }

  /** File managers hide files of their own in archives, some under the names of the real ones. */
  public static boolean isOfFileManager(String entry) {
    return entry.matches("(?s)(.*/)?(__MACOSX/(.*/)?\\._[^/]*|\\.DS_Store)");
  }

  /** In lower case, and not that of its compression. */
  static String extensionOf(String name) {
    String plain = PACKED.matcher(name).replaceFirst("");
    return plain.substring(plain.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT);
  }
}
