package dev.hindsight.gateway.routes;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.gateway.results.Format;
import dev.hindsight.gateway.results.GraphAnswer;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.sparql.ParsedQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** DESCRIBE: each resource's triples, and those of the blank nodes that they lead to. */
final class Descriptions implements ResultSink {
  private static final int MAX_RESOURCES = 1_000_000;

  private final @Nullable GraphAnswer answer;
  private final Set<Term> seen = new HashSet<>();
  private List<Term> next = new ArrayList<>();

  private Descriptions(@Nullable GraphAnswer answer) {
    this.answer = answer;
  }

  static Answer answer(Call call, ParsedQuery parsed, Query query) {
    GraphAnswer answer =
        new GraphAnswer(call.exchange(), Format.chosenBy(call.exchange(), true), List.of());
    new Descriptions(answer).run(call, parsed, query);
    return answer;
  }

  /** The resources whose triples the answer would hold. */
  static List<Term> subjects(Call call, ParsedQuery parsed, Query query) {
    Descriptions descriptions = new Descriptions(null);
    descriptions.run(call, parsed, query);
    return List.copyOf(descriptions.seen);
  }

  private void run(Call call, ParsedQuery parsed, Query query) {
    call.backend().runner().run(query, this);
    parsed.described().forEach(this::want);
    describe(new Lookups(call, null), query.dataset());
  }

  private void describe(Lookups lookups, Dataset dataset) {
    while (!next.isEmpty()) {
      List<Term> subjects = next;
      next = new ArrayList<>();
      lookups.triplesOf(
          subjects,
          dataset,
          triple -> {
            Term object = requireNonNull(triple[2]);
            if (answer != null) {
              answer.add(requireNonNull(triple[0]), requireNonNull(triple[1]), object);
            }
            if (object.kind() == TermKind.BLANK) {
              want(object);
            }
          });
    }
  }

  private void want(Term resource) {
    if (!resource.kind().isLiteral() && seen.add(resource)) {
      next.add(resource);
    }
    if (seen.size() > MAX_RESOURCES) {
      throw new HindsightException(
          ErrorCode.LIMIT_EXCEEDED, "DESCRIBE is over the limit of a million resources");
    }
  }

  @Override
  public void plan(String id, PlanSource source) {
    if (answer != null) {
      answer.plan(id, source);
    }
  }

  @Override
  public void served(Served by) {
    if (answer != null) {
      answer.served(by);
    }
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    for (int[] column : columns) {
      for (int row = 0; row < count; row++) {
        if (column[row] != Terms.UNBOUND) {
          want(terms.term(column[row]));
        }
      }
    }
  }

  @Override
  public boolean reset() {
    seen.clear();
    next.clear();
    return true;
  }
}
