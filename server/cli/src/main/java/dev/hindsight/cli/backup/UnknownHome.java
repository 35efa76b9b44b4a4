package dev.hindsight.cli.backup;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** A backup that was made below level 2 has a graph whose store it does not name. */
final class UnknownHome extends HindsightException {
  UnknownHome(String graph, String advice) {
    super(
        ErrorCode.BAD_REQUEST,
        "the backup does not say in which store the graph %s lives; %s".formatted(graph, advice));
  }
}
