package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.copy.HeldCopies.Kept;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldCopiesTest {
  @TempDir Path folder;
  private final HeldCopies held = new HeldCopies(1);
  private final Map<Kept, CompletableFuture<?>> works = new LinkedHashMap<>();

  private Kept promoted(String name) {
    held.jumped(Catalog.of(Layout.EMPTY));
    Kept kept =
        held.begin(
            heard -> {
              Copy copy = new Copy(CopyScope.NOTHING, folder.resolve(name), heard, () -> {});
              return new Kept(copy, null, null, null);
            });
    assertTrue(held.promote(kept, false));
    return kept;
  }

  private CompletableFuture<?> work(Kept kept) {
    return works.computeIfAbsent(kept, _ -> new CompletableFuture<>());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workOnACopyThatIsReplacedIsRepeatedOnItsSuccessor(boolean fails) {
    Kept first = promoted("first");
    CompletableFuture<?> done = held.onCurrent(this::work);
    Kept second = promoted("second");
    if (fails) {
      works.get(first).completeExceptionally(new IllegalStateException());
    } else {
      works.get(first).complete(null);
    }
    assertFalse(done.isDone());
    works.get(second).complete(null);
    assertTrue(done.isDone());
    assertEquals(List.of(first, second), List.copyOf(works.keySet()));
  }

  @Test
  void withNoCopyThereIsNoWork() {
    assertTrue(held.onCurrent(this::work).isDone());
    assertTrue(works.isEmpty());
  }
}
