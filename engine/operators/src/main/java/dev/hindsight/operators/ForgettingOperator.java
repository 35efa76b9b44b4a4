package dev.hindsight.operators;

/** See {@link Operators#forgetting}. */
record ForgettingOperator(Plan plan, Operator source) implements Split.Wrapper {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    boolean wanted = source.run(run, input, sink);
    run.forgetTermsIfTooMany();
    return wanted;
  }
}
