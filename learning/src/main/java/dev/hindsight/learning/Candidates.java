package dev.hindsight.learning;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Proposes the plans that are worth a trial. */
final class Candidates {
  private static final int DRAWS = 3;

  private Candidates() {}

  /** The most promising plan that has not lost a trial, if the model sees any. */
  static @Nullable Choices next(Cell cell, Selection selection, Beliefs beliefs) {
    Study study = cell.study;
    Catalog catalog = selection.catalog();
    Choices incumbent = selection.plan().choices();
    Predicate<Choices> isNew =
        plan -> plan.id() != incumbent.id() && !study.verdicts.containsKey(plan.id());
    Estimates likeliest = beliefs.likeliest();
    double bar = cell.cost(catalog, likeliest, incumbent).costMicros();

    Choices best = cell.choose(catalog, likeliest);
    if (isNew.test(best) && best.costMicros() < Contest.MARGIN * bar) {
      return best;
    }
    Optional<Choices> proven =
        proven(cell, selection)
            .filter(isNew)
            .map(plan -> cell.cost(catalog, likeliest, plan))
            .filter(plan -> plan.costMicros() < 2 * bar)
            .min(Comparator.comparingDouble(Choices::costMicros));
    if (proven.isPresent()) {
      return proven.get();
    }
    ThreadLocalRandom random = ThreadLocalRandom.current();
    for (int draw = 0; draw < DRAWS; draw++) {
      Estimates world = beliefs.draw(random.nextLong(), 1 + 0.5 * draw);
      Choices plan = cell.choose(catalog, world);
      if (isNew.test(plan)
          && plan.costMicros()
              < Contest.MARGIN * cell.cost(catalog, world, incumbent).costMicros()) {
        return cell.cost(catalog, likeliest, plan);
      }
    }
    return null;
  }

  /** Plans that have done well for this shape: in a rescue, in another class, or by the catalog. */
  static Stream<Choices> proven(Cell cell, Selection selection) {
    Stream<Choices> siblings =
        cell.shape.cells.values().stream()
            .flatMap(sibling -> Stream.ofNullable(sibling.selection.get()))
            .map(theirs -> theirs.plan().choices());
    return Stream.concat(
        Stream.concat(Stream.ofNullable(cell.study.suggestion), siblings),
        Stream.of(selection.baseline().choices()));
  }
}
