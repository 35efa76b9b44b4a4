package dev.hindsight.operators;

/** FILTER. */
record FilterOperator(Evaluation condition) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return condition.filter(run, input).pushTo(sink);
  }
}
