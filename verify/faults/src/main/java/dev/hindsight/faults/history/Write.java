package dev.hindsight.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Optional;

/** A write and each time that it was sent. Repeats carry the same {@code Idempotency-Key}. */
public record Write(
    long id,
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) Change change,
    List<Exchange> attempts) {

  public Optional<Exchange> acknowledgement() {
    return attempts.stream().filter(Exchange::succeeded).findFirst();
  }

  /** The first attempt that may have taken effect. */
  public Optional<Exchange> firstChance() {
    return attempts.stream().filter(attempt -> !attempt.refused()).findFirst();
  }

  public String describe() {
    return "write " + id + " " + change + " " + attempts.stream().map(Exchange::describe).toList();
  }
}
