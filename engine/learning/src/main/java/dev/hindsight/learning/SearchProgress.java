package dev.hindsight.learning;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * How the search for a class's plan stands, as the gateway that is at it tells the others.
 *
 * @param onTrial whether a trial has just begun
 * @param misses searches in a row that found nothing better
 * @param micros what the last one cost
 * @param rejected the plans that have lost a trial
 */
record SearchProgress(
    String shape, long key, boolean onTrial, int misses, double micros, List<Long> rejected) {

  static SearchProgress of(KnownClass knownClass) {
    ClassState classState = knownClass.classState;
    return new SearchProgress(
        knownClass.shape.id,
        knownClass.key,
        classState.onTrial,
        classState.misses,
        classState.lastSearchMicros,
        classState.onTrial ? List.of() : List.copyOf(classState.verdicts.keySet()));
  }

  void write(Encoder out) {
    out.string(shape).number(key).bool(onTrial).number(misses).real(micros);
    out.list(rejected, Encoder::fixed);
  }

  static SearchProgress read(Decoder in) {
    return new SearchProgress(
        in.string(), in.number(), in.bool(), in.natural(), in.real(), in.list(Decoder::fixed));
  }
}
