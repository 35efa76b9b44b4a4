package dev.hindsight.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The order in which a bulk load reaches the gateways. Those at the top hear of it from the gateway
 * that loads, and read its files from replicas. Each of the others has a parent for both, so no
 * node's work grows with their number. A cluster of usual size has only the top.
 *
 * @param gateways in an order that they agree on. A parent comes before its children, so gateways
 *     whose lists differ by a few names still form no cycle
 */
record GatewayTree(List<String> gateways) {
  static final int TOP = 32;
  static final int CHILDREN = 6;

  List<String> top() {
    return gateways.subList(0, Math.min(TOP, gateways.size()));
  }

  /** A level is dealt out evenly over the one above, also if it is not full. */
  List<String> childrenOf(String gateway) {
    int place = gateways.indexOf(gateway);
    return IntStream.range(TOP, gateways.size())
        .filter(other -> parentOf(other) == place)
        .mapToObj(gateways::get)
        .toList();
  }

  /** Those that may lend a gateway a load's files, the nearest first. */
  List<String> ancestorsOf(String gateway) {
    List<String> ancestors = new ArrayList<>();
    for (int place = gateways.indexOf(gateway); place >= TOP; ) {
      place = parentOf(place);
      ancestors.add(gateways.get(place));
    }
    return ancestors;
  }

  private static int parentOf(int place) {
    int first = 0;
    int width = TOP;
    while (place >= first + width + width * CHILDREN) {
      first += width;
      width *= CHILDREN;
    }
    return first + (place - first) % width;
  }
}
