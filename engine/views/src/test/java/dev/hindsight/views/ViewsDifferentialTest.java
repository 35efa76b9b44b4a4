package dev.hindsight.views;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random panels under random writes must answer from views just what a plain run does. */
final class ViewsDifferentialTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ROUNDS = Integer.getInteger("rounds", 12);
  private static final int PANELS = 10;
  private static final int STEPS = 30;

  @TempDir Path folder;

  private int asked;
  private int fromViews;
  private long fills;

  @Test
  void viewsAnswerAsPlainRunsDo() {
    for (long seed = SEED; seed < SEED + ROUNDS; seed++) {
      try (ViewedFederation federation =
          new ViewedFederation(folder.resolve("seed" + seed), ViewedFederation.EAGER)) {
        play(federation, new SplittableRandom(seed));
        fills += federation.metric("view_fills_total");
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
      }
    }
    // Or else it would show nothing of upkeep.
    assertTrue(
        fromViews > asked / 2 && fills < fromViews / 2,
        fromViews + " of " + asked + " from views, with " + fills + " fills");
  }

  private void play(ViewedFederation federation, SplittableRandom random) {
    RandomPanels draw = new RandomPanels(random);
    List<List<Quad>> written = List.of(new ArrayList<>(), new ArrayList<>());
    for (int store = 0; store < 2; store++) {
      for (int i = 0; i < 200; i++) {
        written.get(store).add(draw.quad(store));
      }
      federation.write(store, written.get(store), true, true);
    }
    List<String> panels = Stream.generate(draw::panel).limit(PANELS).toList();
    List<Catalog> versions = new ArrayList<>();
    for (int step = 0; step < STEPS; step++) {
      for (int writes = 1 + random.nextInt(3); writes > 0; writes--) {
        write(federation, written, draw, random);
        versions.add(federation.stores.catalog());
      }
      if (random.nextInt(8) == 0) {
        federation.views.tick();
      }
      for (String panel : panels) {
        for (int again = 0; again < 3; again++) {
          Catalog at =
              versions.get(
                  Math.max(
                      0, versions.size() - 1 - (random.nextInt(4) == 0 ? random.nextInt(6) : 0)));
          long stores = random.nextInt(6) == 0 ? 1 : Query.ALL_STORES;
          fromViews += federation.ask(draw.withConstants(panel), at, stores).fromView() ? 1 : 0;
          asked++;
        }
      }
    }
  }

  /**
   * Inserts, also of what either store has, and deletes, also of what is gone. Some are too large
   * to travel.
   */
  private static void write(
      ViewedFederation federation,
      List<List<Quad>> written,
      RandomPanels draw,
      SplittableRandom random) {
    int store = random.nextInt(2);
    if (random.nextInt(300) == 0) {
      federation.stores.clear(store);
      federation.write(store, written.get(store), true, false);
      return;
    }
    boolean insert = random.nextBoolean();
    Set<Quad> quads = new LinkedHashSet<>();
    for (int left = 1 + random.nextInt(8); left > 0; left--) {
      List<Quad> source = written.get(insert ? random.nextInt(2) : store);
      Quad old = source.get(random.nextInt(source.size()));
      quads.add(
          insert && random.nextBoolean()
              ? draw.quad(store)
              : new Quad(
                  old.subject(), old.predicate(), old.object(), Term.iri("urn:store:s" + store)));
    }
    written.get(store).addAll(insert ? quads : List.of());
    federation.write(store, quads, insert, random.nextInt(60) == 0);
  }
}
