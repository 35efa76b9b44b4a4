package dev.hindsight.ledger.keeper;

/** What a keeper's word is worth at a cold start. The ordinals are stored: only append. */
public enum LogState {
  /** It has run without a break since it held an entry that was made after its start. */
  CURRENT,
  /** Its disk may have been put back. */
  RESTARTED,
  /** It began with no log, and has not caught up since. */
  EMPTY,
  /** It has deleted its log, since it was no longer needed. It counts as silent. */
  RETIRED
}
