package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.access.Renewal;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.admission.Clients;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.RunningCalls;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.views.Views;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists, cancels and renews the requests that are running, on this gateway and on the others, and
 * gathers their other lists.
 */
public final class RunningRoutes {

  /** Of all gateways' requests, so many of the oldest are listed. */
  private static final int MAX_LISTED = 200;

  /**
   * What one gateway asks of another.
   *
   * @param owner the identity whose requests are meant, or null for everyone's
   * @param cancel the id of the request to cancel, or null to list them
   */
  record Question(
      Topic topic,
      @Nullable String owner,
      @Nullable String cancel,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Renewal renewal) {
    Question(Topic topic, @Nullable String owner, @Nullable String cancel) {
      this(topic, owner, cancel, null);
    }
  }

  enum Topic {
    RUNNING,
    SLOW,
    CLIENTS,
    VIEWS,
    /** From level 3. */
    RENEWAL
  }

  record Found(List<Map<String, Object>> queries, int total, List<Clients.Use> clients) {}

  private final Network network;
  private final Supplier<List<String>> gateways;
  private final RunningCalls running;
  private final Clients clients;
  private final Views views;

  /** Begins to answer the other gateways. */
  public RunningRoutes(
      Network network,
      Supplier<List<String>> gateways,
      RunningCalls running,
      Clients clients,
      Views views) {
    this.views = views;
    this.clients = clients;
    this.network = network;
    this.gateways = gateways;
    this.running = running;
    network.serve(
        Service.RUNNING,
        request ->
            CompletableFuture.completedFuture(Json.write(answer(read(request, Question.class)))));
  }

  /** Whose requests a caller may see, or null for everyone's. */
  private static @Nullable String ownerFor(Call call) {
    return call.rights().admin() == Rights.ALL ? null : call.caller().identity();
  }

  /** Admission bounds the requests that work, but there may be many thousands that only watch. */
  Map<String, Object> listOwn(Call call) {
    Collection<Call> all = running.of(ownerFor(call)).values();
    long most = MAX_LISTED + all.stream().filter(each -> !each.isWatching()).count();
    return Map.of("queries", all.stream().limit(most).map(this::describe).toList());
  }

  Map<String, Object> cancel(Call call, String id) {
    Map<String, Object> victim =
        cancel(new Question(Topic.RUNNING, ownerFor(call), id))
            .orElseThrow(() -> Route.notFound(call.exchange()));
    call.exchange().notes().put("cancelled", requireNonNull(victim.get("caller")));
    return Map.of("cancelled", id);
  }

  Map<String, Object> listViews() {
    Map<String, Found> answers = askAll(new Question(Topic.VIEWS, null, null));
    List<?> all =
        answers.values().stream()
            .flatMap(found -> found.queries().stream())
            .sorted(Views.MOST_SAVED_FIRST)
            .toList();
    return Json.object("views", all, "silent", silent(answers));
  }

  Map<String, Object> listAll(Call call) {
    Map<String, Found> answers = askAll(new Question(Topic.RUNNING, ownerFor(call), null));
    List<?> oldest =
        answers.values().stream()
            .flatMap(found -> found.queries().stream())
            .sorted(
                Comparator.comparing(
                        (Map<String, Object> each) -> Call.WATCHING.equals(each.get("state")))
                    .thenComparingDouble(each -> -(Double) requireNonNull(each.get("seconds"))))
            .limit(MAX_LISTED)
            .toList();
    return Json.object(
        "queries",
        oldest,
        "unlisted",
        answers.values().stream().mapToInt(Found::total).sum() - oldest.size(),
        "silent",
        silent(answers));
  }

  private List<String> silent(Map<String, Found> answers) {
    return gateways.get().stream().filter(name -> !answers.containsKey(name)).toList();
  }

  Map<String, Object> listSlow(Call call) {
    Map<String, Found> answers = askAll(new Question(Topic.SLOW, ownerFor(call), null));
    List<?> newest =
        answers.values().stream()
            .flatMap(found -> found.queries().stream())
            .sorted(
                Comparator.comparing(
                    each -> Instant.parse(String.valueOf(each.get("ended"))),
                    Comparator.reverseOrder()))
            .limit(MAX_LISTED)
            .toList();
    return Json.object("queries", newest, "silent", silent(answers));
  }

  Map<String, Object> listClients() {
    Map<String, Found> answers = askAll(new Question(Topic.CLIENTS, null, null));
    List<Clients.Use> all =
        answers.values().stream().flatMap(found -> found.clients().stream()).toList();
    return Json.object("clients", Clients.busiest(all), "silent", silent(answers));
  }

  /** Behind a balancer, a client cannot tell which gateway has its request. */
  Map<String, Object> renewAll(Call call) {
    Renewal renewal = Renewal.by(call.caller(), call.exchange().header(Renewal.KEY));
    Question order = new Question(Topic.RENEWAL, null, null, renewal);
    Map<String, Found> answers =
        network.level() >= Release.THIRD_LEVEL
            ? askAll(order)
            : Map.of(network.self(), answer(order));
    int renewed = answers.values().stream().mapToInt(Found::total).sum();
    return Json.object("renewed", renewed, "silent", silent(answers));
  }

  private Found renew(Renewal renewal) {
    int renewed = 0;
    for (Call call : running.of(renewal.identity()).values()) {
      renewed += call.term().extend(renewal) ? 1 : 0;
    }
    return new Found(List.of(), renewed, List.of());
  }

  private Optional<Map<String, Object>> cancel(Question order) {
    return answer(order).queries().stream()
        .findAny()
        .or(
            () ->
                askAll(order).values().stream()
                    .flatMap(found -> found.queries().stream())
                    .findAny());
  }

  /** By name, the answers of the gateways that give one. */
  private Map<String, Found> askAll(Question question) {
    Map<String, Found> answers = new LinkedHashMap<>(Map.of(network.self(), answer(question)));
    new OtherGateways(network, gateways)
        .ask(Service.RUNNING, Json.write(question))
        .forEach(
            (name, reply) -> {
              answers.put(name, read(reply, Found.class));
              Fiber.maybeYield();
            });
    return answers;
  }

  private Found answer(Question question) {
    return switch (question.topic()) {
      case RUNNING -> answerOfRunning(question);
      case SLOW -> fromHere(running.slow().of(question.owner()));
      case VIEWS -> fromHere(views.describe().stream().limit(MAX_LISTED).toList());
      case RENEWAL -> renew(requireNonNull(question.renewal()));
      case CLIENTS -> new Found(List.of(), 0, ownClients());
    };
  }

  private List<Clients.Use> ownClients() {
    return clients.busiest().stream().map(use -> use.atLevel(network.level())).toList();
  }

  private Found fromHere(List<Map<String, Object>> entries) {
    entries.forEach(entry -> entry.put("gateway", network.self()));
    return new Found(entries, entries.size(), List.of());
  }

  private Found answerOfRunning(Question question) {
    Map<String, Call> visible = running.of(question.owner());
    Collection<Call> meant = visible.values();
    if (question.cancel() != null) {
      Call victim = visible.get(question.cancel());
      meant = victim == null ? List.of() : List.of(victim);
      meant.forEach(Call::cancel);
    }
    return new Found(
        meant.stream().limit(MAX_LISTED).map(this::describe).toList(), meant.size(), List.of());
  }

  private Map<String, Object> describe(Call call) {
    Map<String, Object> entry = call.describe();
    entry.put("gateway", network.self());
    return entry;
  }

  private static <T> T read(byte[] message, Class<T> type) {
    return Json.readStored(new String(message, UTF_8), type);
  }
}
