package dev.hindsight.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Domain;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Placement;
import dev.hindsight.bench.graph.Text;
import dev.hindsight.bench.shape.Zipf;
import dev.hindsight.bench.workload.Workload;
import java.net.URLEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Small writes on the predicates that the queries read, which leave every query's answer as it was.
 *
 * <p>An insert adds an edge between two new entities and a label for the first, often in two
 * stores; no query's constant leads to those. It also copies an edge of a popular entity into a
 * store, which queries do read, and which the set union must hide. A delete undoes an insert.
 */
public final class Writes {
  private static final double DELETE_SHARE = 0.25;
  private static final double PROBE_SHARE = 0.2;
  private static final int MOST_DELETABLE = 10_000;
  private static final int AUDIT_BATCH = 250;
  private static final String LABEL = "<http://www.w3.org/2000/01/rdf-schema#label>";
  private static final long SUBJECT = Fingerprint.hash("s");
  private static final long OBJECT = Fingerprint.hash("o");

  /** An insert, or the delete that undoes it. */
  public static final class Write {
    private final Link link;
    private final int serial;
    private final int store;
    private final long copiedSubject;
    private final long copiedObject;
    private boolean deleting;

    /** Whether the last request about it was acknowledged; if not, it may or may not be there. */
    private boolean known;

    private Write(Link link, int serial, int store, long copiedSubject, long copiedObject) {
      this.link = link;
      this.serial = serial;
      this.store = store;
      this.copiedSubject = copiedSubject;
      this.copiedObject = copiedObject;
    }
  }

  private final Workload workload;
  private final Graph graph;
  private final Zipf popularity;
  private final List<List<Link>> linksByShape;
  private final String stream = Long.toString(ThreadLocalRandom.current().nextLong(1L << 50), 36);
  private final List<Write> history = new ArrayList<>();
  private final Deque<Write> deletable = new ArrayDeque<>();

  /** {@code linksRead} has the links that each shape reads, the most popular shape first. */
  Writes(Workload workload, List<List<Link>> linksRead) {
    this.workload = workload;
    this.graph = workload.graph();
    this.linksByShape = linksRead.stream().map(this::writable).filter(it -> !it.isEmpty()).toList();
    this.popularity = Workload.popularity(linksByShape.size());
  }

  public Write next(SplittableRandom random) {
    if (!deletable.isEmpty() && random.nextDouble() < DELETE_SHARE) {
      Write write = deletable.remove();
      write.deleting = true;
      write.known = false;
      return write;
    }
    List<Link> links = linksByShape.get(popularity.rank(random.nextDouble()));
    Link link = links.get(random.nextInt(links.size()));
    int[] stores = link.placement().stores();
    long subject = workload.constants().popular(link.forward(), random.nextDouble(), random);
    int edge = random.nextInt(graph.degree(link.forward(), subject));
    long object = graph.neighbour(link, true, subject, edge);
    history.add(
        new Write(link, history.size(), stores[random.nextInt(stores.length)], subject, object));
    return history.getLast();
  }

  /** The write as a form field. */
  public byte[] form(Write write) {
    String predicate = " <" + write.link.property().iri() + "> ";
    String edges = "<" + subject(write) + ">" + predicate + "<" + object(write) + "> . ";
    long holders = graph.holders(write.link, write.copiedSubject, write.copiedObject);
    if (!write.deleting || (holders >>> write.store & 1) == 0) {
      edges += term(write.copiedSubject) + predicate + term(write.copiedObject) + " . ";
    }
    String label = "<" + subject(write) + "> " + LABEL + " \"" + label(write) + "\"@en . ";
    String text =
        (write.deleting ? "DELETE" : "INSERT")
            + " DATA { "
            + inStore(write.store, edges)
            + inStore(labelStore(write), label)
            + "}";
    return ("update=" + URLEncoder.encode(text, UTF_8)).getBytes(UTF_8);
  }

  /** Notes the acknowledgement, and for some writes returns a query that must now see them. */
  public Optional<Query> acknowledged(Write write, SplittableRandom random) {
    write.known = true;
    if (random.nextDouble() < PROBE_SHARE) {
      // A probed insert is never deleted, so the probe's answer stays the same.
      return Optional.of(check("freshness probe", List.of(write)));
    }
    if (!write.deleting && deletable.size() < MOST_DELETABLE) {
      deletable.add(write);
    }
    return Optional.empty();
  }

  /** Queries that between them check every acknowledged insert and delete. */
  public List<Query> audit() {
    List<Query> queries = new ArrayList<>();
    Map<Integer, List<Write>> byLink =
        history.stream().filter(it -> it.known).collect(Collectors.groupingBy(it -> it.link.id()));
    for (List<Write> writes : byLink.values()) {
      for (int i = 0; i < writes.size(); i += AUDIT_BATCH) {
        queries.add(check("audit", writes.subList(i, Math.min(writes.size(), i + AUDIT_BATCH))));
      }
    }
    return queries;
  }

  private Query check(String name, List<Write> writes) {
    Fingerprint expected = new Fingerprint();
    StringJoiner subjects = new StringJoiner("> <", "<", ">");
    for (Write write : writes) {
      subjects.add(subject(write));
      if (!write.deleting) {
        expect(expected, write, object(write), Fingerprint.IRI);
        expect(expected, write, label(write), Fingerprint.literal("en", ""));
      }
    }
    String text =
        "SELECT ?s ?o { VALUES ?s { %s } { ?s <%s> ?o } UNION { ?s %s ?o } }"
            .formatted(subjects, writes.getFirst().link.property().iri(), LABEL);
    return new Query(name, text, false, expected.answer(), expected.answer());
  }

  private void expect(Fingerprint expected, Write write, String object, long qualifier) {
    expected.cell(SUBJECT, Fingerprint.hash(subject(write)), Fingerprint.IRI);
    expected.cell(OBJECT, Fingerprint.hash(object), qualifier);
    expected.endRow();
  }

  private List<Link> writable(List<Link> links) {
    return links.stream()
        .filter(link -> !link.bulk() && graph.edgesPerUnit(link) > 0)
        .filter(link -> link.to().domain().form() == Domain.Form.IRI)
        .toList();
  }

  /** The edge's store if it has labels of that kind, or else the kind's home. */
  private int labelStore(Write write) {
    for (Attribute attribute : graph.schema().attributes()) {
      if (attribute.kind() == write.link.from()) {
        Placement labels = attribute.placement();
        return (labels.mask() >>> write.store & 1) != 0 ? write.store : labels.stores()[0];
      }
    }
    return write.store;
  }

  private String inStore(int store, String triples) {
    return "GRAPH <urn:store:" + workload.stores().get(store) + "> { " + triples + "} ";
  }

  private String term(long term) {
    return graph.write(term, new Text()).toString();
  }

  private String subject(Write write) {
    return graph.spell(write.copiedSubject, new Text()) + "s" + stream + "n" + write.serial;
  }

  private String object(Write write) {
    return graph.spell(write.copiedObject, new Text()) + "o" + stream + "n" + write.serial;
  }

  private String label(Write write) {
    return "New entry " + stream + " " + write.serial;
  }
}
