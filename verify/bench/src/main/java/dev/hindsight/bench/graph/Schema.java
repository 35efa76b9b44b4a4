package dev.hindsight.bench.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Domain.Speller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The stores, kinds and predicates of a workload. It is filled once and then only read. */
public final class Schema {
  private final List<String> stores;
  private final Map<String, String> prefixes = new LinkedHashMap<>();
  private final List<Domain> domains = new ArrayList<>();
  private final List<Kind> kinds = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();
  private final List<Attribute> attributes = new ArrayList<>();
  private final Map<String, Property> properties = new HashMap<>();
  private final List<byte[]> words = new ArrayList<>();
  private final Map<String, Integer> wordIds = new HashMap<>();

  public final Domain integers = domain(Form.INTEGER, Spellers.INTEGER, -1);
  public final Domain decimals = domain(Form.DECIMAL, Spellers.DECIMAL, -1);
  public final Domain dates = domain(Form.DATE, Spellers.DATE, -1);
  private final Domain strings = domain(Form.STRING, this::spellWord, -1);
  private final Domain classes = domain(Form.IRI, this::spellWord, -1);

  /** Starts a schema whose own predicates and classes have the prefix {@code v:}. */
  public Schema(String vocabulary, List<String> stores) {
    this.stores = stores;
    prefixes.put("v", vocabulary);
    prefixes.put("rdf", "http://www.w3.org/1999/02/22-rdf-syntax-ns#");
    prefixes.put("rdfs", "http://www.w3.org/2000/01/rdf-schema#");
    prefixes.put("skos", "http://www.w3.org/2004/02/skos/core#");
    prefixes.put("dct", "http://purl.org/dc/terms/");
  }

  public Kind kind(String name, int size, Form form, Speller speller) {
    Kind kind = new Kind(kinds.size(), name, size, domain(form, speller, kinds.size()));
    kinds.add(kind);
    return kind;
  }

  public Link link(Kind from, String predicate, Kind to, Wiring wiring, Placement placement) {
    return add(new Link(links.size(), property(predicate), from, to, wiring, placement, false));
  }

  /** Adds a link that is left out of the first load. */
  public Link bulkLink(Kind from, String predicate, Kind to, Wiring wiring, Placement placement) {
    return add(new Link(links.size(), property(predicate), from, to, wiring, placement, true));
  }

  public Attribute attribute(
      Kind kind, String predicate, Attribute.Values values, double coverage, Placement placement) {
    Property property = property(predicate);
    var attribute = new Attribute(attributes.size(), property, kind, values, coverage, placement);
    attributes.add(attribute);
    property.add(attribute);
    return attribute;
  }

  public Attribute.Identifier identifier(Kind kind, Form form, Speller speller) {
    return new Attribute.Identifier(domain(form, speller, kind.id()));
  }

  /** A category of plain strings, given with spaces between them. */
  public Attribute.Category category(String options) {
    long[] terms = Stream.of(options.split(" ")).mapToLong(text -> word(strings, text)).toArray();
    return new Attribute.Category(strings, terms);
  }

  /** The category that holds only the class of that name. */
  public Attribute.Category type(String name) {
    return new Attribute.Category(classes, new long[] {word(classes, prefixes.get("v") + name)});
  }

  /** A placement in the stores named, with spaces between them. */
  public Placement placement(Placement.Rule rule, String names, double overlap) {
    int[] ids = Stream.of(names.split(" ")).mapToInt(stores::indexOf).toArray();
    if (IntStream.of(ids).anyMatch(id -> id < 0)) {
      throw new IllegalArgumentException("unknown store in: " + names);
    }
    return new Placement(rule, ids, overlap);
  }

  public List<String> stores() {
    return stores;
  }

  public Map<String, String> prefixes() {
    return prefixes;
  }

  public List<Kind> kinds() {
    return kinds;
  }

  public List<Link> links() {
    return links;
  }

  public List<Attribute> attributes() {
    return attributes;
  }

  public Domain domainOf(long term) {
    return domains.get(Terms.domainId(term) - 1);
  }

  private Link add(Link link) {
    links.add(link);
    link.property().add(link);
    return link;
  }

  private Domain domain(Form form, Speller speller, int kindId) {
    Domain domain = new Domain(domains.size() + 1, form, speller, kindId);
    domains.add(domain);
    return domain;
  }

  /** The predicate with that prefixed name. One without a prefix is the schema's own. */
  public Property property(String name) {
    String prefixed = name.contains(":") ? name : "v:" + name;
    String[] parts = prefixed.split(":");
    String iri = prefixes.get(parts[0]) + parts[1];
    int id = properties.size();
    return properties.computeIfAbsent(prefixed, _ -> new Property(id, prefixed, iri));
  }

  private long word(Domain domain, String text) {
    int id = wordIds.computeIfAbsent(text, _ -> words.size());
    if (id == words.size()) {
      words.add(text.getBytes(UTF_8));
    }
    return Terms.of(domain, id);
  }

  private void spellWord(long value, Text out) {
    out.append(words.get((int) value));
  }
}
