package dev.hindsight.gateway.warmup;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.views.Views;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Has the gateway's own views filled for the sampled queries that views once answered. */
public record ViewFiller(Views views, LedgerClient ledger, ServingCopy copy) {
  /** The fills go on in the background, those of the most frequent queries first. */
  void start(List<SampledQuery> sampled) {
    Catalog catalog = Objects.requireNonNull(ledger.latest());
    List<Query> queries = new ArrayList<>();
    sampled.stream()
        .filter(SampledQuery::viewed)
        .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEach(each -> add(each.getKey(), catalog, queries));
    views.expect(queries);
  }

  private void add(SampledQuery sampled, Catalog catalog, List<Query> into) {
    try {
      ParsedQuery parsed = Queries.parse(sampled.text());
      into.add(
          new Query(
                  parsed.shape(),
                  parsed.parameters(),
                  Objects.requireNonNullElse(sampled.dataset(), parsed.dataset()),
                  catalog,
                  sampled.stores(),
                  Deadline.afterMillis(Integer.MAX_VALUE),
                  false,
                  true,
                  null)
              .on(copy));
    } catch (HindsightException _) {
      // Another release took a text that this one does not.
    }
  }

  boolean isFilling() {
    return views.isFillingAhead();
  }
}
