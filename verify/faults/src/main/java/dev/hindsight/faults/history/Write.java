package dev.hindsight.faults.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A write and each time that it was sent. Repeats carry the same {@code Idempotency-Key}. */
public record Write(
    long id,
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME) Change change,
    List<Exchange> attempts) {

  private static final Pattern NAMED_VERSION = Pattern.compile("the write has version (\\d+)");

  public Optional<Exchange> acknowledgement() {
    return attempts.stream().filter(Exchange::succeeded).findFirst();
  }

  /** The first attempt that may have taken effect. */
  public Optional<Exchange> firstChance() {
    return attempts.stream().filter(attempt -> !attempt.refused()).findFirst();
  }

  /** The version that its last error to name one gave. */
  public Optional<Long> namedVersion() {
    return attempts.reversed().stream()
        .flatMap(attempt -> NAMED_VERSION.matcher(attempt.detail()).results())
        .map(match -> Long.valueOf(match.group(1)))
        .findFirst();
  }

  public String describe() {
    return "write " + id + " " + change + " " + attempts.stream().map(Exchange::describe).toList();
  }
}
