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
  /** Many-to-many joins that take shortcuts. */
  JOINS,
  /** Long queries that move to a gateway's idle loop. */
  MOVES,
  /** Path searches and LATERAL. */
  PATHS,
  /** Named queries, and reads that are conditional or wait. */
  NAMED,
  /** Reasoning and identity, while schema and links grow. */
  REASONING,
  /** The change stream of a token for some stores. */
  STREAMS,
  ROLLBACKS,
  /** Stars that travel whole to several stores. */
  STARS,
  /** Fragments that the stores' compact tables answer. */
  TABLES,
  /** A growing backup, a standby that follows it, its promotion, and a restore to a time. */
  STANDBY,
  /** A store that follows an endpoint. */
  SOURCES,
  /** Automatic ones. */
  SPLITS,
  /** Replays before a gateway is ready, and shared builds. */
  WARMUP,
  /** Rounds that go straight to the members, beside relays. */
  ROUNDS,
  /** Queries on reused snapshots. */
  REUSE,
  UPGRADE;

  /** Whether {@code --features all} turns it on. Only its own name turns on any other. */
  public boolean isInAll() {
    return switch (this) {
      case SEARCH, VERSIONS, PATCHES, GROUPS, STREAMS, ROLLBACKS, STARS, STANDBY, SPLITS -> true;
      default -> false;
    };
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
