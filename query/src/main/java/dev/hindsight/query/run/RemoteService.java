package dev.hindsight.query.run;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.Endpoints;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The body of one SERVICE at one endpoint, and the queries that are made of it.
 *
 * <p>Public endpoints stop at some round number of rows, and many do not say so. After an answer of
 * such a size, the endpoint is asked how many solutions there are.
 */
final class RemoteService {
  /** Stands in a key for a blank node, which likewise equals no term of the endpoint's. */
  static final Term STRANGER = Term.iri("urn:uuid:" + UUID.randomUUID());

  private static final int LEAST_CAP = 100;
  private static final String COUNT = "hindsight_count";

  /** How the reading of an answer ended. */
  enum End {
    WHOLE,
    CUT_SHORT,
    UNWANTED
  }

  private final QueryRun run;
  private final String address;
  private final List<String> names;
  private final String body;

  RemoteService(QueryRun run, String address, String query, List<String> names) {
    this.run = run;
    this.address = address;
    this.names = names;
    body = query.substring(query.indexOf('{'));
  }

  /** The body alone. */
  String pattern() {
    return body;
  }

  /** The body, for the given values of some of its variables. */
  String pattern(List<String> variables, List<List<Term>> keys) {
    StringBuilder text = new StringBuilder("{ VALUES (");
    variables.forEach(name -> text.append(" ?").append(name));
    text.append(" ) {\n");
    for (List<Term> key : keys) {
      text.append(key.stream().map(Term::toString).collect(Collectors.joining(" ", "(", ")\n")));
    }
    return text.append("} ").append(body).append(" }").toString();
  }

  /** Passes on a pattern's solutions, with a column for each of the body's variables. */
  End read(String pattern, long limit, Sink sink) {
    long rows = 0;
    try (Endpoints.Solutions answer =
        select("SELECT * WHERE " + pattern + (limit == Long.MAX_VALUE ? "" : " LIMIT " + limit))) {
      for (var page = answer.next(); !page.isEmpty(); page = answer.next()) {
        rows += page.size();
        if (!sink.accept(batchOf(page))) {
          return End.UNWANTED;
        }
      }
    }
    boolean round = rows >= LEAST_CAP && (rows % LEAST_CAP == 0 || Long.bitCount(rows) == 1);
    return round && rows < limit && hasMore(pattern, rows) ? End.CUT_SHORT : End.WHOLE;
  }

  private boolean hasMore(String pattern, long rows) {

    try (Endpoints.Solutions answer =
        select(
            "SELECT (COUNT(*) AS ?%s) WHERE { SELECT * WHERE %s LIMIT %s }"
                .formatted(COUNT, pattern, rows + 1))) {
      return answer.next().stream()
          .flatMap(solution -> Stream.ofNullable(solution.get(COUNT)))
          .anyMatch(number -> number.text().equals(Long.toString(rows + 1)));
    }
  }

  private Endpoints.Solutions select(String query) {
    return run.federation().endpoints().select(address, query, run.query().deadline());
  }

  private Batch batchOf(List<Map<String, Term>> solutions) {
    int[][] columns = new int[names.size()][solutions.size()];
    for (int row = 0; row < solutions.size(); row++) {
      for (int column = 0; column < columns.length; column++) {
        Term term = solutions.get(row).get(names.get(column));
        columns[column][row] =
            term == null || term.equals(STRANGER) ? Terms.UNBOUND : run.terms().intern(term);
      }
    }
    run.passed(solutions.size());
    return new Batch(columns, solutions.size());
  }

  HindsightException cutShort() {
    return new HindsightException(
        ErrorCode.SERVICE_FAILED,
        "<"
            + address
            + "> failed: it cut its answer short at its own limit; ask it for fewer rows");
  }
}
