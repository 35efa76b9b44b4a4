package dev.hindsight.faults.check;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Cancellation;
import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.Copies;
import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.Following;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Outage;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.RuleRequest;
import dev.hindsight.faults.history.Setting;
import dev.hindsight.faults.history.Split;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.model.Effects;
import dev.hindsight.faults.model.Entries;
import dev.hindsight.faults.model.Homes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A history that a test makes up. Times are in seconds, and each exchange takes one. */
abstract class MadeUpHistory {
  static final String FORCED = "The ledger has resumed, by a forced start.";
  static final Change ADD_ONE = new Change.Swap(new Range(1, 1), Range.EMPTY);
  static final Change ADD_TWO = new Change.Swap(new Range(2, 1), Range.EMPTY);
  static final Change INCREMENT = new Change.Increment(Entries.ACCOUNTS);
  static final Homes HOMES = new Homes(List.of("alpha", "beta", "gamma"));

  Setting setting = new Setting(HOMES.stores(), Set.of(), Set.of(), 0, false, Set.of());
  final List<Read> reads = new ArrayList<>();
  final List<Write> writes = new ArrayList<>();
  final List<Backup> backups = new ArrayList<>();
  final List<ChangeReplay> replays = new ArrayList<>();
  final List<TokenRequest> tokenRequests = new ArrayList<>();
  final List<RuleRequest> ruleRequests = new ArrayList<>();
  final List<Cancellation> cancellations = new ArrayList<>();
  final Following following = new Following(new ArrayList<>(), new ArrayList<>());
  final List<Episode> episodes = new ArrayList<>();
  final List<String> receipts = new ArrayList<>();

  final Map<View.Shape, Set<String>> shortcuts = new HashMap<>();
  final List<Copies.Size> sizes = new ArrayList<>();
  final List<Copies.Pause> pauses = new ArrayList<>();
  final List<Integer> unread = new ArrayList<>();
  final List<Split> splits = new ArrayList<>();
  long loadBegan;

  static long at(int second) {
    return second * 1_000_000L;
  }

  static Exchange ok(int second, long version) {
    return new Exchange(at(second), at(second + 1), 0, 200, "", "", "", version);
  }

  static Exchange failed(int second, int status, String code, String outcome) {
    return new Exchange(at(second), at(second + 1), 0, status, code, outcome, "store alpha", 0);
  }

  static Exchange unknown(int second) {
    return failed(second, 0, Exchange.BROKEN, "");
  }

  static Exchange refused(int second) {
    return failed(second, 503, "STORE_UNREACHABLE", Exchange.NOT_APPLIED);
  }

  /** Each attempt that fails does so in an outage. */
  void write(long id, Change change, Exchange... attempts) {
    for (Exchange attempt : attempts) {
      if (!attempt.succeeded()) {
        int second = (int) (attempt.start() / at(1));
        episode(second, second, true);
      }
    }
    writes.add(new Write(id, change, List.of(attempts)));
  }

  /** A read whose answer holds exactly these changes. */
  void read(View view, Exchange exchange, Change... held) {
    Digest answer =
        Stream.of(held)
            .map(change -> Effects.of(change, List.of(), HOMES).getOrDefault(view, Digest.NONE))
            .reduce(Digest.NONE, Digest::plus);
    reads.add(new Read(view, Read.Mode.DEFAULT, exchange, "", "stores", answer));
  }

  static List<Outage> totalOutage(int from, int to) {
    return List.of(new Outage(at(from), at(to), Outage.Reach.EVERYTHING, Set.of(), false));
  }

  void episode(int from, int to, boolean outage, String... problems) {
    episodes.add(
        new Episode(
            List.of("kill"),
            at(from),
            at(to),
            at(to),
            outage ? totalOutage(from, problems.length == 0 ? to : 1000) : List.of(),
            Map.of(),
            List.of(problems)));
  }

  void assertBroken(Promise... expected) {
    History history =
        new History(
            setting,
            HOMES.stores(),
            List.of("delta"),
            reads,
            writes,
            backups,
            replays,
            tokenRequests,
            ruleRequests,
            cancellations,
            new Copies(0, 0, 0, 0, 0, 0, 0, 0, 0, shortcuts, sizes, pauses, unread),
            splits,
            true,
            episodes,
            receipts,
            loadBegan,
            at(1000));
    assertEquals(Set.of(expected), Verdict.of(history, following).broken());
  }
}
