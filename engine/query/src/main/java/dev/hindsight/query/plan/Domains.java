package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Counts;

/** What the catalog says of the values that a block's patterns have, whatever is bound. */
record Domains(Block block, Sources sources) {
  /** About how many values a part's patterns have for a variable, or 0 if none of them binds it. */
  double values(Part part, int slot) {
    Operand variable = new Operand.Variable(slot);
    double fewest = Double.POSITIVE_INFINITY;
    for (Choices.Move move : part.moves()) {
      if (block.item(move).operation() instanceof Pattern pattern
          && Slots.of(pattern.subject(), pattern.object()).has(slot)) {
        fewest =
            Math.min(
                fewest, distinct(counts(block.item(move)), pattern.subject().equals(variable)));
      }
    }
    return Double.isInfinite(fewest) ? 0 : fewest;
  }

  /** The mean number of a pattern's triples for each of its subjects, or else objects. */
  double degree(Item pattern, boolean ofSubjects) {
    Counts counts = counts(pattern);
    return counts.triples() / distinct(counts, ofSubjects);
  }

  private Counts counts(Item item) {
    return CountSums.of(sources.catalog())
        .tally(((Pattern) item.operation()).fixedPredicate(), sources.of(item.id()))
        .counts();
  }

  private static double distinct(Counts counts, boolean subjects) {
    return Math.max(1, (subjects ? counts.subjects() : counts.objects()).distinct());
  }
}
