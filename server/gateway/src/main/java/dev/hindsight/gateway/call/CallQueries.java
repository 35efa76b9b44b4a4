package dev.hindsight.gateway.call;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.query.PseudoGraphs;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.Transaction;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.reasoning.Entailment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes a call's queries, as its caller may run them, and takes them through admission. */
public final class CallQueries {
  private final Call call;
  private volatile String shape = "";
  private volatile @Nullable Catalog queried;

  private Entailment entailment = Entailment.NONE;
  private @Nullable CallRules rules;

  CallQueries(Call call) {
    this.call = call;
  }

  /** Runs a query that is one step of the call, as a heavy one if it belongs with those. */
  void run(Query query, ResultSink sink) {
    asStep(query, () -> call.backend().runner().run(query, sink));
  }

  /** Like {@link #run}, for other work that runs the query. */
  public void asStep(Query query, Runnable work) {
    boolean finished = false;
    try {
      call.job()
          .runs()
          .weigh(query.shape().id(), call.backend().predictedMicros().applyAsDouble(query));
      work.run();
      finished = true;
    } finally {
      call.job().runs().ran(finished);
    }
  }

  /**
   * A call's first query, once it may run. If it had to wait it takes a new snapshot, since
   * replicas keep old ones only for a while.
   */
  public Query admit(ParsedQuery parsed, Dataset dataset) {
    Query early = beforeSnapshot(parsed, dataset);
    Query weighed = early != null ? early : query(parsed, dataset, null);
    if (call.backend().admit(weighed, call.job())) {
      call.renewCatalog();
    } else if (early == null) {
      return weighed;
    }
    return query(parsed, dataset, null);
  }

  /** The query on the last known catalog, if {@link CallJob#hasSlowBacklog} asks for that. */
  private @Nullable Query beforeSnapshot(ParsedQuery parsed, Dataset dataset) {
    Catalog known = call.job().hasSlowBacklog() ? call.backend().ledger().latest() : null;
    if (known == null || !call.scope().equals(ReadScope.WHOLE) || rules != null) {
      return null;
    }
    name(parsed);
    return query(parsed, dataset, null, known, call.visibleStores());
  }

  /** Notes the shape of the call's first query, for which the call may be refused. */
  public void name(ParsedQuery parsed) {
    if (shape.isEmpty()) {
      shape = parsed.shape().id();
      call.job().foresee(shape);
    }
  }

  /** The query as this caller may run it, on this call's snapshot. */
  public Query query(ParsedQuery parsed, Dataset dataset, @Nullable Transaction transaction) {
    ParsedQuery entailed = entailed(parsed, dataset);
    name(entailed);
    long stores = call.readStores();
    Catalog read = call.readCatalog();
    queried = read;
    return query(entailed, dataset, transaction, read, stores);
  }

  /** Has all its queries read the triples that are entailed. */
  public void entail(Entailment asked) {
    close();
    entailment = asked;
    rules = asked.isNone() ? null : new CallRules(call, asked);
  }

  public Entailment entailment() {
    return entailment;
  }

  /** Null unless the call asks for reasoning or identity. */
  public @Nullable CallRules rules() {
    return rules;
  }

  /** The query that is run for one, at this call's snapshot. */
  public ParsedQuery entailed(ParsedQuery parsed, Dataset dataset) {
    if (rules == null) {
      return parsed;
    }
    ParsedQuery entailed = rules.rewriting(parsed, dataset).applyTo(parsed);
    if (shape.equals(parsed.shape().id())) {
      shape = entailed.shape().id();
    }
    return entailed;
  }

  void close() {
    if (rules != null) {
      rules.close();
    }
  }

  ServingCopy copy() {
    return call.parameters().chooses("copies", "on", "off")
        ? ServingCopy.NONE
        : call.backend().copy();
  }

  private Query query(
      ParsedQuery parsed,
      Dataset dataset,
      @Nullable Transaction transaction,
      Catalog read,
      long stores) {
    ServingCopy copy = copy();
    return new Query(
        parsed.shape(),
        parsed.parameters(),
        dataset,
        read,
        stores,
        call.deadline(),
        call.parameters().chooses("planner", "learned", "baseline"),
        !call.parameters().chooses("cache", "on", "off")
            && transaction == null
            && (rules == null || rules.allowCaching()),
        transaction,
        null,
        transaction != null ? ServingCopy.NONE : copy,
        call.job(),
        // A credential opens more than its store holds, so it takes the right to name its file.
        call.rights().admin() == Rights.ALL);
  }

  /** The snapshot of its latest query, if it has made one. Any thread may ask. */
  public @Nullable Catalog queried() {
    return queried;
  }

  /** The dataset that two parameters name, or null if neither is given. */
  public @Nullable Dataset dataset(String defaultParameter, String namedParameter) {
    List<Term> defaults = graphs(defaultParameter);
    List<Term> named = graphs(namedParameter);
    return defaults.isEmpty() && named.isEmpty() ? null : new Dataset(defaults, named);
  }

  private List<Term> graphs(String parameter) {
    List<String> values = call.parameters().all(parameter);
    // Forms send the field even when it was left blank, and rdflib when no graph was named.
    return values.isEmpty()
        ? List.of()
        : values.stream()
            .filter(iri -> !iri.isEmpty() && !iri.equals(PseudoGraphs.RDFLIB_DEFAULT))
            .distinct()
            .map(TermRules::iri)
            .toList();
  }

  public String shape() {
    return shape;
  }
}
