package dev.hindsight.bench.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A predicate, with the links and attributes that use it. */
public final class Property {
  /** The links and attributes that lead on from the terms of one domain, in one direction. */
  public record Uses(Link[] links, Attribute[] attributes) {}

  private static final Uses NONE = new Uses(new Link[0], new Attribute[0]);

  private final int id;
  private final String name;
  private final String iri;
  private final List<Link> links = new ArrayList<>();
  private final List<Attribute> attributes = new ArrayList<>();
  private Uses[] byStart = {};
  private boolean invertible = true;

  Property(int id, String name, String iri) {
    this.id = id;
    this.name = name;
    this.iri = iri;
  }

  public int id() {
    return id;
  }

  /** The prefixed name, such as {@code rdfs:label}. */
  public String name() {
    return name;
  }

  public String iri() {
    return iri;
  }

  public Uses from(long term, boolean forward) {
    int index = 2 * Terms.domainId(term) + (forward ? 0 : 1);
    return index < byStart.length ? byStart[index] : NONE;
  }

  /** Whether the subjects of an object can be listed. */
  public boolean isInvertible() {
    return invertible;
  }

  void add(Link link) {
    links.add(link);
    index(link.from().domain(), link.to().domain());
  }

  void add(Attribute attribute) {
    attributes.add(attribute);
    invertible &= attribute.values() instanceof Attribute.Identifier;
    index(attribute.kind().domain(), attribute.values().domain());
  }

  private void index(Domain subjects, Domain objects) {
    int size = Math.max(byStart.length, 2 * Math.max(subjects.id(), objects.id()) + 2);
    byStart = IntStream.range(0, size).mapToObj(i -> uses(i / 2, i % 2 == 0)).toArray(Uses[]::new);
  }

  private Uses uses(int domain, boolean forward) {
    return new Uses(
        links.stream()
            .filter(it -> (forward ? it.from() : it.to()).domain().id() == domain)
            .toArray(Link[]::new),
        attributes.stream()
            .filter(it -> (forward ? it.kind().domain() : it.values().domain()).id() == domain)
            .toArray(Attribute[]::new));
  }

  public List<Link> links() {
    return links;
  }

  public List<Attribute> attributes() {
    return attributes;
  }
}
