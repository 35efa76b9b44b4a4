package dev.hindsight.replica;

/**
 * How one of a node's shards is doing.
 *
 * @param state {@code serving}, {@code catching up}, {@code joining} and perhaps what it waits for,
 *     {@code opening}, or {@code failed:} and the cause
 */
public record ShardStatus(int shard, String state, long appliedVersion, long diskBytes) {
  static final String SERVING = "serving";

  public boolean isServing() {
    return state.equals(SERVING);
  }
}
