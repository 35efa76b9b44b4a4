package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** All that the log says of one shape. Compaction keeps one of these in place of its samples. */
public final class ShapeHistory {
  private static final int MAX_CLASSES = 192;

  private final String shape;
  private final Changes changes = new Changes();
  private Map<Long, ClassHistory> classes = new HashMap<>();
  private long runs;

  public ShapeHistory(String shape) {
    this.shape = shape;
  }

  public void add(Sample sample) {
    runs += sample.runs().count();
    if (classes.size() < MAX_CLASSES || classes.containsKey(sample.shapeClass())) {
      classes.computeIfAbsent(sample.shapeClass(), _ -> new ClassHistory()).add(sample);
    }
  }

  /**
   * Takes in another planner's: the decisions of both, and the statistics that rest on more runs.
   */
  public void merge(ShapeHistory other) {
    other.changes.all().forEach(changes::add);
    if (other.runs > runs) {
      runs = other.runs;
      classes = other.classes;
    }
  }

  public String shape() {
    return shape;
  }

  public long runs() {
    return runs;
  }

  public Changes changes() {
    return changes;
  }

  public Collection<ClassHistory> classes() {
    return classes.values();
  }

  public void write(Encoder out) {
    out.string(shape).number(runs).list(changes.all(), (_, decision) -> decision.write(out));
    out.list(classes.entrySet(), (_, entry) -> entry.getValue().write(out.number(entry.getKey())));
  }

  public static ShapeHistory read(Decoder in) {
    ShapeHistory history = new ShapeHistory(in.string());
    history.runs = in.number();
    in.list(Decision::read).forEach(history.changes::add);
    for (int left = in.count(); left > 0; left--) {
      history.classes.put(in.number(), ClassHistory.read(in));
    }
    return history;
  }
}
