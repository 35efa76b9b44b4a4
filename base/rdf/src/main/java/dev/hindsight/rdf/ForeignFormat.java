package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files that are taken for RDF and cannot be loaded, with what to do about each. */
public enum ForeignFormat {
  TAR("a tar archive", Advice.UNPACK, "tar tgz tbz tbz2 txz tzst", ".{257}ustar(  )?\\x00"),
  SEVEN_ZIP("a 7z archive", Advice.UNPACK, "7z", "7z\\xBC\\xAF"),
  RAR("a RAR archive", Advice.UNPACK, "rar", "Rar!\\x1A"),
  LZ4("packed by LZ4", Advice.UNPACK, "lz4", "\\x04\\x22\\x4D\\x18"),
  LZIP("packed by lzip", Advice.UNPACK, "lz", "LZIP\\x01"),
  COMPRESS("packed by compress", Advice.UNPACK, "z", "\\x1F\\x9D"),
  /** One layer has been taken off by the time that a file's start is looked at. */
  PACKED_AGAIN(
      "packed twice",
      Advice.UNPACK,
      "",
      "\\x1F\\x8B|BZh\\d1AY&SY|\\xFD7zXZ|\\x28\\xB5\\x2F\\xFD|PK\\x03\\x04"),
  OWL_FUNCTIONAL(
      "in OWL functional syntax", Advice.CONVERT_OWL, "ofn", "(Prefix|Ontology)\\s*+\\("),
  OWL_MANCHESTER("in OWL Manchester syntax", Advice.CONVERT_OWL, "omn", "(Prefix|Ontology):\\s"),
  /** Only the XML parser can tell it from RDF/XML. */
  OWL_XML("in OWL/XML, which is not RDF/XML", Advice.CONVERT_OWL, "owx", null),
  OBO("in the OBO format", Advice.CONVERT_OWL, "obo", "format-version:\\s|\\[Term]"),
  HDT("an HDT file", "convert it to N-Triples first, as hdt2rdf does", "hdt", "\\$HDT"),
  LFS_POINTER(
      "a Git LFS pointer", "fetch its data with 'git lfs pull'", "", "version https://git-lfs");

  /** Enough to reach past a licence in comments. */
  static final int START_BYTES = 8 << 10;

  static final String MARK_AND_COMMENTS = "(?:\\xEF\\xBB\\xBF)?+(?:\\s++|#[^\\r\\n]*+)*+";

  private static final class Advice {
    static final String UNPACK = "unpack it first";
    static final String CONVERT_OWL = "convert it to Turtle first, as Protege or ROBOT does";
  }

  private final String problem;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> extensions;

  private final @Nullable Pattern start;

  ForeignFormat(String kind, String advice, String extensions, @Nullable String start) {
    problem = "it is " + kind + "; " + advice;
    this.extensions = extensions.isEmpty() ? List.of() : List.of(extensions.split(" "));
    this.start =
        start == null
            ? null
            : Pattern.compile("(?s)(?:" + MARK_AND_COMMENTS + ")?(?:" + start + ")");
  }

  /** What the file is, and what to do. */
  public String problem() {
    return problem;
  }

  /** The one that a name such as {@code dump.tar.gz} stands for. */
  public static @Nullable ForeignFormat ofFile(String name) {
    String extension = Syntax.extensionOf(name);
    return Stream.of(values())
        .filter(each -> each.extensions.contains(extension))
        .findAny()
        .orElse(null);
  }

  /** The one that a file's first bytes show. No RDF document begins like any. */
  static @Nullable ForeignFormat ofStart(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    return Stream.of(values())
        .filter(each -> each.start != null && each.start.matcher(text).lookingAt())
        .findFirst()
        .orElse(null);
  }
}
