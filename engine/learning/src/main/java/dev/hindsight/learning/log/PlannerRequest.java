package dev.hindsight.learning.log;

import dev.hindsight.core.Encoder;

/** The first number of a message to a planner. Ordinals are sent: only append. */
enum PlannerRequest {
  /** A batch. The empty reply follows its fsync. */
  APPEND,
  /** A partition and a cursor. The reply is a {@link Publication}. */
  FETCH,
  /** A partition and digests of its shapes. The reply lists the shapes that the caller lacks. */
  REPAIR;

  Encoder start() {
    return new Encoder().number(ordinal());
  }
}
