package dev.hindsight.gateway.sources;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.gateway.outbound.Downloads;
import dev.hindsight.query.Endpoints;
import dev.hindsight.rdf.BlankLabels;
import dev.hindsight.rdf.QuadDifference;
import dev.hindsight.rdf.QuadSink;
import dev.hindsight.rdf.TermRules;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads all triples of an endpoint, or fails. Endpoints cut their answers at a number of rows or at
 * a time, often with no sign. So the triples are counted before and after, and both counts must
 * equal the rows that came.
 *
 * <p>It asks for all at once, which is one snapshot at most servers. If that is cut it asks for
 * pages. Those have no order, since Virtuoso refuses to sort many rows, so they could overlap:
 * {@link #readDistinctPages} checks that they did not.
 */
final class EndpointReader {
  private static final int TRIES = 3;
  private static final long MOST_PAGE_ROWS = 1 << 20;
  private static final long LEAST_PAGE_ROWS = 64;

  /** Virtuoso's labels are its ids, which mean the same node in every answer. */
  private static final String LASTING_LABEL = "nodeID://";

  /** Limits are round, so a count that is may have been cut by one. */
  private static final int ROUND = 100;

  private static final String SELECT =
      "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>\nSELECT ?s ?p ?o\n"
          + ExactValue.COLUMNS
          + "WHERE ";

  private final Downloads endpoint;
  private final String triples;
  private final Supplier<QuadSink> sinkAnew;
  private final Slice[] terms = {new Slice(), new Slice(), new Slice()};
  private QuadSink sink;

  private final Path scratch;
  private final Slice spelling = new Slice();

  /** The rows of pages, while those are being read. */
  private @Nullable QuadSink paged;

  /** Whether the row that is being read has a label that holds only within its answer. */
  private boolean hasPassingLabel;

  private long leftOut;

  /**
   * @param graph null for the default graph
   * @param sinkAnew gives a sink that has forgotten all that it was given
   */
  EndpointReader(
      Downloads endpoint, @Nullable String graph, Supplier<QuadSink> sinkAnew, Path scratch) {
    this.scratch = scratch;
    this.endpoint = endpoint;
    this.sinkAnew = sinkAnew;
    sink = sinkAnew.get();
    triples = graph == null ? "?s ?p ?o" : "GRAPH " + Term.iri(graph) + " { ?s ?p ?o }";
  }

  void read() {
    long before = count(triples);
    for (int tries = 1; ; tries++) {
      if (before == 0) {
        throw endpoint.failed("it has no triple there, so the store is left as it is");
      }
      long rows = readAtOnce();
      long after = count(triples);
      boolean paging = rows < before && after == before;
      if (paging) {
        sink = sinkAnew.get();
        rows = readDistinctPages(before);
      }
      if (paging || (rows == before && rows % ROUND == 0)) {
        rows += rows == before && hasRowPast(rows) ? 1 : 0;
        after = count(triples);
      }
      if (rows == before && after == before) {
        return;
      }
      if (after == before || tries == TRIES) {
        throw endpoint.failed(
            "it counted %,d triples, then gave %,d, and then counted %,d"
                .formatted(before, rows, after));
      }
      before = after;
      sink = sinkAnew.get();
    }
  }

  private long count(String pattern) {
    List<@Nullable Term> counts = new ArrayList<>();
    endpoint.select(
        "SELECT (COUNT(*) AS ?n) WHERE { " + pattern + " }",
        Term::blank,
        solution -> {
          if (counts.size() < 2) {
            counts.add(solution.get("n"));
          }
        });
    Term count = counts.size() == 1 ? counts.getFirst() : null;
    if (count == null || !count.text().matches("\\d{1,18}")) {
      throw endpoint.failed("it does not say how many triples it has");
    }
    return Long.parseLong(count.text());
  }

  /** Whether its count was too low. One that gives all rows again takes no notice of an offset. */
  private boolean hasRowPast(long all) {
    String query = SELECT + "{ %s } LIMIT 1 OFFSET %d".formatted(triples, all);
    long rows = endpoint.select(query, Term::blank, _ -> {});
    return rows > 0 && rows < all;
  }

  private long readAtOnce() {
    try {
      return endpoint.select(SELECT + "{ " + triples + " }", newNodes(), this::add);
    } catch (Endpoints.Partial _) {
      return 0;
    }
  }

  private static Function<String, Term> newNodes() {
    String prefix = BlankLabels.freshPrefix();
    return label -> BlankLabels.labelled(prefix, label);
  }

  /**
   * Says how many rows came, with none for one that came again. Rows are compared as the endpoint
   * wrote them, since it may keep terms apart that are equal here.
   */
  private long readDistinctPages(long all) {
    try (QuadDifference rows = new QuadDifference(scratch, 1, false)) {
      paged = rows.wanted().getFirst();
      long read = readPages(all);
      long distinct = rows.distinct();
      // A default graph that is a union may give a triple once for each graph.
      return distinct == read
              || distinct == count("SELECT DISTINCT ?s ?p ?o WHERE { " + triples + " }")
          ? read
          : distinct;
    } finally {
      paged = null;
    }
  }

  private long readPages(long all) {
    Function<String, Term> nodes = newNodes();
    Function<String, Term> watched =
        label -> {
          hasPassingLabel |= !label.startsWith(LASTING_LABEL);
          return nodes.apply(label);
        };
    leftOut = 0;
    long read = 0;
    for (long limit = Math.clamp(all / 2, 1, MOST_PAGE_ROWS), rows = 1; read < all && rows > 0; ) {
      String query = SELECT + "{ %s } LIMIT %d OFFSET %d".formatted(triples, limit, read);
      try {
        rows = endpoint.select(query, watched, this::addUnlessPassing);
        read += rows;
      } catch (Endpoints.Partial cut) {
        if (limit < LEAST_PAGE_ROWS) {
          throw cut;
        }
        limit /= 2;
      }
    }
    if (leftOut > 0) {
      String blanks = SELECT + "{ " + triples + " FILTER(isBlank(?s) || isBlank(?o)) }";
      if (endpoint.select(blanks, newNodes(), this::add) != leftOut) {
        throw endpoint.failed(
            "its %,d triples with blank nodes must come in one answer, which it cuts short"
                .formatted(leftOut));
      }
    }
    return read;
  }

  private void addUnlessPassing(Map<String, Term> solution) {
    if (hasPassingLabel) {
      leftOut++;
    } else {
      add(solution);
    }
    hasPassingLabel = false;
  }

  private void add(Map<String, Term> solution) {
    Term subject = solution.get("s");
    Term predicate = solution.get("p");
    Term object = solution.get("o");
    if (subject == null
        || predicate == null
        || object == null
        || subject.datatype() != null
        || predicate.kind() != TermKind.IRI) {
      throw endpoint.failed("it gives a row that is no triple");
    }
    terms[0].set(subject);
    terms[1].set(predicate);
    terms[2].set(ExactValue.of(object, solution));
    for (Slice term : terms) {
      String problem = TermRules.problem(term);
      if (problem != null) {
        throw endpoint.failed("it has a term that cannot be stored").quoting(problem);
      }
    }
    sink.accept(terms[0], terms[1], terms[2], null);
    if (paged != null) {
      spelling.set(Term.string(Long.toHexString(endpoint.spelling())));
      paged.accept(terms[0], terms[1], terms[2], spelling);
    }
  }
}
