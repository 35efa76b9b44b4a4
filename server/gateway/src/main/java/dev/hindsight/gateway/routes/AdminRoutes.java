package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.AccessChangeFeed;
import dev.hindsight.gateway.access.Callers;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.access.TokenOrder;
import dev.hindsight.gateway.access.Tokens;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.routes.ClusterShapes.Action;
import dev.hindsight.gateway.routes.ClusterShapes.Order;
import dev.hindsight.gateway.write.IdempotencyKey;
import dev.hindsight.learning.Learner;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Shapes and their plans, predicates and tokens.
 *
 * @param news tells the other gateways of a revocation
 */
record AdminRoutes(
    Learner learner, ClusterShapes anywhere, AccessChangeFeed news, ConcealedNames predicateNames) {
  private static final long USUAL_SEARCH_MILLIS = 30_000;
  private static final int MAX_PREDICATES = 1000;

  Object searchForRegret(Call call) {
    long millis = call.parameters().millis("seconds", USUAL_SEARCH_MILLIS);
    return learner.regret((int) Math.ceilDiv(millis, 1000), call.parameters().one("shape"));
  }

  Object shape(String shape) {
    return anywhere.run(new Order(Action.SHOW, shape));
  }

  Object pin(Call call, String shape) {
    String plan = call.parameters().required("plan");
    return steer(
        call, "pin", shape, new Order(Action.PIN, shape, plan, call.parameters().one("class")));
  }

  Object unpin(Call call, String shape) {
    return steer(
        call, "unpin", shape, new Order(Action.UNPIN, shape, null, call.parameters().one("class")));
  }

  Object forget(Call call, String shape) {
    return steer(call, "forget", shape, new Order(Action.FORGET, shape));
  }

  private Object steer(Call call, String order, String shape, Order change) {
    String only = call.parameters().one("class");
    List<Object> answers = new ArrayList<>();
    IdempotencyKey.ofAdministration(
            call,
            () ->
                order
                    + " "
                    + shape
                    + " "
                    + call.parameters().all("plan")
                    + Objects.toString(only, ""))
        .once(() -> answers.add(anywhere.run(change)));
    return answers.isEmpty() ? Map.of("id", shape) : answers.getFirst();
  }

  /** The busiest predicates of each store that the caller may read, with the catalog's counts. */
  void predicates(Call call) {

    Rights rights = call.rights();
    Catalog catalog = call.catalog();
    Map<String, Object> byStore = new LinkedHashMap<>();
    for (Store store : catalog.layout().liveStores()) {
      if (rights.canRead(store.id())) {
        Set<Term> all = catalog.summary().predicates();
        List<Term> own =
            Fiber.offload(
                all.size(),
                () ->
                    all.stream()
                        .filter(each -> catalog.summary().lists(store.id(), each))
                        .toList());
        Map<Term, Term> names = predicateNames.find(own, store, call);
        byStore.put(
            store.name(), Fiber.offload(own.size(), () -> busiest(own, names, store, catalog)));
      }
    }
    call.exchange().response().json(200, Map.of("stores", byStore));
  }

  private record Tally(String predicate, long triples) {}

  private static List<Tally> busiest(
      List<Term> predicates, Map<Term, Term> names, Store store, Catalog catalog) {
    return predicates.stream()
        .map(each -> names.getOrDefault(each, each))
        .filter(each -> !Digests.isDigest(each))
        .distinct()
        .map(each -> new Tally(each.text(), catalog.counts(store.id(), each).triples()))
        .filter(tally -> tally.triples() > 0)
        .sorted(Comparator.comparingLong(Tally::triples).reversed())
        .limit(MAX_PREDICATES)
        .toList();
  }

  Object revoke(Call call, String name) {
    Rights rights = call.rights();
    Tokens tokens = call.backend().callers().tokens();
    Catalog catalog = call.catalog();
    call.backend().callers().salts().noteEarlierTokens(catalog);
    boolean keepMade = call.parameters().flag("keep-made");
    IdempotencyKey key =
        IdempotencyKey.ofAdministration(call, () -> "revoke " + keepMade + " " + name);
    String target = tokens.targetOf(name, keepMade, rights, catalog);
    Supplier<List<Change.Setting>> ending =
        () -> tokens.revoking(call.caller(), rights, catalog, name, keepMade);
    List<Change.Setting> pending = List.of();
    try {
      key.endOnce(target, () -> tokens.setAll(ending.get()));
    } catch (HindsightException failure) {
      if (failure.code().httpStatus() != 503
          || catalog.level() < Release.SECOND_LEVEL
          || key.mayBeForAnother(target)) {
        throw failure;
      }
      pending = ending.get();
      call.exchange().outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
      throw new HindsightException(
          ErrorCode.WRITE_OUTCOME_UNKNOWN,
          "the gateways that answer now refuse the token, but the ledger could not record that, as while over half of the stores are down; they keep trying",
          failure);
    } finally {
      // It may be in force even if it is not acknowledged.
      news.announce(pending);
    }
    return Map.of("revoked", name);
  }

  static Object listTokens(Call call) {
    return Map.of("tokens", call.backend().callers().tokens().list(call.rights(), call.catalog()));
  }

  static void createToken(Call call) {
    Exchange exchange = call.exchange();
    TokenOrder order = TokenOrder.read(exchange.bytes());
    Catalog catalog = call.renewCatalog();
    Callers callers = call.backend().callers();
    Tokens.Made made =
        callers
            .tokens()
            .create(
                call.caller(),
                call.rights(),
                catalog,
                order,
                callers.defaultLimits(),
                callers.grounds(call.caller(), catalog));
    exchange.notes().put("made", made.description());
    Map<String, Object> answer = new LinkedHashMap<>(made.description());
    answer.put("token", made.secret());
    exchange.response().json(201, answer);
  }
}
