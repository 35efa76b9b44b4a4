package dev.hindsight.ledger.state;

import dev.hindsight.catalog.Layout;
import dev.hindsight.ledger.Outcome;
import org.jspecify.annotations.Nullable;

/** What a change of the layout means for those who keep the log. */
public interface KeeperRules {
  /** Why the change must wait, or null. */
  Outcome.@Nullable Refused objectTo(Layout next);

  /** Notes that the catalog's layout has taken the place of another. */
  void begin(Layout before);
}
