package dev.hindsight.query.cache;

import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.CpuAccount;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedWorkTest {
  private static Query query(TestFederation stores) {
    ParsedQuery parsed = Queries.parse("ASK {}", null);
    return new Query(
        parsed.shape(),
        parsed.parameters(),
        parsed.dataset(),
        stores.catalog(),
        Query.ALL_STORES,
        Deadline.afterMillis(20_000),
        false,
        true,
        null);
  }

  @Test
  void nobodyWaitsLongForAStepThatEachMustDoToo(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      Query query = query(stores);
      SharedWork<String> work = new SharedWork<>();
      try (SharedWork<String>.Lead lead = work.lead("key", query)) {
        // Often enough to be waited for at any other time.
        Future<?> beats =
            stores
                .loops()
                .scheduleAtFixedRate(
                    () -> lead.query().congestion().worked(0), 800, 800, TimeUnit.MILLISECONDS);
        assertFalse(lead.ownStep(() -> work.await("key", query, _ -> true)));
        beats.cancel(false);
      }
    }
  }

  @Test
  void nobodyWaitsForWorkThatAnotherClientsLimitHoldsBack(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      Query query = query(stores);
      SharedWork<String> work = new SharedWork<>();
      CpuAccount limited = new CpuAccount();
      limited.limitTo(0.01);
      Query leading =
          Fiber.start(
                  stores.loops().next(),
                  () -> {
                    Fiber.join(new ClientShare(limited));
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
