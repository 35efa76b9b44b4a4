package dev.hindsight.gateway.routes;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.CallRules;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.http.Conditions;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.gateway.results.Format;
import dev.hindsight.gateway.results.GraphAnswer;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.sparql.ParsedQuery;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** DESCRIBE: each resource's triples, and those of the blank nodes that they lead to. */
final class Descriptions implements ResultSink, Lookups.Rows, AutoCloseable {
  private static final int MAX_RESOURCES = 1_000_000;
  private static final int RESOURCES_AT_ONCE = 2048;

  private final @Nullable GraphAnswer answer;
  private final MemoryAccount.Holding memory;

  /** Gives the id that stands for one, if the call merges any. */
  private final @Nullable UnaryOperator<Term> links;

  private final Slice slice = new Slice();

  /** Numbered in the order that they are described. */
  private TermTable resources = new TermTable();

  /** Of the pattern's solutions and of the triples so far. */
  private @Nullable Served sources;

  private Descriptions(Call call, @Nullable GraphAnswer answer) {
    this.answer = answer;
    CallRules rules = call.queries().rules();
    links = rules == null ? null : rules.links();
    memory = call.exchange().memory().open();
  }

  static Answer answer(
      Call call, ParsedQuery parsed, Query query, @Nullable Conditions conditions) {
    return Format.answer(
        call.exchange(),
        true,
        format -> {
          GraphAnswer answer = new GraphAnswer(call.exchange(), format, List.of());
          answer.tagAs(parsed, conditions);
          try (Descriptions descriptions = new Descriptions(call, answer)) {
            descriptions.run(call, parsed, query);
          }
          return answer;
        });
  }

  /** Gives the resources whose triples the answer would hold, some at a time. */
  static void subjects(Call call, ParsedQuery parsed, Query query, Consumer<List<Term>> some) {
    try (Descriptions descriptions = new Descriptions(call, null)) {
      descriptions.run(call, parsed, query);
      descriptions.inTurns(some);
    }
  }

  /** Includes those that are added meanwhile. */
  private void inTurns(Consumer<List<Term>> some) {
    for (int done = 0; done < resources.size(); ) {
      int last = Math.min(resources.size(), done + RESOURCES_AT_ONCE);
      some.accept(IntStream.rangeClosed(done + 1, last).mapToObj(resources::term).toList());
      done = last;
    }
  }

  private void run(Call call, ParsedQuery parsed, Query query) {
    call.backend().runner().run(query, this);
    if (parsed.variables().isEmpty()) {
      // Nothing of the answer came from the pattern.
      sources = null;
    }
    parsed.described().forEach(resource -> want(slice.set(resource)));
    Lookups lookups = new Lookups(call, null);
    inTurns(subjects -> lookups.triplesOf(subjects, query.dataset(), this));
  }

  @Override
  public void accept(@Nullable Term[] triple) {
    Term object = requireNonNull(triple[2]);
    if (answer != null) {
      answer.add(requireNonNull(triple[0]), requireNonNull(triple[1]), object);
    }
    if (object.kind() == TermKind.BLANK) {
      want(slice.set(object));
    }
  }

  private void want(Slice named) {
    if (named.kind().isLiteral()) {
      return;
    }
    Slice resource = links == null ? named : slice.set(links.apply(named.toTerm()));
    if (!resources.hasRoom(1, resource.length())) {
      memory.resize(resources.bytesHeld() + resources.bytesToGrow(1, resource.length()));
    }
    resources.intern(resource.array(), resource.offset(), resource.length());
    memory.insist(resources.bytesHeld());
    if (resources.size() > MAX_RESOURCES) {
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
    sources = sources == null ? by : sources.and(by);
    if (answer != null) {
      answer.served(sources);
    }
  }

  @Override
  public void rows(int[][] columns, int count, Terms terms) {
    for (int[] column : columns) {
      for (int row = 0; row < count; row++) {
        if (column[row] != Terms.UNBOUND) {
          terms.read(column[row], slice);
          want(slice);
        }
      }
    }
  }

  @Override
  public boolean reset() {
    close();
    sources = null;
    return true;
  }

  @Override
  public void close() {
    resources = new TermTable();
    memory.close();
  }
}
