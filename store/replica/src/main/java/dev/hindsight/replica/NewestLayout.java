package dev.hindsight.replica;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.PartedLayouts;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.member.Witnesses;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds the layout that a {@link LedgerRebuild} must start from. The one that an operator's folder
 * has noted may be old, and the nodes that it names may since have been drained and emptied.
 */
public final class NewestLayout {
  private static final long SURVEY_MILLIS = TimeUnit.MINUTES.toMillis(30);

  private NewestLayout() {}

  /**
   * Blocks. It does without nodes that are silent, unless all the others look like a new cluster.
   *
   * @param nodes every replica node that is not known to be lost for good
   */
  public static Layout among(Network network, Collection<String> nodes, Layout noted) {
    Witnesses witnesses = ReplicaServer.witnesses(network);
    Map<String, CompletableFuture<Testimony>> asked = new TreeMap<>();
    nodes.forEach(node -> asked.put(node, witnesses.ask(node, 0)));
    Map<String, Testimony> heard = new TreeMap<>();
    asked.forEach(
        (node, answer) -> {
          if (Fiber.await(answer.handle((_, failure) -> failure == null))) {
            heard.put(node, answer.join());
          }
        });
    List<String> unheard =
        nodes.stream()
            .filter(node -> !heard.containsKey(node) && noted.shardsOn(node).isEmpty())
            .toList();
    if (!unheard.isEmpty() && heard.values().stream().allMatch(NewestLayout::looksNew)) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "the replicas that answer are empty, so the data may be on %s: start them, or name them with --without"
              .formatted(String.join(", ", unheard)));
    }
    // Marks rise from one history to the next, and epochs only within one.
    Layout present = layoutOfHighest(network, heard, testimony -> testimony.mark().version());
    return Stream.of(noted, layoutOfHighest(network, heard, Testimony::layoutEpoch))
        .reduce(present, PartedLayouts::later);
  }

  private static Layout layoutOfHighest(
      Network network, Map<String, Testimony> heard, ToLongFunction<Testimony> measure) {
    return heard.entrySet().stream()
        .max(
            Map.Entry.comparingByValue(
                Comparator.comparingLong(measure).thenComparingLong(Testimony::layoutEpoch)))
        .map(highest -> layoutOn(network, highest.getKey()))
        .orElse(Layout.EMPTY);
  }

  private static Layout layoutOn(Network network, String node) {
    byte[] survey = new ReplicaRequest.Survey(false, false, List.of()).encode(0);
    return LedgerRebuild.Answer.decode(
            Fiber.await(network.call(node, Service.REPLICA, survey, SURVEY_MILLIS)))
        .layout();
  }

  private static boolean looksNew(Testimony testimony) {
    return testimony.mark().version() == 0
        && testimony.applied().values().stream().allMatch(commit -> commit == 0);
  }
}
