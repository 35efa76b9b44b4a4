package dev.hindsight.faults.report;

import dev.hindsight.faults.check.Promise;
import dev.hindsight.faults.check.Verdict;
import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.View;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The report of a run, as text. */
public final class Summary {
  private static final int SHOWN_VIOLATIONS = 6;

  private Summary() {}

  public static String of(History history, Verdict verdict) {
    StringBuilder text = new StringBuilder();
    if (!history.episodes().isEmpty()) {
      text.append("start s  recovery s  failed queries  p99 ms  write gap s  outage  faults\n");
      history.episodes().forEach(episode -> text.append(line(history, episode)));
    }
    long learned = history.reads().stream().filter(Read::learned).count();
    text.append("\nQueries: ").append(outcomes(history.queries()));
    text.append(", of which ").append(learned).append(" ran a learned plan");
    text.append("\nServed: ").append(routes(history.reads().stream()));
    text.append("\nServed to tokens for some stores: ");
    text.append(routes(history.reads().stream().filter(read -> read.view().hidden() != 0)));
    text.append("\nServing copies replaced by running gateways: ")
        .append(history.copies().rebuilds());
    text.append("\nRuns that sent a star whole to several stores: ")
        .append(history.copies().wholeStars());
    new TreeMap<>(history.copies().shortcuts())
        .forEach(
            (shape, taken) -> text.append("\nShortcuts of " + shape + ": " + new TreeSet<>(taken)));
    text.append("\nWrite attempts: ").append(outcomes(history.attempts()));
    text.append("\nReplays of changes: ")
        .append(outcomes(history.replays().stream().map(ChangeReplay::exchange)));
    text.append("\nBackups and restores: ");
    text.append(outcomes(history.backups().stream().map(Backup::exchange))).append("\n\n");
    for (Promise promise : Promise.values()) {
      List<String> violations = verdict.violations(promise);
      long checks = verdict.checks(promise);
      String result = checks == 0 ? "untested" : violations.isEmpty() ? "kept" : "BROKEN";
      text.append(
          "%-8s %6d of %7d failed  %s\n"
              .formatted(result, violations.size(), checks, promise.statement()));
      violations.stream()
          .limit(SHOWN_VIOLATIONS)
          .forEach(evidence -> text.append("    ").append(evidence).append('\n'));
    }
    return text.toString();
  }

  /** Queries are counted on the gateways that the faults spared. */
  private static String line(History history, Episode episode) {
    List<Exchange> queries =
        history.reads().stream()
            .filter(read -> !read.view().equals(View.SCAN))
            .map(Read::exchange)
            .filter(
                query ->
                    episode.overlaps(query) && !episode.gateways().containsKey(query.gateway()))
            .toList();
    return String.format(
        Locale.ROOT,
        "%7.1f  %10.1f  %14d  %6.0f  %11.1f  %-6s  %s\n",
        episode.start() / 1e6,
        (episode.recovered() - episode.healed()) / 1e6,
        queries.stream().filter(query -> !query.succeeded()).count(),
        percentileMillis(queries, 0.99),
        episode.longestGap(history.attempts()) / 1e6,
        episode.outage() ? "yes" : "no",
        episode.describe());
  }

  /** Of the successes; 0 if there are none. */
  static double percentileMillis(List<Exchange> exchanges, double share) {
    long[] micros =
        exchanges.stream()
            .filter(Exchange::succeeded)
            .mapToLong(Exchange::micros)
            .sorted()
            .toArray();
    return micros.length == 0 ? 0 : micros[(int) (share * (micros.length - 1))] / 1e3;
  }

  private static Map<String, Long> routes(Stream<Read> reads) {
    return reads
        .filter(read -> !read.served().isEmpty())
        .collect(Collectors.groupingBy(Read::served, TreeMap::new, Collectors.counting()));
  }

  private static Map<String, Long> outcomes(Stream<Exchange> exchanges) {
    return exchanges.collect(
        Collectors.groupingBy(
            exchange -> exchange.succeeded() ? "answered" : exchange.code(),
            TreeMap::new,
            Collectors.counting()));
  }
}
