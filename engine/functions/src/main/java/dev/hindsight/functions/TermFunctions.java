package dev.hindsight.functions;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.rdf.References;
import dev.hindsight.rdf.TermRules;
import java.util.UUID;
import org.apache.jena.util.SplitIRI;
import org.jspecify.annotations.Nullable;

/** The functions that take terms apart and build them. Null stands for an error. */
final class TermFunctions {
  private TermFunctions() {}

  static @Nullable Term language(Term term) {
    return term.kind().isLiteral() ? Term.string(term.language()) : null;
  }

  /** A string in lower case, for comparing with a language tag. Other terms stay as they are. */
  static Term tagCase(Term term) {
    for (byte next : term.bytes()) {
      if (next >= 'A' && next <= 'Z' && term.kind() == TermKind.STRING) {
        return Term.string(LongStrings.lowerCase(term.text()));
      }
    }
    return term;
  }

  static @Nullable Term truth(Term term) {
    Boolean truth = Formula.truthOf(term);
    return truth == null ? null : Term.bool(truth);
  }

  /** The longest end of an IRI that is a name in XML, or what comes before that. */
  static @Nullable Term partOfIri(Term iri, boolean local) {
    if (iri.kind() != TermKind.IRI) {
      return null;
    }
    String text = iri.text();
    return Term.string(local ? SplitIRI.localnameXML(text) : SplitIRI.namespaceXML(text));
  }

  static @Nullable Term datatype(Term term) {
    String datatype = term.datatype();
    return datatype == null ? null : Term.iri(datatype);
  }

  /** IRI(text), with the query's base as a second argument. */
  static @Nullable Term iri(Term[] values) {
    if (values[0].kind() != TermKind.STRING) {
      return values[0].kind() == TermKind.IRI ? values[0] : null;
    }
    String text = values[0].text();
    if (values.length > 1 && !TermRules.isAbsolute(text)) {
      SizeLimit.RELATIVE_IRI.check(values[0].bytes().length);
      text = resolved(text, values[1].text());
    }
    // Whatever can be stored must come back from its own text, though RFC 3987 is stricter.
    Term iri = Term.iri(text);
    return TermRules.problem(new Slice().set(iri)) == null ? iri : null;
  }

  private static String resolved(String reference, String base) {
    try {
      return References.resolve(base, reference);
    } catch (IllegalArgumentException notAnIri) {
      return reference;
    }
  }

  /**
   * BNODE(), or BNODE(text) with a blank node that stands for the solution as a second argument.
   */
  static @Nullable Term blank(Term[] values) {
    if (values.length > 0 && values[0].kind() != TermKind.STRING) {
      return null;
    }
    UUID label =
        values.length < 2
            ? UUID.randomUUID()
            : UUID.nameUUIDFromBytes((values[1].text() + values[0].text()).getBytes(UTF_8));
    return Term.blank(label.toString().replace("-", ""));
  }

  static @Nullable Term typed(Term text, Term datatype) {
    return text.kind() == TermKind.STRING
            && datatype.kind() == TermKind.IRI
            && !datatype.text().equals("http://www.w3.org/1999/02/22-rdf-syntax-ns#langString")
        ? Term.typed(text.text(), datatype.text())
        : null;
  }

  static @Nullable Term tagged(Term text, Term tag) {
    return text.kind() == TermKind.STRING
            && tag.kind() == TermKind.STRING
            && Term.isLanguageTag(tag.text())
        ? Term.language(text.text(), tag.text())
        : null;
  }
}
