package dev.hindsight.gateway.call;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Mends data of an earlier release by reading and writing it, before the gateway is ready. The
 * module server/upgrade has the one repair that there is.
 */
public interface StartupRepair {
  /** Starts a repair in the background. */
  interface Starter {
    /** {@code place} is the gateway's among all, so that they can take turns. */
    StartupRepair start(
        Backend backend, EventExecutor loop, ScheduledExecutorService timer, int place);
  }

  /** Whether the gateway should not be called ready yet. */
  boolean holdsBack();

  /** Holds a request that relies on the homes of graphs until those are right, or refuses it. */
  void await(Call call);
}
