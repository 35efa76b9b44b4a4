package dev.hindsight.gateway.write;

import dev.hindsight.wire.Fiber;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Lets work on a thread that may block have a request's fiber do the steps that only it can. */
final class FiberCallbacks {
  /**
   * @param next the errand after this one, or none once the work has ended
   */
  private record Errand(
      Runnable step, CompletableFuture<Boolean> done, CompletableFuture<Optional<Errand>> next) {}

  private CompletableFuture<Optional<Errand>> next = new CompletableFuture<>();

  private FiberCallbacks() {}

  /** For the fiber. It returns only once the work has ended, and throws what that does. */
  static void during(Executor threads, Consumer<FiberCallbacks> work) {
    FiberCallbacks errands = new FiberCallbacks();
    CompletableFuture<Optional<Errand>> first = errands.next;
    CompletableFuture<Void> ended =
        CompletableFuture.runAsync(() -> work.accept(errands), threads)
            .whenComplete((_, _) -> errands.next.complete(Optional.empty()));
    for (Optional<Errand> errand = Fiber.await(first);
        errand.isPresent();
        errand = Fiber.await(errand.get().next)) {
      try {
        errand.get().step.run();
        errand.get().done.complete(true);
      } catch (RuntimeException | Error failure) {
        errand.get().done.completeExceptionally(failure);
      }
    }
    Fiber.await(ended);
  }

  /** For the work's thread. It waits for the fiber to run a step, and throws what that does. */
  void run(Runnable step) {
    Errand errand = new Errand(step, new CompletableFuture<>(), new CompletableFuture<>());
    next.complete(Optional.of(errand));
    next = errand.next;
    Fiber.await(errand.done);
  }
}
