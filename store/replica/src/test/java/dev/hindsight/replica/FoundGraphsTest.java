package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.GraphPrefix;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FoundGraphsTest {
  private static Term graph(int number) {
    return Term.iri("http://example.org/" + number + "/" + "long".repeat(250));
  }

  private static FoundGraphs shard(IntStream numbers) {
    FoundGraphs found = new FoundGraphs();
    numbers.mapToObj(FoundGraphsTest::graph).forEach(found::add);
    Encoder out = new Encoder();
    found.encode(out);
    return FoundGraphs.decode(new Decoder(out.toBytes()));
  }

  @Test
  void tooManyNamesBecomeAPrefixAndAnotherStoresUnderItKeepTheirHome() {
    FoundGraphs all = new FoundGraphs();
    all.addAll(shard(IntStream.of(1)), 1);
    all.addAll(shard(IntStream.range(10, 20_000)), 0);
    all.addAll(shard(IntStream.of(2)), 1);
    all.addAll(shard(IntStream.of(3)), 0);

    assertEquals(2, all.homes().listed().size());
    assertEquals(
        List.of(1, 1, 0, 0),
        Stream.of(1, 2, 3, 19_999).map(FoundGraphsTest::graph).map(all.homes()::home).toList());
  }

  @Test
  void prefixesThatAShardWorkedOutGiveWayToTheNotedOnes() {
    GraphHomes.Claim docs = new GraphHomes.Claim(GraphPrefix.parse("http://example.org/doc/"), 1);
    Encoder guessed = new Encoder();
    GraphHomes.EMPTY
        .claiming(List.of(new GraphHomes.Claim(GraphPrefix.parse("http://example.org/"), 0)))
        .encode(guessed);
    FoundGraphs all = new FoundGraphs(GraphHomes.EMPTY.claiming(List.of(docs)));
    all.addAll(FoundGraphs.decode(new Decoder(guessed.toBytes())), 2);
    assertEquals(List.of(docs), all.homes().claims());
  }
}
