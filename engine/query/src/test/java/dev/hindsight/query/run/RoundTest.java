package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard is written as the letters of its nodes, in order of preference. This node is s. */
class RoundTest {
  private final Map<String, NodeState> nodes = new HashMap<>();

  private NodeState node(String name) {
    return nodes.computeIfAbsent(name, _ -> new NodeState(name, name.equals("s")));
  }

  private Holders shard(String letters, int near) {
    return new Holders(
        Stream.of(letters.split("")).map(this::node).toArray(NodeState[]::new),
        near,
        letters.length());
  }

  private String choose(String... shards) {
    return choose(Stream.of(shards).map(letters -> shard(letters, letters.length())).toList(), 0);
  }

  private static String choose(List<Holders> shards, long laterNanos) {
    int[] chosen = Round.choose(shards, System.nanoTime() + laterNanos);
    return IntStream.range(0, chosen.length)
        .mapToObj(i -> shards.get(i).nodes()[chosen[i]].name)
        .collect(Collectors.joining());
  }

  @Test
  void requestsGatherOnTheNodeThatCanTakeTheMost() {
    assertEquals("cccg", choose("abc", "bcd", "efc", "ghi"));
  }

  @Test
  void aRequestKeepsToItsUsualReplicaWhenNothingIsSaved() {
    assertEquals("ad", choose("abc", "def"));
    assertEquals("bb", choose("bac", "bca"));
  }

  @Test
  void thisNodeAndOneThatHasAPacketComingCostNothing() {
    node("f").hasPacket = true;
    assertEquals("sfa", choose("abs", "aef", "abc"));
  }

  @Test
  void noRequestMovesToANodeThatIsSilentOrFailingOrBusy() {
    node("c").sent(System.nanoTime());
    assertEquals("ad", choose(List.of(shard("abc", 3), shard("dec", 3)), 100_000_000));

    node("f").sent(0);
    node("f").answered(0, false);
    assertEquals("ad", choose("abf", "def"));

    IntStream.range(0, 20).forEach(_ -> node("g").sent(System.nanoTime()));
    assertEquals("ad", choose("abg", "deg"));
  }

  @Test
  void noRequestLeavesItsCell() {
    assertEquals("ad", choose(List.of(shard("abc", 1), shard("dec", 1)), 0));
  }
}
