package dev.hindsight.sparql.reasoning;

import dev.hindsight.core.Term;
import java.util.List;
import java.util.stream.Stream;

/** The terms of RDFS and OWL in which schemas and links are written. */
final class Vocabulary {
  static final Term SAME_AS = owl("sameAs");
  static final Term TYPE = Term.iri("http://www.w3.org/1999/02/22-rdf-syntax-ns#type");
  static final Term SUBCLASS = rdfs("subClassOf");
  static final Term SUBPROPERTY = rdfs("subPropertyOf");
  static final Term DOMAIN = rdfs("domain");
  static final Term RANGE = rdfs("range");
  static final Term EQUIVALENT_CLASS = owl("equivalentClass");
  static final Term EQUIVALENT_PROPERTY = owl("equivalentProperty");
  static final Term INVERSE = owl("inverseOf");
  static final Term SYMMETRIC = owl("SymmetricProperty");
  static final Term TRANSITIVE = owl("TransitiveProperty");

  /** Each axiom that reasoning does not use has one of these predicates, or one of the classes. */
  static final List<Term> UNUSED_PREDICATES =
      Stream.of(
              "complementOf",
              "disjointUnionOf",
              "disjointWith",
              "hasKey",
              "imports",
              "intersectionOf",
              "oneOf",
              "onProperty",
              "propertyChainAxiom",
              "propertyDisjointWith",
              "unionOf")
          .map(Vocabulary::owl)
          .toList();

  static final List<Term> UNUSED_CLASSES =
      Stream.of(
              "AllDifferent",
              "AllDisjointClasses",
              "AllDisjointProperties",
              "AsymmetricProperty",
              "FunctionalProperty",
              "InverseFunctionalProperty",
              "IrreflexiveProperty",
              "NegativePropertyAssertion",
              "ReflexiveProperty")
          .map(Vocabulary::owl)
          .toList();

  private Vocabulary() {}

  private static Term rdfs(String name) {
    return Term.iri("http://www.w3.org/2000/01/rdf-schema#" + name);
  }

  private static Term owl(String name) {
    return Term.iri("http://www.w3.org/2002/07/owl#" + name);
  }
}
