package dev.hindsight.ledger.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A cluster's relays, in one tier or two. With many, a few serve only the others, so that no node
 * has more than about sixteen readers however large the cluster is.
 *
 * @param all in the same order on every node, neighbours in different zones
 */
public record RelayTree(List<String> all) {
  private static final int MOST_IN_ONE_TIER = 16;
  private static final int READERS_EACH = 16;
  private static final int LEAST_UPPER = 3;

  /** A relay reads more often than a gateway, and sends the commands of all its own readers. */
  private static final int RELAYS_EACH = 8;

  /** How many relays a cluster of so many gateways should have. */
  public static int sizeFor(int gateways) {
    int lower = gateways < 2 * READERS_EACH ? 0 : Math.max(LEAST_UPPER, gateways / READERS_EACH);
    return lower <= MOST_IN_ONE_TIER ? lower : lower + upperFor(lower);
  }

  private static int upperFor(int relays) {
    return Math.clamp(relays / RELAYS_EACH, LEAST_UPPER, MOST_IN_ONE_TIER);
  }

  /** Those that talk to the members. */
  List<String> upper() {
    return all.size() <= MOST_IN_ONE_TIER ? all : all.subList(0, upperFor(all.size()));
  }

  /** Those that the other roles use. */
  public List<String> lower() {
    return all.size() <= MOST_IN_ONE_TIER ? all : all.subList(upper().size(), all.size());
  }

  /** The relays that a relay goes through, in its order of preference. */
  List<String> above(String relay) {
    if (upper().contains(relay)) {
      return List.of();
    }
    List<String> above = new ArrayList<>(upper());
    int place = lower().indexOf(relay);
    Collections.rotate(above, -place);
    // Those that lose the same first relay turn to different ones.
    Collections.rotate(above.subList(1, above.size()), place / above.size());
    return above;
  }
}
