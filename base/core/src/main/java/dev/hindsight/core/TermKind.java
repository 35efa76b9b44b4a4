package dev.hindsight.core;

import org.jspecify.annotations.Nullable;

/** The first byte of an encoded term. The ordinals are stored on disk: only append. */
public enum TermKind {
  BLANK(null),
  IRI(null),
  STRING("string"),
  /** Followed by the tag, a zero byte and the text. */
  LANGUAGE(null),
  /** Followed by the datatype's IRI, a zero byte and the lexical form. */
  TYPED(null),
  INTEGER("integer"),
  DECIMAL("decimal"),
  DOUBLE("double"),
  FLOAT("float"),
  BOOLEAN("boolean"),
  DATE("date"),
  DATE_TIME("dateTime");

  public static final String XSD = "http://www.w3.org/2001/XMLSchema#";

  private static final TermKind[] ALL = values();

  private final @Nullable String datatype;

  TermKind(@Nullable String xsdName) {
    datatype = xsdName == null ? null : XSD + xsdName;
  }

  public static TermKind of(byte tag) {
    if (tag < 0 || tag >= ALL.length) {
      throw new HindsightException(ErrorCode.CORRUPT, "unknown kind of term " + tag);
    }
    return ALL[tag];
  }

  static TermKind ofDatatype(String iri) {
    for (TermKind kind : ALL) {
      if (iri.equals(kind.datatype)) {
        return kind;
      }
    }
    return TYPED;
  }

  public byte tag() {
    return (byte) ordinal();
  }

  /** The datatype that this kind stands for, if it stands for one. */
  public @Nullable String datatype() {
    return datatype;
  }

  public boolean isLiteral() {
    return this != BLANK && this != IRI;
  }

  /** Whether a language tag or a datatype, and a zero byte, come before the text. */
  public boolean isQualified() {
    return this == LANGUAGE || this == TYPED;
  }
}
