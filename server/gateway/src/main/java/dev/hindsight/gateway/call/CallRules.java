package dev.hindsight.gateway.call;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.reasoning.Reader;
import dev.hindsight.gateway.reasoning.Rules;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.QueryText;
import dev.hindsight.sparql.reasoning.Entailment;
import dev.hindsight.sparql.reasoning.Rewriting;
import io.netty.util.AsciiString;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The schema and the links of a call that asks for reasoning or identity, at its snapshot. */
public final class CallRules {
  private static final AsciiString UNUSED = AsciiString.cached("Hindsight-Unused-Axioms");

  private final Call call;
  private final Entailment asked;
  private final MemoryAccount.Holding memory;
  private @Nullable Catalog readAt;
  private @Nullable Rules rules;

  CallRules(Call call, Entailment asked) {
    this.call = call;
    this.asked = asked;
    memory = call.exchange().memory().open();
  }

  @SuppressWarnings("ReferenceEquality") // A call's snapshot is one object until it takes another.
  private Rules current() {
    Catalog snapshot = call.catalog();
    if (rules == null || snapshot != readAt) {
      close();
      long readable = call.rights().read();
      Reader reader =
          new Reader(
              snapshot,
              call.backend().catalogAt(call.scope().version(), snapshot, readable),
              readable,
              call.deadline(),
              call.queries().copy(),
              call.job(),
              memory);
      rules = call.backend().reasoner().rules(asked, reader);
      readAt = snapshot;
    }
    return rules;
  }

  Rewriting rewriting(ParsedQuery parsed, Dataset dataset) {
    long stores = call.readStores();
    return current().rewriting(parsed, dataset, call.readCatalog(), stores);
  }

  /** Gives the term that stands for one in the call's answer. */
  public UnaryOperator<Term> links() {
    return current()::least;
  }

  boolean allowCaching() {
    return current().allowCaching();
  }

  /** Tells the client if there are axioms that its answer does not follow. */
  public void label() {
    int unused = current().unusedAxioms();
    if (unused > 0) {
      call.exchange().response().header(UNUSED, unused);
    }
  }

  /** Adds to an explanation what the rules are, and what its plan's symbols stand for. */
  public void explain(
      QueryText text, ParsedQuery parsed, Dataset dataset, Map<String, Object> report) {
    Rewriting rewriting = rewriting(parsed, dataset);
    report.put("reasoning", current().report());
    report.put("names", call.parser().parse(text.text(), () -> asked.namesIn(text, rewriting)));
  }

  void close() {
    rules = null;
    memory.close();
  }
}
