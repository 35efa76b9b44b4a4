package dev.hindsight.catalog;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** What a catalog says about the splits and moves that the cluster makes by itself. */
public record ShardingSettings(Catalog catalog) {
  public static final String PREFIX = "sharding/v1/";

  /** A hold that is not renewed in this time is over, since its author may have died. */
  public static final Duration HOLD_TERM = Duration.ofMinutes(1);

  private static final String OFF = PREFIX + "off";
  private static final String BOUND = PREFIX + "bound";
  private static final String DRAINED = PREFIX + "drained/";
  private static final String HOLD = PREFIX + "hold";
  private static final String REMOVED = "removed";

  public boolean isOn() {
    return !catalog.settings().containsKey(OFF);
  }

  public static Change turn(boolean on) {
    return new Change.Setting(OFF, on ? "" : "true");
  }

  /** The bytes past which an operator wants a shard split, or 0 to go by the machines. */
  public long boundBytes() {
    return Long.parseLong(catalog.settings().getOrDefault(BOUND, "0"));
  }

  public static Change bound(long bytes) {
    return new Change.Setting(BOUND, bytes == 0 ? "" : Long.toString(bytes));
  }

  /** Whether an operator has begun to empty a node, or has removed it. */
  public boolean isDrained(String node) {
    return catalog.settings().containsKey(DRAINED + node);
  }

  public static Change drained(String node, boolean drained) {
    return new Change.Setting(DRAINED + node, drained ? "true" : "");
  }

  /** Whether an operator has removed a node. Release 0.4.0 only marked it as drained. */
  public boolean isRemoved(String node) {
    return REMOVED.equals(catalog.settings().get(DRAINED + node));
  }

  public static Change removed(String node) {
    return new Change.Setting(DRAINED + node, REMOVED);
  }

  /** Differs after each renewal, and is empty while no load is to wait. */
  public String hold() {
    return catalog.settings().getOrDefault(HOLD, "");
  }

  public List<String> heldNodes() {
    return Stream.of(hold().split(" ")).skip(1).toList();
  }

  /** Has loads wait for these nodes, and for no others. */
  public Change holding(Collection<String> nodes) {
    return new Change.Setting(
        HOLD, nodes.isEmpty() ? "" : catalog.version() + " " + String.join(" ", nodes));
  }
}
