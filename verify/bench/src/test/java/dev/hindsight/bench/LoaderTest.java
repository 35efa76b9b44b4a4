package dev.hindsight.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class LoaderTest {
  @Test
  void aFailureIsToldWhileAnotherLoadIsStillUnderWay() {
    Workload workload = Workload.of(Workload.Name.STANDIN, Workload.LEAST_EDGES, 1);
    List<Slice> slices = Slice.of(workload.graph(), false, 0, 1, 1).subList(0, 2);
    Semaphore socket = new Semaphore(0);
    Loader.Destination destination =
        (slice, _) -> {
          if (slice.equals(slices.get(1))) {
            throw new IOException("refused");
          }
          socket.acquireUninterruptibly();
        };

    IOException failure =
        assertThrows(IOException.class, () -> Loader.send(slices, destination, 2, _ -> {}));
    socket.release();

    assertEquals("refused", failure.getMessage());
  }
}
