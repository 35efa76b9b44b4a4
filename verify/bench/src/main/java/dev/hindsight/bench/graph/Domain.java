package dev.hindsight.bench.graph;

/**
 * A family of terms. Two different terms are never spelled alike, within a domain or across two.
 *
 * @param id unique in the schema, from 1
 * @param kindId the kind whose entities these terms stand for, one each, or -1
 */
public record Domain(int id, Form form, Speller speller, int kindId) {
  private static final String XSD = "http://www.w3.org/2001/XMLSchema#";

  /** Writes the IRI or the lexical form of a value. */
  @FunctionalInterface
  public interface Speller {
    void spell(long value, Text out);
  }

  /** The sort of RDF term. */
  public enum Form {
    IRI("", ""),
    STRING("", ""),
    ENGLISH("en", ""),
    INTEGER("", XSD + "integer"),
    DECIMAL("", XSD + "decimal"),
    DATE("", XSD + "date");

    public final String language;
    public final String datatype;

    Form(String language, String datatype) {
      this.language = language;
      this.datatype = datatype;
    }

    /** Whether SPARQL orders these terms as their values are ordered. */
    public boolean isQuantity() {
      return !datatype.isEmpty();
    }

    /** What follows the spelling in N-Triples. */
    String closing() {
      if (this == IRI) {
        return ">";
      }
      if (this == ENGLISH) {
        return "\"@" + language;
      }
      return isQuantity() ? "\"^^<" + datatype + ">" : "\"";
    }
  }
}
