package dev.hindsight.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An RDF term, encoded as a {@link TermKind} byte and UTF-8 text. Two terms are the same RDF term
 * exactly when their bytes are equal. The same bytes are stored, sent and compared everywhere.
 */
public final class Term implements Comparable<Term> {
  public static final Term TRUE = of(TermKind.BOOLEAN, "true");
  public static final Term FALSE = of(TermKind.BOOLEAN, "false");

  private static final Hasher64 HASHER = Hashing.xxh3_64();
  private static final Pattern LANGUAGE_TAG = Pattern.compile("[a-zA-Z]++(?:-[a-zA-Z0-9]++)*+");

  private final byte[] bytes;

  /** Zero until it is first needed. */
  private volatile long hash;

  private Term(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Takes ownership of an encoded term. */
  public static Term wrap(byte[] encoded) {
    return new Term(encoded);
  }

  /** A term of a kind that needs no qualifier. */
  public static Term of(TermKind kind, String text) {
    return new Term(((char) kind.tag() + text).getBytes(UTF_8));
  }

  public static Term iri(String iri) {
    return of(TermKind.IRI, iri);
  }

  /** A blank node. The label must be unique in the whole cluster. */
  public static Term blank(String label) {
    return of(TermKind.BLANK, label);
  }

  public static Term string(String text) {
    return of(TermKind.STRING, text);
  }

  public static Term integer(long value) {
    return of(TermKind.INTEGER, Long.toString(value));
  }

  public static Term bool(boolean value) {
    return value ? TRUE : FALSE;
  }

  /** A tagged string. The tag takes the case that BCP 47 recommends, so case never matters. */
  public static Term language(String text, String tag) {
    return of(TermKind.LANGUAGE, qualified(conventionalCase(tag), text));
  }

  /** Whether the syntaxes of RDF and SPARQL can write this as a language tag. */
  public static boolean isLanguageTag(String tag) {
    return LANGUAGE_TAG.matcher(tag).matches();
  }

  public static Term typed(String lexical, String datatype) {
    TermKind kind = TermKind.ofDatatype(datatype);
    return of(kind, kind == TermKind.TYPED ? qualified(datatype, lexical) : lexical);
  }

  /** The first NUL ends a tag or datatype, so one within it would make this another literal. */
  private static String qualified(String qualifier, String text) {
    if (qualifier.indexOf('\0') >= 0) {
      throw new IllegalArgumentException("a datatype or language tag holds the character U+0000");
    }
    return qualifier + '\0' + text;
  }

  /** The hash that places subjects on shards. It is part of the stored format. */
  public static long hash(byte[] array, int offset, int length) {
    return HASHER.hashBytesToLong(array, offset, length);
  }

  public long hash() {
    long known = hash;
    if (known == 0) {
      known = hash(bytes, 0, bytes.length);
      hash = known;
    }
    return known;
  }

  /**
   * Names the namespace of an encoded term: an IRI up to its last '/', '#' or ':'. All literals
   * share one namespace, and so do all blank nodes. A collision only makes a summary wider.
   */
  public static int namespace(byte[] array, int offset, int length) {
    if (array[offset] != TermKind.IRI.tag()) {
      return array[offset] == TermKind.BLANK.tag() ? 0 : 1;
    }
    int end = offset + length - 1;
    while (end > offset && array[end] != '/' && array[end] != '#' && array[end] != ':') {
      end--;
    }
    return (int) hash(array, offset, end - offset + 1);
  }

  public int namespace() {
    return namespace(bytes, 0, bytes.length);
  }

  /** The encoding. Callers must not change it. */
  public byte[] bytes() {
    return bytes;
  }

  public TermKind kind() {
    return TermKind.of(bytes[0]);
  }

  /** The IRI, the blank node's label or the literal's lexical form. */
  public String text() {
    return new Slice().set(this).text();
  }

  /** The language tag, or the empty string. */
  public String language() {
    return kind() == TermKind.LANGUAGE ? new Slice().set(this).qualifier() : "";
  }

  /** A literal's datatype, or null for other terms. */
  public @Nullable String datatype() {
    return switch (kind()) {
      case TYPED -> new Slice().set(this).qualifier();
      case LANGUAGE -> "http://www.w3.org/1999/02/22-rdf-syntax-ns#langString";
      default -> kind().datatype();
    };
  }

  @Override
  public int compareTo(Term other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Term term && Arrays.equals(bytes, term.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash();
  }

  /** The term in N-Triples syntax. */
  @Override
  public String toString() {
    return switch (kind()) {
      case BLANK -> "_:" + text();
      case IRI -> "<" + text() + ">";
      case STRING -> quoted();
      case LANGUAGE -> quoted() + "@" + language();
      default -> quoted() + "^^<" + datatype() + ">";
    };
  }

  private String quoted() {
    return '"'
        + text()
            .replace("\\", "\\\\")
            .replace("\"", "\\\"")
            .replace("\n", "\\n")
            .replace("\r", "\\r")
            .replace("\t", "\\t")
        + '"';
  }

  private static String conventionalCase(String tag) {
    if (tag.indexOf('-') < 0) {
      return tag.toLowerCase(Locale.ROOT);
    }
    String[] parts = tag.toLowerCase(Locale.ROOT).split("-", -1);
    for (int i = 1; i < parts.length && parts[i - 1].length() > 1; i++) {
      if (parts[i].length() == 2) {
        parts[i] = parts[i].toUpperCase(Locale.ROOT);
      } else if (parts[i].length() == 4) {
        parts[i] = Character.toUpperCase(parts[i].charAt(0)) + parts[i].substring(1);
      }
    }
    return String.join("-", parts);
  }
}
