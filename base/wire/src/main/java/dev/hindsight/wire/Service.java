package dev.hindsight.wire;

/** Who a request is for. Each service lays out its own messages. Ordinals are sent: only append. */
public enum Service {
  LEDGER,
  REPLICA,
  FRAGMENT,
  KEY_FILTER,
  PLANNER,
  GUARD,
  NODE,
  RELAY,
  RELAYED_COMMAND,
  SEGMENTS,
  COPY,
  PLACEMENT,
  FORWARD,
  ACCESS_NEWS,
  KEEPER,
  RUNNING,
  HEALTH,
  DISK,
  SHARDING,
  SHAPES,
  HIGH_WATER,
  QUERY_SAMPLE,
  QUERY_HISTORY,
  TABLES,
  SOURCES,
  LOAD_RELAY;

  /** Whether its callers go in rounds and bunches, and so expect to wait some milliseconds. */
  boolean isPaced() {
    return this == LEDGER || this == RELAY || this == RELAYED_COMMAND;
  }
}
