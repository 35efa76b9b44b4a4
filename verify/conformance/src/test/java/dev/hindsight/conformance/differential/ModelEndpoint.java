package dev.hindsight.conformance.differential;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * An endpoint that holds a world and answers by the {@link Specification}. In each answer it
 * chooses anew, and has other labels for its blank nodes.
 */
final class ModelEndpoint implements Endpoints {
  /** Any other address fails. */
  static final Term ADDRESS = Term.iri("urn:x:endpoint");

  private static final Pattern OF_ANSWER = Pattern.compile("answer\\d+_");
  private static final int WAYS = 5;

  private final World world;
  private int answers;

  ModelEndpoint(World world) {
    this.world = world;
  }

  /** A term as it stands in the answer of some number. */
  static Term relabelled(Term term, int answer) {
    return term.kind() == TermKind.BLANK ? Term.blank("answer" + answer + "_" + term.text()) : term;
  }

  /** Gives blank nodes the labels of answer 0, if they all come from one answer. */
  static String asFirstAnswer(String outcome) {
    return OF_ANSWER.matcher(outcome).results().map(MatchResult::group).distinct().count() == 1
        ? OF_ANSWER.matcher(outcome).replaceAll("answer0_")
        : outcome;
  }

  @Override
  public Solutions select(
      String endpoint,
      String query,
      boolean usesCredentials,
      Deadline deadline,
      MemoryAccount account) {
    if (!endpoint.equals(ADDRESS.text())) {
      throw new HindsightException(ErrorCode.SERVICE_FAILED, endpoint + " is down");
    }
    ParsedQuery parsed = Queries.parse(query, null);
    List<Map<String, Term>> solutions = new ArrayList<>();
    for (List<Term> row : Specification.someAnswer(world, parsed, ++answers % WAYS)) {
      Map<String, Term> solution = new HashMap<>();
      for (int at = 0; at < row.size(); at++) {
        if (row.get(at) != null) {
          solution.put(parsed.variables().get(at), relabelled(row.get(at), answers));
        }
      }
      solutions.add(solution);
    }
    return new Solutions() {
      private int given;

      @Override
      public List<Map<String, Term>> next() {
        int from = given;
        given = Math.min(solutions.size(), 2 * given + 1);
        return solutions.subList(from, given);
      }

      @Override
      public void close() {}
    };
  }
}
