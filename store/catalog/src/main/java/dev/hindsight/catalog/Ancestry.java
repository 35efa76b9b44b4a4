package dev.hindsight.catalog;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * Which history a log belongs to. A cluster has one until an operator forces a start, which begins
 * another. Histories are never merged.
 *
 * @param name the era of the forced start that began it, or 0
 * @param firstVersion the version of that start
 * @param replaced the names of all the histories that this start had heard of
 */
public record Ancestry(long name, long firstVersion, List<Long> replaced) {
  public static final Ancestry FIRST = new Ancestry(0, 0, List.of());

  /** Whether a node of another history may follow this one: it is the same, or has replaced it. */
  public boolean covers(Ancestry other) {
    return name == other.name || replaced.contains(other.name);
  }

  public Encoder encode(Encoder out) {
    return out.number(name).number(firstVersion).list(replaced, Encoder::number);
  }

  public static Ancestry decode(Decoder in) {
    return new Ancestry(in.number(), in.number(), in.list(Decoder::number));
  }
}
