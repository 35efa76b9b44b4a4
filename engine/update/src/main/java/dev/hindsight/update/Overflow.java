package dev.hindsight.update;

import dev.hindsight.core.Quad;
import java.util.List;

/**
 * Takes the changes of an update's last operation, once they are too many to hold. No later
 * operation could see them there.
 */
public interface Overflow {
  boolean hasBegun();

  /** All deletes, of whichever call, take effect before all inserts. */
  void add(List<Quad> deletes, List<Quad> inserts);
}
