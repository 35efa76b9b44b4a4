package dev.hindsight.faults.history;

import java.util.List;

/**
 * An export, with the change stream applied to it up to a later export.
 *
 * @param limited whether its token may read only some of the first stores
 * @param since the version from which the change stream was asked for
 * @param sinceMicros a time at which the cluster had not passed that version
 * @param exchange the last request for the change stream
 * @param flaws how the result differs from the later export, or the change stream from its
 *     documented form
 */
public record ChangeReplay(
    boolean limited,
    long since,
    long sinceMicros,
    long until,
    Exchange exchange,
    List<String> flaws) {
  public boolean isGone() {
    return exchange.code().equals("VERSION_GONE");
  }

  public String describe() {
    return "changes from %d to %d [%s] %s".formatted(since, until, exchange.describe(), flaws);
  }
}
