package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Answer;

/** A shape of query on a dashboard. Its rows always have one right order. */
interface Panel {
  /** The query, without its prefixes. */
  String text(Reports reports, Selection selection);

  /** The right answer at the model's version. */
  Answer answer(Model model, Selection selection);
}
