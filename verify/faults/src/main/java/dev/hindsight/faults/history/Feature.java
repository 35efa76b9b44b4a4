package dev.hindsight.faults.history;

import java.util.Locale;

/** What a run can exercise beside the usual mix. It fails if one that it names never served. */
public enum Feature {
  SEARCH,
  /** Queries with {@code version=}. */
  VERSIONS,
  PATCHES,
  /** Grouped and ranked views. */
  GROUPS,
  /** Many-to-many joins that take shortcuts. Only its own name turns it on. */
  JOINS,
  /** Long queries that move to a gateway's idle loop. Only its own name turns it on. */
  MOVES,
  /** Path searches and LATERAL. Only its own name turns it on. */
  PATHS,
  /** Named queries, and reads that are conditional or wait. Only its own name turns it on. */
  NAMED,
  /** Reasoning and identity, while schema and links grow. Only its own name turns it on. */
  REASONING,
  /** The change stream of a token for some stores. */
  STREAMS,
  ROLLBACKS,
  /** Stars that travel whole to several stores. */
  STARS,
  /** Fragments that the stores' compact tables answer. Only its own name turns it on. */
  TABLES,
  /** A growing backup, a standby that follows it, its promotion, and a restore to a time. */
  STANDBY,
  /** A store that follows an endpoint. Only its own name turns it on. */
  SOURCES,
  /** Automatic ones. */
  SPLITS,
  /** Replays before a gateway is ready, and shared builds. Only its own name turns it on. */
  WARMUP,
  /** Rounds that go straight to the members, beside relays. Only its own name turns it on. */
  ROUNDS,
  /** Queries on reused snapshots. Only its own name turns it on. */
  REUSE,
  UPGRADE;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
