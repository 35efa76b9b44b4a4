package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.copy.CopySettings;
import dev.hindsight.copy.ServingCopies;
import dev.hindsight.copy.placement.CopyReport;
import dev.hindsight.copy.placement.Demands;
import dev.hindsight.copy.placement.Group;
import dev.hindsight.copy.placement.Groups;
import dev.hindsight.copy.placement.Membership;
import dev.hindsight.copy.placement.Reporter;
import dev.hindsight.copy.placement.ShapeDemand;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.query.Query;
import dev.hindsight.query.Served;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Sources;
import dev.hindsight.query.plan.TextSearches;
import dev.hindsight.views.Views;
import dev.hindsight.wire.Network;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What users are told of serving copies: {@code /copies}, and a part of {@code /explain}. */
public record CopyRoutes(
    Network network,
    Supplier<List<String>> gateways,
    CopySettings settings,
    ServingCopies copies,
    Membership membership,
    Demands demands,
    Views views) {

  Map<String, Object> list(Call call) {
    return overview(
        call.catalog(), groupsAt(call.catalog()), Reporter.survey(network, gateways.get()));
  }

  private Groups groupsAt(Catalog catalog) {
    // A gateway that has had no query has not looked yet at whether everything fits.
    membership.assign(catalog, copies.sizes());
    return membership.groups(catalog);
  }

  Object show(Call call, String group) {
    Groups groups = groupsAt(call.catalog());
    int number =
        IntStream.rangeClosed(1, groups.all().size())
            .filter(each -> group.equals(Integer.toString(each)))
            .findAny()
            .orElseThrow(() -> Route.notFound(call.exchange()));
    return content(call.catalog(), groups.all().get(number - 1));
  }

  Confinement confinement() {
    return settings.confinement();
  }

  private Map<String, Object> overview(
      Catalog catalog, Groups groups, Map<String, CopyReport> reports) {
    Map<String, Object> answers = new LinkedHashMap<>();
    for (Served by : Served.values()) {
      answers.put(by.label(), answers(reports.values(), by));
    }
    return Json.object(
        "why",
        groups.all().isEmpty() ? whyNoGroups() : groups.reason(),
        "neverCopied",
        new TreeSet<>(confinement().asOf(catalog).stores()),
        "answers",
        answers,
        "percentWithNoStore",
        percentWithNoStore(reports.values()),
        "groups",
        IntStream.range(0, groups.all().size())
            .mapToObj(at -> group(catalog, at + 1, groups.all().get(at), reports.keySet()))
            .toList(),
        "gateways",
        gateways.get().stream().map(name -> gateway(name, groups, reports.get(name))).toList(),
        "tables",
        PartPlacement.allIn(catalog).stream()
            .map(
                placed ->
                    Json.object(
                        "shards",
                        placed.part().nameIn(catalog.layout()),
                        "serving",
                        placed.serving(),
                        "building",
                        placed.building()))
            .toList());
  }

  private String whyNoGroups() {
    return membership.wantsCopies()
        ? "the data does not fit, and too few queries have come to choose what to hold"
        : "copies are switched off";
  }

  private Map<String, Object> group(
      Catalog catalog, int number, Group group, Set<String> answering) {
    return Json.object(
        "group", number,
        "percentOfQueries", percent(group.share()),
        "predicates", predicates(catalog, group.scope()).size(),
        "estimatedBytes", copies.sizes().bytes(catalog, group.scope()),
        "holders", group.holders().stream().filter(answering::contains).count());
  }

  private Map<String, Object> content(Catalog catalog, Group group) {
    return Json.object(
        "holders", group.holders(),
        "leavers", group.leavers(),
        "predicates", predicates(catalog, group.scope()));
  }

  private static List<Map<String, Object>> predicates(Catalog catalog, CopyScope scope) {
    return catalog.summary().predicates().stream()
        .sorted()
        .filter(predicate -> (scope.stores(predicate) & catalog.summary().stores(predicate)) != 0)
        .map(
            predicate -> {
              List<Store> stores =
                  stores(catalog, scope.stores(predicate) & catalog.summary().stores(predicate));
              return Json.object(
                  "predicate",
                  predicate.text(),
                  "triples",
                  stores.stream()
                      .mapToLong(store -> catalog.counts(store.id(), predicate).triples())
                      .sum(),
                  "stores",
                  names(stores));
            })
        .toList();
  }

  private static Map<String, Object> gateway(
      String name, Groups groups, @Nullable CopyReport report) {
    Group own = groups.of(name);
    String state =
        report == null
            ? "silent"
            : report.building()
                ? "building"
                : report.bytes() == 0
                    ? "empty"
                    : own != null && report.held() != CopyReport.print(own.scope())
                        ? "outdated"
                        : "serving";
    return Json.object(
        "gateway", name,
        "group", own == null ? 0 : groups.all().indexOf(own) + 1,
        "state", state,
        "bytes", report == null ? 0 : report.bytes(),
        "limitBytes", report == null ? 0 : report.limitBytes(),
        "percentWithNoStore", percentWithNoStore(report == null ? List.of() : List.of(report)),
        "why", report == null ? "" : report.reason());
  }

  private static long answers(Collection<CopyReport> reports, Served by) {
    return reports.stream().mapToLong(report -> report.answers().get(by.ordinal())).sum();
  }

  private static double percentWithNoStore(Collection<CopyReport> reports) {
    long all = reports.stream().flatMap(each -> each.answers().stream()).mapToLong(n -> n).sum();
    long asking = answers(reports, Served.MIXED) + answers(reports, Served.STORES);
    return percent((double) (all - asking) / Math.max(1, all));
  }

  private static double percent(double share) {
    return Math.round(1000 * share) / 10.0;
  }

  /** For a query that runs here. */
  Map<String, Object> explain(Query query) {
    return explain(query, null, views.explain(query));
  }

  /**
   * Where a query runs and why, and which of its patterns a copy covers.
   *
   * @param holder the gateway that it is forwarded to, if any
   * @param kept what the views say where it runs
   */
  Map<String, Object> explain(Query query, @Nullable String holder, Object kept) {
    Catalog catalog = query.catalog();
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    Coverage own = query.copy().at(catalog).coverage();
    Sources sources =
        new Sources(blocks, catalog, query.stores(), true, holder == null ? own : Coverage.ALL);
    List<Integer> covered =
        IntStream.range(0, blocks.items())
            .filter(item -> blocks.pattern(item) != null && sources.of(item) != 0)
            .filter(sources::isLocal)
            .boxed()
            .toList();

    Served by =
        holder != null
            ? Served.FORWARDED
            : kept instanceof Map<?, ?> said && Boolean.TRUE.equals(said.get("used"))
                ? Served.VIEW
                : sources.isAllLocal()
                    ? Served.COPY
                    : covered.isEmpty() ? Served.STORES : Served.MIXED;
    String why =
        switch (by) {
          case FORWARDED ->
              query.isLocal(blocks)
                  ? holder + " is to keep the views of its shape"
                  : "this gateway's copy lacks some of what it reads, and "
                      + holder
                      + "'s holds all";
          case VIEW -> "this gateway keeps its aggregates, and brings them to its version";
          case COPY -> "this gateway's copy holds all that it reads";
          default -> whyStores(query);
        };
    return Json.object(
        "by",
        by.label(),
        "gateway",
        holder == null ? network.self() : holder,
        "why",
        why,
        "kept",
        kept,
        "tables",
        holder == null ? tables(query, blocks, sources) : List.of(),
        "textSearches",
        holder == null ? TextSearches.explain(query, blocks, sources) : List.of(),
        "covered",
        covered.stream()
            .map(item -> Json.object("item", item, "pattern", blocks.describe(item)))
            .toList());
  }

  /** The parts whose tables stand for shards that the query may ask. */
  private static List<String> tables(Query query, QueryBlocks blocks, Sources sources) {
    Catalog catalog = query.catalog();
    long asked =
        IntStream.range(0, blocks.items())
            .filter(item -> blocks.pattern(item) != null && !sources.isLocal(item))
            .mapToLong(sources::of)
            .reduce(0, (a, b) -> a | b);
    return stores(catalog, query.transaction() == null ? asked : 0).stream()
        .flatMap(store -> PartPlacement.inService(catalog, store.id()).stream())
        .map(placed -> placed.part().nameIn(catalog.layout()))
        .toList();
  }

  private String whyStores(Query query) {
    if (query.transaction() != null) {
      return "an update reads the stores";
    }
    if (query.copy() == ServingCopy.NONE) {
      return "the request asked for the stores";
    }
    if (!membership.wantsCopies()) {
      return "copies are switched off";
    }
    Catalog catalog = query.catalog();
    ShapeDemand demand = demands.of(query.shape(), query.stores(), catalog);
    long barred = demand.needs().anyStores() & ~settings.copiedStores(catalog);
    if (barred != 0) {
      return "it reads what may not be copied: " + names(stores(catalog, barred));
    }
    membership.assign(catalog, copies.sizes());
    Groups groups = membership.groups(catalog);
    if (demand.holdingGroups(groups).length > 0) {
      return "the copies that are to hold it are being built, are behind, or do not answer";
    }
    return groups.all().isEmpty()
        ? whyNoGroups()
        : "no group holds all that it reads: it is new, rare or too large";
  }

  private static List<Store> stores(Catalog catalog, long mask) {
    return catalog.layout().stores().stream().filter(store -> (mask & store.mask()) != 0).toList();
  }

  private static String names(List<Store> stores) {
    return stores.stream().map(Store::name).collect(Collectors.joining(", "));
  }
}
