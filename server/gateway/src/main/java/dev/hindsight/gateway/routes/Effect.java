package dev.hindsight.gateway.routes;

/** What a request may change. Every change is audited before it is acknowledged. */
public enum Effect {
  /** Nothing. */
  READS,
  /**
   * Quads, their homes or their keys. It has an outcome, and a standby takes it only from its
   * follower.
   */
  WRITES_DATA,
  /**
   * A setting that travels with the data to backups and standbys. It has an outcome, and goes
   * through {@link dev.hindsight.gateway.write.SettingWriter}.
   */
  WRITES_SETTING,
  /**
   * What each cluster keeps for itself, such as tokens, so a standby takes it. It has an outcome.
   */
  WRITES_LOCALLY,
  /** Plans, or what is running. Like a read, it is answered at once if it is interrupted. */
  STEERS;

  /** Whether its failure says what is known of the change. */
  boolean hasOutcome() {
    return this != READS && this != STEERS;
  }
}
