package dev.hindsight.node.config;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** A part that a node plays. A process with several is sized for the first, in this order. */
public enum Role {
  GATEWAY,
  REPLICA,
  LEDGER,
  RELAY,
  PLANNER;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
