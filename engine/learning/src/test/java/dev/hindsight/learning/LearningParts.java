package dev.hindsight.learning;

import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.learning.log.LogClient;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.wire.Fiber;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/**
 * The parts of a {@link Learner} that run queries and trials. The test is their learning thread.
 */
abstract class LearningParts {
  final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  final Decisions decisions = new Decisions();
  final Selector selector = new Selector(decisions, () -> SharedFanOuts.NONE, Runnable::run);
  final SampleBuffer recorder = new SampleBuffer();
  final QueryEngine engine;
  final LogClient log;
  final TrialRunner laboratory;
  private final TestFederation federation;

  LearningParts(TestFederation federation) {
    this.federation = federation;
    engine = new QueryEngine(federation, Endpoints.NONE);
    log = new LogClient(List.of("p0"), federation, tasks::add, _ -> {});
    laboratory =
        new TrialRunner(
            engine,
            selector,
            federation.loops(),
            () -> CompletableFuture.completedFuture(federation.catalog()),
            tasks::add,
            log);
  }

  final <T> T inFiber(Supplier<T> body) {
    return Fiber.await(Fiber.start(federation.loops().next(), body));
  }
}
