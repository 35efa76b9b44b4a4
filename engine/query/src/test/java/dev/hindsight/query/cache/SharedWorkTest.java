package dev.hindsight.query.cache;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Share;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedWorkTest {
  @Test
  void nobodyWaitsForWorkThatAnotherClientsLimitHoldsBack(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      ParsedQuery parsed = Queries.parse("ASK {}", null);
      Query query =
          new Query(
              parsed.shape(),
              parsed.parameters(),
              parsed.dataset(),
              stores.catalog(),
              Query.ALL_STORES,
              Deadline.afterMillis(20_000),
              false,
              true,
              null);
      SharedWork<String> work = new SharedWork<>();
      CpuAccount limited = new CpuAccount();
      limited.limitTo(0.01);
      Query leading =
          Fiber.start(
                  stores.loops().next(),
                  () -> {
                    Fiber.join(new Share(limited));
                    Fiber.charge(TimeUnit.SECONDS.toNanos(1));
                    return work.lead("key", query).query();
                  })
              .join();

      CompletableFuture<Boolean> ended =
          Fiber.start(stores.loops().next(), () -> work.await("key", query, _ -> true));
      while (!ended.isDone()) {
        leading.congestion().worked(0);
        Fiber.sleepNanos(1_000_000);
      }

      assertFalse(ended.join());
    }
  }
}
