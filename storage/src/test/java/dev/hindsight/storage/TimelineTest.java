package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimelineTest {
  @TempDir Path folder;

  private Segment segment(String name, int from) throws IOException {
    Path scratch = Files.createDirectory(folder.resolve(name));
    return Segment.open(
        Quads.build(scratch, 1 << 26, Quads.range(from, from + 40)).files().getFirst(), false);
  }

  @Test
  void aLoadThatArrivesDuringAMergesSwapIsLinkedOutsideTheLock() throws IOException {
    Segment lowest = segment("lowest", 0);
    Segment merged = segment("merged", 40);
    Segment load = segment("load", 80);
    AtomicReference<Runnable> onLinking = new AtomicReference<>(() -> {});
    // Linking a layer looks its terms up in the layers below it.
    Layer watched =
        (Layer)
            Proxy.newProxyInstance(
                Layer.class.getClassLoader(),
                new Class<?>[] {Layer.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("find")) {
                    onLinking.get().run();
                  }
                  return method.invoke(lowest, arguments);
                });
    Timeline timeline = new Timeline(1, Stack.EMPTY.plus(List.of(watched, merged)));
    AtomicBoolean linkedUnderLock = new AtomicBoolean();
    onLinking.set(
        () -> {
          onLinking.set(() -> {});
          timeline.apply(2, Change.NONE, List.of(), List.of(load), Map.of());
          onLinking.set(() -> linkedUnderLock.compareAndSet(false, Thread.holdsLock(timeline)));
        });

    timeline.replace(List.of(merged), List.of(segment("output", 40)));

    assertEquals(2, timeline.applied());
    assertSame(load, timeline.hold(2).sealed.layers[2]);
    assertFalse(linkedUnderLock.get());
  }
}
