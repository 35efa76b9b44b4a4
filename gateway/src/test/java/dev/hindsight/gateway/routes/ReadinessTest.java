package dev.hindsight.gateway.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.wire.NettyNetwork;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadinessTest {
  @ParameterizedTest
  @CsvSource({"3, 3", "200, 30"})
  void aBlankClusterOfManyMachinesGetsLongerToConfirmIt(int machines, int seconds) {
    List<List<String>> voters =
        IntStream.range(0, machines).mapToObj(number -> List.of("db" + number)).toList();
    Catalog blank = Catalog.of(Layout.EMPTY.with(new LayoutChange.AddStore("main", voters)));
    try (NettyNetwork network = new NettyNetwork("test", "gateway", 1, null)) {
      assertEquals(TimeUnit.SECONDS.toNanos(seconds), Readiness.patienceNanos(blank, network));
    }
  }
}
