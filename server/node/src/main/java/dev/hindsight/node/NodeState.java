package dev.hindsight.node;

import java.util.Locale;

/** How a node is doing, as an operator sees it. */
public enum NodeState {
  /** Every role has caught up and serves. */
  READY,
  /** It answers, but a role is still starting, catching up or repairing itself. */
  STARTING,
  UNREACHABLE,
  /** A local node that has no process. */
  STOPPED;

  public boolean isReady() {
    return this == READY;
  }

  public boolean answers() {
    return this == READY || this == STARTING;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
