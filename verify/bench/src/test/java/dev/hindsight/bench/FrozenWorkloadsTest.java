package dev.hindsight.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.bench.dashboard.Dashboards;
import dev.hindsight.bench.graph.Part;
import dev.hindsight.bench.traffic.HeavyTraffic;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import org.junit.jupiter.api.Test;

/** Figures of different releases compare only while the workloads stay as they are. */
class FrozenWorkloadsTest {
  @Test
  void dataAndQueriesAreUnchanged() {
    assertEquals(
        List.of(257096720L, 1920535479L, 1287796357L, 1568863303L, 1096122041L),
        Stream.of(Workload.Name.values()).map(FrozenWorkloadsTest::checksum).toList());
  }

  static long checksum(Workload.Name name) {
    Workload workload = Workload.of(name, 100_000, 7).inUnits(2);
    try (var out = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32())) {
      for (Part part : workload.firstLoad(0, 1, 1)) {
        part.writeTo(out, _ -> {});
      }
      if (name == Workload.Name.DASHBOARDS) {
        String panels = Dashboards.examples(workload.reports().orElseThrow()).toString();
        out.write(panels.getBytes(StandardCharsets.UTF_8));
      } else if (name == Workload.Name.HEAVY) {
        for (HeavyTraffic.Draw draw : new HeavyTraffic(workload, 400).sample()) {
          out.write(draw.query().form());
          out.write(draw.entries());
        }
      } else {
        ModelTraffic traffic = new ModelTraffic(workload, new ModelTraffic.Options(0, 0, false));
        for (ModelTraffic.Draw draw : traffic.measure(3000)) {
          if (!draw.shape().name().equals("one-off")) {
            out.write(draw.query().form());
            out.write(draw.outcome().entries());
          }
        }
      }
      return out.getChecksum().getValue();
    } catch (IOException impossible) {
      throw new AssertionError(impossible);
    }
  }
}
