package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Following;
import dev.hindsight.faults.history.History;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How often each promise was put to the test, and the evidence of each time that it was broken. */
public final class Verdict {
  private final Map<Promise, Long> checks = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);

  private Verdict() {}

  public static Verdict of(History history, Following following) {
    Verdict verdict = new Verdict();
    Horizon horizon = new Horizon(history);
    Receipts receipts = new Receipts(history, verdict);
    horizon.check(history, verdict);
    new Replay(history, receipts, horizon, verdict).check();
    new Rankings(history, verdict).check();
    new Service(history, new Excuses(history), verdict).check();
    new Tokens(history, verdict).check();
    new Rules(history, verdict).check();
    new ChangeRules(history, verdict).check();
    new SourceRules(history, following, verdict).check();
    Plans.check(history, verdict);
    new Routes(history, verdict).check();
    new Features(history, verdict).check();
    new CopyRules(history, verdict).check();
    return verdict;
  }

  void expect(Promise promise, boolean kept, Supplier<String> evidence) {
    checks.merge(promise, 1L, Long::sum);
    if (!kept) {
      violations.computeIfAbsent(promise, _ -> new ArrayList<>()).add(evidence.get());
    }
  }

  public long checks(Promise promise) {
    return checks.getOrDefault(promise, 0L);
  }

  public List<String> violations(Promise promise) {
    return violations.getOrDefault(promise, List.of());
  }

  public Set<Promise> broken() {
    return violations.keySet();
  }
}
