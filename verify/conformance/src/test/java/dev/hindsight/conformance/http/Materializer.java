package dev.hindsight.conformance.http;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives entailed triples by applying each rule until nothing is new. Terms are N-Triples text.
 */
final class Materializer {
  static final String TYPE = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
  static final String SUBCLASS = rdfs("subClassOf");
  static final String SUBPROPERTY = rdfs("subPropertyOf");
  static final String DOMAIN = rdfs("domain");
  static final String RANGE = rdfs("range");
  static final String SAME_CLASS = owl("equivalentClass");
  static final String SAME_PROPERTY = owl("equivalentProperty");
  static final String INVERSE = owl("inverseOf");
  static final String SYMMETRIC = owl("SymmetricProperty");
  static final String TRANSITIVE = owl("TransitiveProperty");
  static final String SAME_AS = owl("sameAs");

  record Triple(String s, String p, String o) {
    @Override
    public String toString() {
      return s + " " + p + " " + o;
    }
  }

  private static final List<Triple> BUILT_IN =
      List.of(
          new Triple(SUBCLASS, TYPE, TRANSITIVE),
          new Triple(SUBPROPERTY, TYPE, TRANSITIVE),
          new Triple(SAME_CLASS, TYPE, TRANSITIVE),
          new Triple(SAME_PROPERTY, TYPE, TRANSITIVE),
          new Triple(SAME_CLASS, TYPE, SYMMETRIC),
          new Triple(SAME_PROPERTY, TYPE, SYMMETRIC),
          new Triple(SAME_CLASS, SUBPROPERTY, SUBCLASS),
          new Triple(SAME_PROPERTY, SUBPROPERTY, SUBPROPERTY));

  private final Map<String, String> least = new HashMap<>();
  private final Set<Triple> axioms = new HashSet<>();

  /** With no schema, it only merges ids. */
  Materializer(Collection<Triple> schema, Collection<Triple> links) {
    for (boolean changed = true; changed; ) {
      changed = false;
      for (Triple link : links) {
        String one = least(link.s);
        String other = least(link.o);
        if (link.p.equals(SAME_AS) && !isLiteral(other) && !one.equals(other)) {
          String first = bare(one).compareTo(bare(other)) < 0 ? one : other;
          least.put(link.s, first);
          least.put(link.o, first);
          changed = true;
        }
      }
    }
    if (schema != null) {
      axioms.addAll(BUILT_IN);
      while (axioms.addAll(entailed(schema))) {
        // Axioms entail further axioms.
      }
    }
  }

  private static String rdfs(String name) {
    return "<http://www.w3.org/2000/01/rdf-schema#" + name + ">";
  }

  static String owl(String name) {
    return "<http://www.w3.org/2002/07/owl#" + name + ">";
  }

  private static String bare(String iri) {
    return iri.substring(1, iri.length() - 1);
  }

  private static boolean isLiteral(String term) {
    return !term.startsWith("<");
  }

  String least(String term) {
    return least.getOrDefault(term, term);
  }

  Set<Triple> entailed(Collection<Triple> stored) {
    Set<Triple> all = new HashSet<>();
    stored.forEach(it -> all.add(new Triple(least(it.s), least(it.p), least(it.o))));
    while (all.addAll(consequences(all))) {
      // Until nothing is new.
    }
    all.removeIf(triple -> isLiteral(triple.s));
    return all;
  }

  private List<Triple> consequences(Set<Triple> known) {
    Map<String, List<Triple>> byPredicate =
        known.stream().collect(Collectors.groupingBy(Triple::p));
    List<Triple> found = new ArrayList<>();
    for (Triple axiom : axioms) {
      List<Triple> own = byPredicate.getOrDefault(axiom.s, List.of());
      if (axiom.p.equals(SUBPROPERTY)) {
        own.forEach(it -> found.add(new Triple(it.s, axiom.o, it.o)));
      } else if (axiom.p.equals(INVERSE)) {
        own.forEach(it -> found.add(new Triple(it.o, axiom.o, it.s)));
        byPredicate
            .getOrDefault(axiom.o, List.of())
            .forEach(it -> found.add(new Triple(it.o, axiom.s, it.s)));
      } else if (axiom.p.equals(DOMAIN) || axiom.p.equals(RANGE)) {
        own.stream()
            .map(it -> axiom.p.equals(DOMAIN) ? it.s : it.o)
            .filter(member -> !isLiteral(member))
            .forEach(member -> found.add(new Triple(member, TYPE, axiom.o)));
      } else if (axiom.p.equals(SUBCLASS)) {
        byPredicate.getOrDefault(TYPE, List.of()).stream()
            .filter(it -> it.o.equals(axiom.s))
            .forEach(it -> found.add(new Triple(it.s, TYPE, axiom.o)));
      } else if (axiom.p.equals(TYPE) && axiom.o.equals(SYMMETRIC)) {
        own.forEach(it -> found.add(new Triple(it.o, it.p, it.s)));
      } else if (axiom.p.equals(TYPE) && axiom.o.equals(TRANSITIVE)) {
        for (Triple first : own) {
          own.stream()
              .filter(next -> next.s.equals(first.o))
              .forEach(next -> found.add(new Triple(first.s, first.p, next.o)));
        }
      }
    }
    return found;
  }
}
