package dev.hindsight.gateway.warmup;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Reads a few triples of each large predicate, to see what queries the data could be asked. */
record DataProbe(QueryRunner runner, Catalog catalog, ServingCopy copy) {
  private static final int MOST_PREDICATES = 128;
  private static final int TRIPLES_EACH = 256;
  private static final int MOST_TERM_BYTES = 256;

  /** Kinds that have less than one in so many of a predicate's triples make no link. */
  private static final int LEAST_SHARE = 8;

  private static final long PROBING_MILLIS = 3000;

  /** The kind of every literal. That of an IRI is its namespace. */
  static final int LITERAL = 0;

  /**
   * A predicate as seen from one of its ends.
   *
   * @param starts some terms at that end, all of one kind
   * @param ends some at the other
   * @param fanOut the triples of the start of an average triple
   * @param from the kind of the starts
   * @param to the kind of the ends
   */
  record Link(
      Term predicate,
      boolean forward,
      List<Term> starts,
      List<Term> ends,
      double fanOut,
      int from,
      int to) {
    Link(Term predicate, boolean forward, List<Term> starts, List<Term> ends, double fanOut) {
      this(
          predicate,
          forward,
          starts,
          ends,
          fanOut,
          kindOf(starts.getFirst()),
          kindOf(ends.getFirst()));
    }

    String pattern(String start, String end) {
      return (forward ? start : end) + " " + predicate + " " + (forward ? end : start) + " .";
    }
  }

  private record Pair(Term subject, Term object) {
    List<Integer> kinds() {
      return List.of(kindOf(subject), kindOf(object));
    }
  }

  private static int kindOf(Term term) {
    return term.kind() == TermKind.IRI ? term.namespace() | 1 << 30 : LITERAL;
  }

  /** Those that it finds within a few seconds, in the serving copy if there is one. It blocks. */
  List<Link> links() {
    Deadline deadline = Deadline.afterMillis(PROBING_MILLIS);
    List<Link> links = new ArrayList<>();
    Coverage copied = copy.at(catalog).coverage();
    catalog.summary().predicates().stream()
        .filter(
            predicate ->
                copied == Coverage.NONE
                    || (copied.stores(predicate) & catalog.summary().stores(predicate)) != 0)
        .map(predicate -> Map.entry(predicate, catalog.triples(predicate)))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MOST_PREDICATES)
        .forEach(each -> addLinks(each.getKey(), pairsOf(each.getKey(), deadline), links));
    return links;
  }

  private List<Pair> pairsOf(Term predicate, Deadline deadline) {
    List<Pair> pairs = new ArrayList<>();
    try {
      deadline.check();
      ParsedQuery some =
          Queries.parse("SELECT ?s ?o { ?s " + predicate + " ?o } LIMIT " + TRIPLES_EACH, null);
      runner.run(
          new Query(
                  some.shape(),
                  some.parameters(),
                  Dataset.EVERYTHING,
                  catalog,
                  Query.ALL_STORES,
                  deadline,
                  true,
                  false,
                  null)
              .on(copy),
          Lookups.decoding(
              row ->
                  pairs.add(
                      new Pair(Objects.requireNonNull(row[0]), Objects.requireNonNull(row[1])))));
    } catch (HindsightException _) {
      // The other predicates will do.
    }
    pairs.removeIf(pair -> !canBeWritten(pair.subject) || !canBeWritten(pair.object));
    return pairs;
  }

  private static boolean canBeWritten(Term term) {
    return term.kind() != TermKind.BLANK && term.bytes().length <= MOST_TERM_BYTES;
  }

  private void addLinks(Term predicate, List<Pair> pairs, List<Link> into) {
    Counts counts =
        catalog.layout().liveStores().stream()
            .map(store -> catalog.counts(store.id(), predicate))
            .reduce(Counts.NONE, Counts::plus);
    for (List<Pair> alike : pairs.stream().collect(Collectors.groupingBy(Pair::kinds)).values()) {
      if (alike.size() * LEAST_SHARE < pairs.size()) {
        continue;
      }
      List<Term> subjects = alike.stream().map(Pair::subject).toList();
      List<Term> objects = alike.stream().map(Pair::object).toList();
      into.add(new Link(predicate, true, subjects, objects, fanOut(counts, counts.subjects())));
      into.add(new Link(predicate, false, objects, subjects, fanOut(counts, counts.objects())));
    }
  }

  private static double fanOut(Counts counts, Degrees degrees) {
    return Math.max(1, degrees.squaredSum() / (double) Math.max(1, counts.triples()));
  }
}
