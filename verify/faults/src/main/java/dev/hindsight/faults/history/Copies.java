package dev.hindsight.faults.history;

import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the gateways showed of their serving copies.
 *
 * @param rebuilds how often a running gateway was seen to replace its copy
 * @param wholeStars how many runs they were seen to send a star whole to several stores
 * @param onTables how many fragments they were seen to have answered by the stores' tables
 * @param replays the most that one process was seen to have replayed, to warm up
 * @param sharedTasks the most tasks that one was seen to have done for others' builds
 * @param directRounds the most rounds that one was seen to have sent straight to the members
 * @param relayedRounds the most that one was seen to have sent through relays
 * @param reusedSnapshots the most queries that one was seen to have given a reused snapshot
 * @param movedRuns the most runs that one was seen to have moved to an idle loop
 * @param shortcuts those that they listed when they analysed each shape
 * @param unread the gateways that never finished their last read of everything
 */
public record Copies(
    long rebuilds,
    long wholeStars,
    long onTables,
    long replays,
    long sharedTasks,
    long directRounds,
    long relayedRounds,
    long reusedSnapshots,
    long movedRuns,
    Map<View.Shape, Set<String>> shortcuts,
    List<Size> sizes,
    List<Pause> pauses,
    List<Integer> unread) {
  /** A copy's memory, and its limit, at one time. */
  public record Size(int gateway, long micros, long bytes, long limitBytes) {}

  /** The holders of each group, by its predicates, as a pause began and as it ended. */
  public record Pause(
      String node, Map<String, Set<String>> before, Map<String, Set<String>> after) {}
}
