package dev.hindsight.learning;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Release;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proposes the plans that are worth a trial. */
final class Candidates {
  private static final int DRAWS = 3;
  private static final int NEIGHBOURS = 8;

  /** Even with true fan-outs, the cost of a plan can be misjudged by this factor. */
  private static final double MODEL_ERROR = 2;

  /** A heavy trial is dear, so a plan must promise nearly the gain that it needs to be adopted. */
  private static final double HEAVY_PROMISE = 0.8;

  private Candidates() {}

  /** The share of the work of the plan in use that the best plan in sight would save. */
  static double expectedSaving(KnownClass knownClass, CardinalityModel model) {
    Selection selection = knownClass.selected();
    Catalog catalog = selection.catalog();
    Estimates likeliest = model.likeliest();
    double current = knownClass.cost(catalog, likeliest, selection.plan().choices()).costMicros();
    return Stream.concat(
            Stream.of(knownClass.choose(catalog, likeliest)),
            exemplars(knownClass).map(plan -> knownClass.cost(catalog, likeliest, plan)))
        .filter(plan -> !knownClass.classState.verdicts.containsKey(plan.id()))
        .mapToDouble(plan -> 1 - plan.costMicros() / Math.max(1, current))
        .max()
        .orElse(0);
  }

  private static Stream<Choices> exemplars(KnownClass knownClass) {
    return knownClass.exemplars().map(sibling -> sibling.selected().plan().choices());
  }

  /** The most promising plan that has not lost a trial, if the model sees any. */
  static @Nullable Choices next(
      KnownClass knownClass, Selection selection, CardinalityModel model) {
    ClassState classState = knownClass.classState;
    Catalog catalog = selection.catalog();
    Choices incumbent = selection.plan().choices();
    Predicate<Choices> isNew =
        plan -> plan.id() != incumbent.id() && !classState.verdicts.containsKey(plan.id());
    Estimates likeliest = model.likeliest();
    Choices costed = knownClass.cost(catalog, likeliest, incumbent);
    double bar = costed.costMicros();
    boolean isHeavy = classState.panel.isHeavy();
    double margin = isHeavy ? HEAVY_PROMISE : PairedComparison.MARGIN;

    Optional<Choices> inherited = exemplars(knownClass).filter(isNew).findFirst();
    if (inherited.isPresent()) {
      return knownClass.cost(catalog, likeliest, inherited.get());
    }
    Choices best =
        knownClass.choose(catalog, classState.misses % 2 == 0 ? model.cautious() : likeliest);
    if (isNew.test(best) && best.costMicros() < margin * bar) {
      return knownClass.cost(catalog, likeliest, best);
    }
    Optional<Choices> proven =
        proven(knownClass, selection)
            .filter(isNew)
            .map(plan -> knownClass.cost(catalog, likeliest, plan))
            .filter(plan -> plan.costMicros() < MODEL_ERROR * bar)
            .min(Comparator.comparingDouble(Choices::costMicros));
    if (proven.isPresent()) {
      return proven.get();
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (classState.misses % 2 == 0) {
      Optional<Choices> near =
          (isHeavy ? aroundDearestStep(costed, catalog) : neighbours(incumbent, random))
              .filter(isNew)
              .limit(NEIGHBOURS)
              .flatMap(plan -> ifLegal(knownClass, catalog, likeliest, plan))
              .filter(
                  plan ->
                      plan.costMicros() < MODEL_ERROR * bar
                          && Math.abs(plan.costMicros() - bar) > 0.02 * bar)
              .min(Comparator.comparingDouble(Choices::costMicros));
      if (near.isPresent()) {
        return near.get();
      }
    }
    for (int draw = 0; draw < DRAWS; draw++) {
      Estimates world = model.draw(random.nextLong(), 1 + 0.5 * draw);
      Choices plan = knownClass.choose(catalog, world);
      if (isNew.test(plan)
          && plan.costMicros() < margin * knownClass.cost(catalog, world, incumbent).costMicros()) {
        return knownClass.cost(catalog, likeliest, plan);
      }
    }
    return null;
  }

  /**
   * Plans one edit away, which find what the cost model gets wrong: first those that send the
   * stores more keys, whose price key filters can cut, and then those with one item moved.
   */
  private static Stream<Choices> neighbours(Choices plan, Random random) {
    List<Choices> rebound = new ArrayList<>();
    List<Choices> reordered = new ArrayList<>();
    for (int block = 0; block < plan.blocks().size(); block++) {
      List<Choices.Move> moves = plan.blocks().get(block);
      for (int at = 0; at < moves.size(); at++) {
        Choices.Move move = moves.get(at);
        if (move.method() != Choices.Method.BIND) {
          rebound.add(edited(plan, block, at, at, move.by(Choices.Method.BIND)));
        }
        reordered.add(edited(plan, block, at, random.nextInt(moves.size()), move));
      }
    }
    Collections.shuffle(reordered, random);
    return Stream.concat(rebound.stream(), reordered.stream());
  }

  /**
   * The plans that join the step with the most rows by another method, or that merge the rows of
   * its block if this one does not, or the reverse. An edit anywhere else could not save much.
   */
  private static Stream<Choices> aroundDearestStep(Choices plan, Catalog catalog) {
    Choices.Move dearest =
        plan.blocks().stream()
            .flatMap(List::stream)
            .max(Comparator.comparingDouble(move -> move.rows() * (1 + move.fanOut())))
            .orElse(null);
    if (dearest == null) {
      return Stream.empty();
    }
    int block =
        IntStream.range(0, plan.blocks().size())
            .filter(at -> plan.blocks().get(at).contains(dearest))
            .findFirst()
            .orElseThrow();
    int at = plan.blocks().get(block).indexOf(dearest);
    Stream<Choices> methods =
        Stream.of(Choices.Method.values())
            .map(method -> edited(plan, block, at, at, dearest.by(method)));
    return block < Long.SIZE && catalog.level() >= Release.THIRD_LEVEL
        ? Stream.concat(methods, Stream.of(plan.withUnmerged(plan.unmerged() ^ 1L << block)))
        : methods;
  }

  private static Choices edited(Choices plan, int block, int from, int to, Choices.Move move) {
    List<Choices.Move> moves = new ArrayList<>(plan.blocks().get(block));
    moves.remove(from);
    moves.add(to, move);
    List<List<Choices.Move>> blocks = new ArrayList<>(plan.blocks());
    blocks.set(block, moves);
    return new Choices(blocks, 0).withUnmerged(plan.unmerged());
  }

  private static Stream<Choices> ifLegal(
      KnownClass knownClass, Catalog catalog, Estimates estimates, Choices plan) {
    try {
      return Stream.of(knownClass.cost(catalog, estimates, plan));
    } catch (IllegalArgumentException illegal) {
      return Stream.empty();
    }
  }

  /**
   * Plans that have done well for this shape: in a rescue or a race, in another class, or by the
   * catalog.
   */
  static Stream<Choices> proven(KnownClass knownClass, Selection selection) {
    Stream<Choices> siblings =
        knownClass.shape.knownClasses.values().stream()
            .flatMap(sibling -> Stream.ofNullable(sibling.selection.get()))
            .map(theirs -> theirs.plan().choices());
    return Stream.of(
            Stream.ofNullable(knownClass.classState.suggestion),
            Stream.ofNullable(selection.plan().detours()).flatMap(all -> all.best().stream()),
            siblings,
            Stream.of(selection.baseline().choices()))
        .flatMap(plans -> plans);
  }
}
