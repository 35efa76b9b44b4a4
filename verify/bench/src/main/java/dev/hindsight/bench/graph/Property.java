package dev.hindsight.bench.graph;

import java.util.ArrayList;
import java.util.List;

/** A predicate, with the links and attributes that use it. */
public final class Property {
  private final int id;
  private final String name;
  private final String iri;
  final List<Link> links = new ArrayList<>();
  final List<Attribute> attributes = new ArrayList<>();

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

  public List<Link> links() {
    return links;
  }

  public List<Attribute> attributes() {
    return attributes;
  }
}
