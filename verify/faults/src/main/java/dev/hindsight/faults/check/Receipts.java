package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Which writes took effect in the end, and what they had read. */
final class Receipts {
  private final boolean complete;
  private final Map<Long, List<List<Long>>> byWrite = new HashMap<>();

  /** Reads the receipts, and holds them against what each writer was told. */
  Receipts(History history, Verdict verdict) {
    List<String> texts = history.receipts();
    complete = texts != null;
    verdict.expect(Promise.RECOVERS, complete, () -> "the data could not be read back at the end");
    if (texts != null) {
      for (String text : texts) {
        boolean wellFormed = text.matches("[0-9]{1,18}( -?[0-9]{1,18})*");
        verdict.expect(Promise.EXACT, wellFormed, () -> "a receipt that nobody wrote: " + text);
        if (wellFormed) {
          List<Long> numbers = Stream.of(text.split(" ")).map(Long::valueOf).toList();
          byWrite
              .computeIfAbsent(numbers.getFirst(), _ -> new ArrayList<>())
              .add(numbers.subList(1, numbers.size()));
        }
      }
    }
    history.writes().forEach(write -> check(write, verdict));
  }

  private void check(Write write, Verdict verdict) {
    int times = byWrite.getOrDefault(write.id(), List.of()).size();
    Supplier<String> evidence = () -> write.describe() + " left " + times + " receipts";
    if (covers(write) && write.acknowledgement().isPresent()) {
      verdict.expect(Promise.DURABLE, times > 0, evidence);
    } else if (covers(write) && write.firstChance().isEmpty()) {
      verdict.expect(Promise.NOT_APPLIED, times == 0, evidence);
    }
    long versions =
        write.attempts().stream()
            .filter(Exchange::succeeded)
            .map(Exchange::version)
            .distinct()
            .count();
    verdict.expect(Promise.ONCE, times <= 1 && versions <= 1, evidence);
  }

  /** False if the receipts were never read, so that what transfers moved is unknown. */
  boolean complete() {
    return complete;
  }

  private boolean covers(Write write) {
    return complete && write.change().leavesReceipt();
  }

  boolean ruleOut(Write write) {
    return covers(write) && !byWrite.containsKey(write.id());
  }

  List<Long> seenBy(Write write) {
    return byWrite.getOrDefault(write.id(), List.of(List.of())).getFirst();
  }
}
