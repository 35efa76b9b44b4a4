package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.ReadScope;
import dev.hindsight.gateway.http.Conditions;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Parameters;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.gateway.results.Format;
import dev.hindsight.gateway.results.GraphAnswer;
import dev.hindsight.gateway.results.PatchAnswer;
import dev.hindsight.gateway.results.QuadAnswer;
import dev.hindsight.gateway.sources.AgeGate;
import dev.hindsight.gateway.waiting.WaitingReads;
import dev.hindsight.gateway.write.Commits;
import dev.hindsight.gateway.write.GraphClaim;
import dev.hindsight.gateway.write.IdempotencyKey;
import dev.hindsight.gateway.write.RestoredState;
import dev.hindsight.gateway.write.Rollback;
import dev.hindsight.gateway.write.UploadedFiles;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.rdf.Syntax;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.sparql.ParsedQuery;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The Graph Store Protocol, the export of every graph, and bulk loads. */
final class GraphRoutes {
  /** The queue of uploads whose own graphs decide where they go. */
  private static final int ANY_STORE = -1;

  /** Any label that a store may hold. No IRI begins so. */
  private static final Pattern BLANK = Pattern.compile("(?s)_:.+");

  private final String graphBase;
  private final Readiness readiness;
  private final WaitingReads waits;

  /** A graph that is named by a path has that path after {@code graphBase} as its IRI. */
  GraphRoutes(String graphBase, Readiness readiness, WaitingReads waits) {
    this.waits = waits;
    this.readiness = readiness;
    this.graphBase = graphBase;
  }

  void load(Call call) {
    Exchange exchange = call.exchange();

    boolean replacing = call.parameters().flag("replace");
    (replacing ? WriteKind.REPLACE_BY_FILES : WriteKind.LOAD_FILES).check(exchange);
    Commits commits = beginUpload(call);
    if (replacing && call.parameters().one("store") == null && graphOf(call) == null) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "name what is replaced, with store=NAME or graph=IRI");
    }
    String named = call.parameters().one("graph");
    Term graph =
        named != null && BLANK.matcher(named).matches() && UploadedFiles.keepsLabels(call)
            ? blank(named)
            : Objects.requireNonNullElse(graphOf(call), commits.store().graph());
    boolean oneGraph = named != null || call.parameters().one("default") != null;
    UploadedFiles.Mode mode =
        !replacing
            ? UploadedFiles.Mode.ADD
            : oneGraph ? UploadedFiles.Mode.REPLACE_GRAPH : UploadedFiles.Mode.REPLACE_STORE;
    exchange
        .response()
        .json(200, UploadedFiles.run(call, commits, graph, mode, null, List.of()).report());
  }

  private static Term blank(String written) {
    return Term.blank(written.substring("_:".length()));
  }

  void rollback(Call call) {
    Exchange exchange = call.exchange();

    String to = call.parameters().one("to");
    if (call.parameters().one("store") == null || to == null || !to.matches("\\d{1,18}")) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "a rollback takes store=NAME and to=VERSION");
    }
    Commits commits = beginUpload(call);
    long version = Rollback.run(call, commits, Long.parseLong(to));
    exchange.response().json(200, Map.of("version", version));
  }

  void claim(Call call) {
    Exchange exchange = call.exchange();
    String prefix = call.parameters().one("prefix");
    if (call.parameters().flag("take")) {
      take(call);
      return;
    }
    // A label may be too long for an address.
    String label = prefix == null ? new String(exchange.bytes(), UTF_8) : "";
    if (call.parameters().one("store") == null
        || (prefix == null
            ? !BLANK.matcher(label).matches()
            : prefix.getBytes(UTF_8).length > GraphPrefix.MAX_BYTES + 1)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "a claim takes store=NAME, and prefix=TEXT of at most %d bytes or a body of _:LABEL"
              .formatted(GraphPrefix.MAX_BYTES));
    }
    Commits commits = beginUpload(call);
    LegacyStrayGraphs.requireNone(
        call.catalog(), LegacyStrayGraphs.putOff(call.catalog()), call.rights().read());
    long version =
        prefix == null
            ? GraphClaim.run(call, commits, blank(label))
            : commits.claim(GraphPrefix.parse(prefix));
    exchange.response().json(200, Map.of("version", version));
  }

  private void take(Call call) {
    List<Term> graphs =
        new String(call.exchange().bytes(), UTF_8)
            .lines()
            .map(name -> BLANK.matcher(name).matches() ? blank(name) : TermRules.iri(name))
            .toList();
    if (graphs.isEmpty()
        || call.parameters().one("store") == null
        || call.parameters().one("prefix") != null) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "take=true needs store=NAME, no prefix, and a graph's name on each line of the body");
    }
    long version = GraphClaim.take(call, beginUpload(call), graphs);
    call.exchange().response().json(200, Map.of("version", version));
  }

  /**
   * Whether a request to {@code /sparql} is of this protocol, from a client that knows one address.
   */
  static boolean claims(Exchange exchange) {
    Parameters given = exchange.parameters();
    String type = exchange.mediaType();
    if (type.equals(Exchange.FORM) || type.startsWith("application/sparql-")) {
      return false;
    }
    Syntax syntax = exchange.method().equals("POST") ? Syntax.named(type) : null;
    boolean isDataset = syntax != null && syntax.namesGraphs();
    return (isDataset || given.one("graph") != null || given.one("default") != null)
        && given.one("query") == null
        && given.one("update") == null;
  }

  void read(Call call) {
    waits.serve(call, Entry.description(call), this::run);
  }

  /** The graph that the request's path or parameters name, if any. */
  private @Nullable Term graphOf(Call call) {
    Exchange exchange = call.exchange();
    String named = call.parameters().one("graph");
    boolean direct = isDirect(exchange);
    String usualValue = call.parameters().one("default");
    boolean usual = usualValue != null;
    if (usualValue != null && !usualValue.isEmpty() && !usualValue.equalsIgnoreCase("true")) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "'default' takes no value");
    }
    if ((named != null ? 1 : 0) + (direct ? 1 : 0) + (usual ? 1 : 0) > 1) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, "the request names two graphs");
    }
    if (direct || named != null) {
      return named != null ? TermRules.iri(named) : graphAtPath(call);
    }
    String store = call.parameters().one("store");
    if (store != null) {
      return TermRules.iri(Store.GRAPH_PREFIX + store);
    }
    return usual ? call.catalog().layout().store(0).graph() : null;
  }

  private static boolean isDirect(Exchange exchange) {
    return !Route.segments(exchange.path()).isEmpty();
  }

  /** This cluster's own, and then those of the clusters whose data it has been given. */
  List<String> bases(Call call) {
    return Stream.concat(Stream.of(graphBase), RestoredState.graphBases(call.catalog()).stream())
        .distinct()
        .toList();
  }

  private Term graphAtPath(Call call) {
    Exchange exchange = call.exchange();
    return GraphPaths.graph(
        bases(call),
        exchange.origin(),
        exchange.path(),
        graph -> exists(call, graph),
        graph -> call.catalog().home(graph) >= 0);
  }

  private Term requiredGraph(Call call) {
    Term graph = graphOf(call);
    if (graph == null) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "name a graph, with ?graph=IRI, ?store=NAME or ?default");
    }
    return graph;
  }

  /** A store's own graph always exists, and any other while it holds a triple. */
  private static boolean exists(Call call, Term graph) {
    Catalog catalog = call.readCatalog();
    int home = catalog.home(graph);
    return (catalog.holders(graph) & call.readStores()) != 0
        && ((home >= 0 && graph.equals(call.catalog().layout().store(home).graph()))
            || new Lookups(call, null).hasTriples(graph));
  }

  private static void requireExisting(Call call, Term graph) {
    // A store that was waived, or awaits its repair, may hold a graph that seems to have no home.
    boolean homeless = call.readCatalog().home(graph) < 0;
    if (!(homeless ? new Lookups(call, null).hasTriples(graph) : exists(call, graph))) {
      throw call.rights().noGraph(call.catalog(), graph);
    }
  }

  private Answer run(Call call, @Nullable Conditions conditions) {
    Parameters given = call.parameters();

    // With no other name for a graph, a store's name is that of its own.
    boolean named = given.one("graph") != null || isDirect(call.exchange());
    String only = given.one("only-store");
    call.readWithin(ReadScope.of(given, only == null && named ? given.one("store") : only));
    call.enter(Admission.Kind.LIGHT, Entry.description(call), UploadedFiles.USUAL_TIMEOUT_MILLIS);
    return call.carryThrough(() -> answer(call, conditions));
  }

  private Answer answer(Call call, @Nullable Conditions conditions) {
    Exchange exchange = call.exchange();
    Term graph = graphOf(call);
    boolean runs = exchange.method().equals("GET") || conditions != null;
    ParsedQuery all = graph == null ? Lookups.allQuads() : Lookups.allTriples();
    Dataset dataset = graph == null ? Dataset.EVERYTHING : Lookups.only(graph);
    Query query =
        runs ? call.queries().admit(all, dataset) : call.queries().query(all, dataset, null);
    exchange
        .response()
        .header(Call.VERSION, query.catalog().version())
        .header(PatchAnswer.ERA, call.catalog().timeline().era());
    if (graph != null) {
      requireExisting(call, graph);
    }
    QueryRunner runner =
        graph == null && exchange.header(AgeGate.ANY_AGE) != null
            ? AgeGate.behind(call.backend().runner())
            : call.backend().runner();
    UnaryOperator<Answer> filled =
        answer -> {
          if (runs) {
            answer.tagAs(all, conditions);
            runner.run(query, answer);
          }
          return answer;
        };
    return graph == null
        ? filled.apply(new QuadAnswer(exchange))
        : Format.answer(
            exchange,
            true,
            format -> filled.apply(new GraphAnswer(exchange, format, GraphAnswer.AS_SELECTED)));
  }

  void delete(Call call) {
    Exchange exchange = call.exchange();

    if (exchange.bytes().length > 0) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "DELETE drops a whole graph, and takes no body; to remove a file's triples, POST it with"
              + " delete=true");
    }
    call.enter(Admission.Kind.WRITE, Entry.description(call), Call.USUAL_TIMEOUT_MILLIS);
    Commits commits = new Commits(call, () -> IdempotencyKey.outlineOf(exchange));
    Term graph = requiredGraph(call);
    long version = call.carryThrough(() -> commits.drop(graph));
    exchange.response().json(200, Map.of("version", version));
  }

  void upload(Call call) {
    Exchange exchange = call.exchange();
    boolean replacing = exchange.method().equals("PUT");
    Commits commits = beginUpload(call);
    Term graph = replacing ? requiredGraph(call) : graphOf(call);
    boolean deleting = call.parameters().flag("delete");
    UploadedFiles.Mode mode = replacing ? UploadedFiles.Mode.PUT : UploadedFiles.Mode.ADD;
    if (graph == null && UploadedFiles.statesQuads(call)) {
      graph = commits.store().graph();
    } else if (graph == null && deleting) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "delete=true needs a graph; name one with ?graph=IRI, ?store=NAME or ?default");
    } else if (graph == null) {
      graph = commits.key().newGraph(bases(call).stream().map(base -> base + "/data/").toList());
      if (UploadedFiles.isForm(call)) {
        mode = UploadedFiles.Mode.ADD_FORM;
      } else {
        exchange.response().header(HttpHeaderNames.LOCATION, graph.text());
      }
    }
    String base = graph.text().startsWith("http") ? graph.text() : null;
    List<Term> names =
        isDirect(exchange) ? GraphPaths.newNames(graphBase, exchange.path()) : List.of(graph);
    UploadedFiles.Result result =
        UploadedFiles.run(call, commits, graph, mode, base, deleting ? List.of() : names);
    if (mode == UploadedFiles.Mode.ADD_FORM && result.meantForGraph()) {
      exchange.response().header(HttpHeaderNames.LOCATION, graph.text());
    }
    exchange.response().json(result.created() ? 201 : 200, result.report());
  }

  private Commits beginUpload(Call call) {
    Commits commits = new Commits(call, () -> IdempotencyKey.outlineOf(call.exchange()));
    call.enterLoad(
        likelyStore(call, commits),
        Entry.description(call),
        UploadedFiles.USUAL_TIMEOUT_MILLIS,
        readiness::unwritable);
    call.renewCatalog();
    return commits;
  }

  /** Where an upload goes, as far as can be told before it is read. */
  private static int likelyStore(Call call, Commits commits) {
    String graph = call.parameters().one("graph");
    if (graph == null
        && call.parameters().one("store") == null
        && !UploadedFiles.statesTriples(call)) {
      return ANY_STORE;
    }
    Catalog known = call.backend().ledger().latest();
    int home = graph == null || known == null ? -1 : known.home(Term.iri(graph));
    return home >= 0 ? home : commits.store().id();
  }
}
