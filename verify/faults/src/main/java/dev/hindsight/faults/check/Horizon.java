package dev.hindsight.faults.check;

import static java.util.Objects.requireNonNull;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Feature;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.RuleRequest;
import dev.hindsight.faults.history.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The newest version that any client had heard of at each moment. */
final class Horizon {
  /** The longest that a snapshot may be reused. */
  private static final long REUSE_MICROS = 250_000;

  private final NavigableMap<Long, Exchange> records = new TreeMap<>();

  Horizon(History history) {
    this(Stream.concat(history.queries(), changesOf(history)));
  }

  private static Stream<Exchange> changesOf(History history) {
    return Stream.concat(
        history.attempts(), history.ruleRequests().stream().map(RuleRequest::exchange));
  }

  private Horizon(Stream<Exchange> exchanges) {
    exchanges
        .filter(Exchange::succeeded)
        .sorted(Comparator.comparingLong(Exchange::end))
        .forEachOrdered(
            exchange -> {
              if (exchange.version() > before(Long.MAX_VALUE)) {
                records.put(exchange.end(), exchange);
              }
            });
  }

  long before(long time) {
    Map.Entry<Long, Exchange> newest = records.lowerEntry(time);
    return newest == null ? -1 : newest.getValue().version();
  }

  private String after(long time) {
    return " began after " + requireNonNull(records.lowerEntry(time)).getValue().describe();
  }

  void check(History history, Verdict verdict) {
    // With reuse a query sees every acknowledged write, but other queries only after a while.
    boolean reuses = history.setting().features().contains(Feature.REUSE);
    Horizon acknowledged = reuses ? new Horizon(changesOf(history)) : null;
    for (Read read : history.reads()) {
      Exchange query = read.exchange();
      Read.Past past = read.past();
      if (query.succeeded() && past != null) {
        verdict.expect(Promise.EXACT, query.version() == past.version(), read::describe);
      } else if (query.succeeded()) {
        check(read, query.start() - (reuses ? REUSE_MICROS : 0), verdict);
        if (acknowledged != null) {
          acknowledged.check(read, query.start(), verdict);
        }
      }
    }
    history.backups().forEach(backup -> check(backup, history, verdict));
    for (RuleRequest request : history.ruleRequests()) {
      Exchange write = request.exchange();
      if (write.succeeded()) {
        verdict.expect(
            Promise.FRESH,
            write.version() > before(write.start()),
            () -> request.describe() + after(write.start()));
      }
    }
    Map<Long, Write> owners = new HashMap<>();
    for (Write write : history.writes()) {
      write
          .acknowledgement()
          .ifPresent(
              acknowledgement -> {
                long version = acknowledgement.version();
                long start = write.firstChance().orElseThrow().start();
                verdict.expect(
                    Promise.FRESH, version > before(start), () -> write.describe() + after(start));
                Write owner = owners.computeIfAbsent(version, _ -> write);
                verdict.expect(
                    Promise.FRESH,
                    owner == write,
                    () -> write.describe() + " has the version of " + owner.describe());
              });
    }
  }

  private void check(Read read, long time, Verdict verdict) {
    Exchange query = read.exchange();
    verdict.expect(
        Promise.FRESH,
        query.version() >= before(time),
        () -> read.view().describe() + " [" + query.describe() + "]" + after(time));
  }

  private void check(Backup backup, History history, Verdict verdict) {
    Exchange command = backup.exchange();
    if (!command.succeeded() || new Excuses(history).mayBeMistimed(backup)) {
      return;
    }
    if (!backup.kind().followsChanges()) {
      verdict.expect(
          Promise.BACKUP,
          command.version() >= before(command.start()),
          () -> backup.describe() + after(command.start()));
    }
    Optional<String> flaw =
        history.writes().stream()
            .filter(write -> write.change().leavesReceipt())
            .flatMap(write -> misplacement(write, command).stream())
            .findFirst();
    verdict.expect(Promise.BACKUP, flaw.isEmpty(), () -> backup.describe() + flaw.orElseThrow());
  }

  private static Optional<String> misplacement(Write write, Exchange backup) {
    return write
        .acknowledgement()
        .filter(
            answer ->
                answer.version() > backup.version()
                    ? answer.end() < backup.start()
                    : write.attempts().getFirst().start() > backup.end())
        .map(
            answer ->
                answer.version() > backup.version() ? " lacks the earlier " : " has the later ")
        .map(words -> words + write.describe());
  }
}
