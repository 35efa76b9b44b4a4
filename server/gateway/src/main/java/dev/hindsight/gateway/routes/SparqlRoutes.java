package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.CallRules;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.ReadScope;
import dev.hindsight.gateway.forward.Forwarder;
import dev.hindsight.gateway.history.QueryHistory;
import dev.hindsight.gateway.http.Conditions;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Parameters;
import dev.hindsight.gateway.named.Definitions;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.gateway.results.Format;
import dev.hindsight.gateway.results.GraphAnswer;
import dev.hindsight.gateway.results.SolutionAnswer;
import dev.hindsight.gateway.waiting.WaitingReads;
import dev.hindsight.gateway.warmup.QuerySampler;
import dev.hindsight.gateway.write.FormerWriters;
import dev.hindsight.gateway.write.Updates;
import dev.hindsight.learning.Learner;
import dev.hindsight.query.PseudoGraphs;
import dev.hindsight.query.Query;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.sparql.QueryText;
import dev.hindsight.sparql.reasoning.Entailment;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The SPARQL 1.1 Protocol, and {@code /explain}, which takes its texts in the same ways. */
record SparqlRoutes(
    Learner learner,
    Forwarder forwarder,
    CopyRoutes copies,
    WaitingReads waits,
    QueryHistory history,
    QuerySampler sampler) {
  static final String QUERY_TYPE = "application/sparql-query";
  static final String UPDATE_TYPE = "application/sparql-update";
  private static final byte[] QUERY_FIELD = "query=".getBytes(UTF_8);
  private static final AsciiString SHAPE = AsciiString.cached("Hindsight-Shape");

  void handle(Route route, Call call) {
    Exchange exchange = call.exchange();

    boolean posted = exchange.method().equals("POST");
    String type = posted ? exchange.mediaType() : "";
    if (posted
        && !type.equals(QUERY_TYPE)
        && !type.equals(UPDATE_TYPE)
        && !type.equals(Exchange.FORM)) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE,
          "the Content-Type must be %s, %s or %s"
              .formatted(QUERY_TYPE, UPDATE_TYPE, Exchange.FORM));
    }
    if (!exchange.hasArrived()) {
      // A form may hold either, and is screened once it has been read.
      if (route == Route.UPDATE || type.equals(UPDATE_TYPE)) {
        call.screen(Admission.Kind.WRITE);
      } else if (!type.equals(Exchange.FORM)) {
        call.screen(Admission.Kind.LIGHT);
      }
    }
    byte[] body = exchange.bytes();
    if (!posted && body.length > 0) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "the body of a GET is not read; use POST");
    }
    if (type.equals(Exchange.FORM)) {
      if (Arrays.mismatch(body, QUERY_FIELD) == QUERY_FIELD.length) {
        call.screen(Admission.Kind.LIGHT);
      }
      exchange.addForm(body);
    }
    String query = text(exchange, "query", type.equals(QUERY_TYPE) ? body : null);
    String update = text(exchange, "update", type.equals(UPDATE_TYPE) ? body : null);
    if (query != null && update == null && route == Route.EXPLAIN && Explanations.isUpdate(query)) {
      explainUpdate(call, query);
    } else if (query != null && update == null && route != Route.UPDATE) {
      query(call, query, route == Route.EXPLAIN);
    } else if (update != null && query == null && route != Route.EXPLAIN) {
      update(call, update);
    } else if (update != null && query == null) {
      explainUpdate(call, update);
    } else if (query == null && update == null && route == Route.SPARQL && !posted) {
      Entry.AS_QUERY.enter(call, Endpoint.SPARQL);
      ServiceDescription.serve(call);
    } else {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "the request must hold one " + (route == Route.UPDATE ? "update" : "query"));
    }
  }

  private static @Nullable String text(Exchange exchange, String name, byte @Nullable [] body) {
    String parameter = exchange.parameters().one(name);
    if (body != null && parameter != null) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "the " + name + " is given twice");
    }
    String text = body != null ? exchange.text(body) : parameter;
    return text != null && text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  private static void update(Call call, String text) {
    Exchange exchange = call.exchange();
    exchange.allow("POST");
    exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
    FormerWriters.require(call, Endpoint.UPDATE.right());
    WriteKind.UPDATE.check(exchange);
    if (call.queries().dataset("default-graph-uri", "named-graph-uri") != null) {
      // Ignoring them would let a write that was meant for one graph go to others.
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "an update cannot have default-graph-uri or named-graph-uri; name its graph with GRAPH"
              + " or WITH, and its dataset with using-graph-uri and using-named-graph-uri");
    }
    Map<String, Object> answer = Updates.run(call, text);
    exchange.response().json(200, answer);
  }

  private void explainUpdate(Call call, String text) {
    ReadKind.PLAN_OF_UPDATE.check(call.exchange());
    call.enter(Admission.Kind.LIGHT, text, Call.USUAL_TIMEOUT_MILLIS);
    Object report = call.carryThrough(() -> Explanations.ofUpdate(call, learner, copies, text));
    call.exchange().response().json(200, report);
  }

  /** Heeds the parameters that bear on a query's answer. */
  static QueryText withOptions(Call call, String text) {
    Parameters given = call.parameters();
    call.readWithin(ReadScope.of(given, given.one("store")));
    call.queries().entail(entailmentOf(given));
    Map<String, Term> bindings = new HashMap<>();
    given.forEach(
        (name, value) -> {
          if (name.startsWith("$")) {
            Term term = TermRules.term(name, value);
            if (!term.equals(bindings.computeIfAbsent(name.substring(1), _ -> term))) {
              throw new HindsightException(
                  ErrorCode.BAD_REQUEST, "'%.100s' is given more than once".formatted(name));
            }
            SizeLimit.VARIABLES.check(bindings.size());
          }
        });
    String base = given.one(given.one("base") == null ? "baseURI" : "base");
    return new QueryText(
        text,
        base == null || base.isEmpty() ? Queries.DEFAULT_BASE : TermRules.iri(base).text(),
        bindings);
  }

  private static Entailment entailmentOf(Parameters given) {
    String reasoning = given.one("reasoning");
    List<String> graphs = given.all("sameAs");
    if (reasoning == null && graphs.isEmpty()) {
      return Entailment.NONE;
    }
    return new Entailment(
        reasoning != null && ReadKind.isOn(reasoning) && given.flag("reasoning"),
        graphs.stream().map(TermRules::iri).distinct().sorted().toList());
  }

  private void query(Call call, String query, boolean explaining) {
    if (explaining) {
      QueryText text = enter(call, query);
      call.exchange().response().json(200, call.carryThrough(() -> explain(call, text)));
    } else {
      waits.serve(call, query, (own, conditions) -> run(own, enter(own, query), conditions));
    }
  }

  private static QueryText enter(Call call, String query) {
    ReadKind.QUERY.check(call.exchange());
    QueryText text = withOptions(call, query);
    call.enter(Admission.Kind.LIGHT, text.text(), Call.USUAL_TIMEOUT_MILLIS);
    return text;
  }

  /** With {@code name=}, the run joins that name's history. Other values of it are ignored. */
  private Answer run(Call call, QueryText text, @Nullable Conditions conditions) {
    List<String> names = call.parameters().all("name");
    String name =
        !names.isEmpty() && Definitions.isName(names.getFirst()) ? names.getFirst() : null;
    try {
      Answer answer = call.carryThrough(() -> answer(call, text, conditions, _ -> {}));
      call.backend().served().add(answer.served());
      if (name != null) {
        history.answered(name, "", call, answer);
      }
      return answer;
    } catch (HindsightException failure) {
      if (name != null) {
        history.failed(name, call, failure);
      }
      throw failure;
    }
  }

  private static ParsedQuery parse(Call call, QueryText text) {
    return call.parser().parse(text.text(), () -> call.queries().entailment().parse(text));
  }

  private static Dataset datasetOf(Call call, ParsedQuery parsed) {
    Dataset given = call.queries().dataset("default-graph-uri", "named-graph-uri");
    Dataset dataset = given != null ? given : parsed.dataset();
    call.queries().name(parsed);
    PseudoGraphs pseudo = new PseudoGraphs(new Lookups(call, null)::hasTriples);
    pseudo.check(parsed.shape(), parsed.parameters(), dataset);
    for (Term links : call.queries().entailment().sameAs()) {
      pseudo.check(links);
    }
    return dataset;
  }

  /** A forwarded query's plan is its holder's. */
  Map<String, Object> explain(Call call, QueryText text) {
    ParsedQuery parsed = parse(call, text);
    Dataset dataset = datasetOf(call, parsed);
    boolean runs = call.parameters().flag("analyze");
    Forwarder.Reply forwarded =
        parsed.form() == ParsedQuery.Form.DESCRIBE
            ? null
            : forwarder.explain(call, text, parsed, dataset, runs);
    Query query =
        runs && forwarded == null
            ? call.queries().admit(parsed, dataset)
            : call.queries().query(parsed, dataset, null);
    label(call, forwarded == null ? query.catalog().version() : forwarded.version());
    Map<String, Object> report =
        forwarded == null
            ? Explanations.of(call, learner, parsed, query, runs)
            : forwarded.explanation();
    CallRules rules = call.queries().rules();
    if (rules == null) {
      report.put("names", call.parser().parse(text.text(), () -> Queries.namesIn(text)));
    } else {
      rules.explain(text, parsed, dataset, report);
    }
    report.put(
        "served",
        forwarded == null
            ? copies.explain(query)
            : copies.explain(query, forwarded.holder(), requireNonNull(report.get("served"))));
    return report;
  }

  private static void label(Call call, long version) {
    // Another gateway may have taken the snapshot, and does not know when the token expires.
    call.term().requireUnexpired();
    call.exchange().response().header(Call.VERSION, version).header(SHAPE, call.queries().shape());
    CallRules rules = call.queries().rules();
    if (rules != null) {
      rules.label();
    }
  }

  /**
   * Runs a query.
   *
   * @param confirm is given a catalog with the settings of the query's snapshot, before any row
   */
  Answer answer(
      Call call, QueryText text, @Nullable Conditions conditions, Consumer<Catalog> confirm) {
    Answer answer = parseAndRun(call, text, conditions, confirm);
    sampler.answered(call, text, answer.served());
    return answer;
  }

  private Answer parseAndRun(
      Call call, QueryText text, @Nullable Conditions conditions, Consumer<Catalog> confirm) {
    ParsedQuery parsed = parse(call, text);
    Dataset dataset = datasetOf(call, parsed);
    Exchange exchange = call.exchange();
    if (parsed.form() == ParsedQuery.Form.DESCRIBE) {
      Query query = call.queries().admit(parsed, dataset);
      confirm.accept(call.catalog());
      label(call, query.catalog().version());
      return Descriptions.answer(call, parsed, query, conditions);
    }
    boolean graph = parsed.form() == ParsedQuery.Form.CONSTRUCT;
    return Format.answer(
        exchange,
        graph,
        format -> answer(call, text, parsed, dataset, format, conditions, confirm));
  }

  private Answer answer(
      Call call,
      QueryText text,
      ParsedQuery parsed,
      Dataset dataset,
      Format format,
      @Nullable Conditions conditions,
      Consumer<Catalog> confirm) {
    Exchange exchange = call.exchange();
    Answer answer =
        parsed.form() == ParsedQuery.Form.CONSTRUCT
            ? new GraphAnswer(exchange, format, parsed.template(), call.backend().scratch())
            : new SolutionAnswer(
                exchange,
                format,
                parsed.form() == ParsedQuery.Form.ASK ? null : parsed.variables());
    answer.tagAs(parsed, conditions);
    Forwarder.Reply forwarded = forwarder.run(call, text, parsed, dataset);
    if (forwarded != null) {
      // A holder answers only if its snapshot has the settings that this gateway had last heard of.
      confirm.accept(requireNonNull(call.backend().ledger().latest()));
      label(call, forwarded.version());
      forwarded.passRows(answer, exchange.memory());
    } else {
      Query query = call.queries().admit(parsed, dataset);
      confirm.accept(call.catalog());
      label(call, query.catalog().version());
      call.backend().runner().run(query, answer);
    }
    return answer;
  }
}
