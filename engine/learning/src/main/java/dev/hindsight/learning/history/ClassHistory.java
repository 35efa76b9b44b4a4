package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** The runs of each plan and the fan-out of each step, for one class of a shape. */
public final class ClassHistory {
  private static final int MAX_PLANS = 24;
  private static final int MAX_STEPS = 256;

  // Both are in order of their last update, and lose their oldest.
  private final LinkedHashMap<String, Runs> plans = new LinkedHashMap<>();
  private final LinkedHashMap<Long, FanOut> steps = new LinkedHashMap<>();

  public void add(Sample sample) {
    plans.putLast(sample.plan(), runsOf(sample.plan()).then(sample.runs()));
    if (plans.size() > MAX_PLANS) {
      plans.pollFirstEntry();
    }
    for (FanOut step : sample.steps()) {
      FanOut known = steps.get(step.key());
      steps.putLast(step.key(), known == null ? step : known.then(step));
      if (steps.size() > MAX_STEPS) {
        steps.pollFirstEntry();
      }
    }
  }

  /** For when the data has changed: what runs cost is void, and a new run outweighs all the old. */
  public void fade() {
    plans.clear();
    steps.replaceAll((_, step) -> step.faded());
  }

  public Runs runsOf(String plan) {
    return plans.getOrDefault(plan, Runs.NONE);
  }

  public Map<String, Runs> plans() {
    return Collections.unmodifiableMap(plans);
  }

  public Map<Long, FanOut> steps() {
    return Collections.unmodifiableMap(steps);
  }

  void write(Encoder out) {
    out.list(plans.entrySet(), (_, plan) -> plan.getValue().write(out.string(plan.getKey())));
    out.list(steps.values(), (_, step) -> step.write(out));
  }

  static ClassHistory read(Decoder in) {
    ClassHistory history = new ClassHistory();
    for (int left = in.count(); left > 0; left--) {
      history.plans.put(in.string(), Runs.read(in));
    }
    in.list(FanOut::read).forEach(step -> history.steps.put(step.key(), step));
    return history;
  }
}
