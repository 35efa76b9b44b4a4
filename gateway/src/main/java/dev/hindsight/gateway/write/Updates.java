package dev.hindsight.gateway.write;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.WriteGate;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.sparql.DataUpdates;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.update.Update;
import org.jspecify.annotations.Nullable;

/** Runs a SPARQL update as one serializable write. */
public final class Updates {
  private static final int MAX_ATTEMPTS = 30;
  private static final long MAX_BACK_OFF_MICROS = 50_000;

  /** After losing so often, or so much work, an update claims the right of way. */
  private static final int PATIENT_ATTEMPTS = 15;

  private static final long PATIENT_NANOS = 500_000_000;

  /** What an update does, and what it is likely to read. */
  private record Parsed(Consumer<UpdateRun> operations, Set<ReadSet.Entry> reads) {}

  private final Call call;
  private final String text;
  private final WriteGate gate;
  private @Nullable Parsed parsed;

  private Updates(Call call, String text) {
    this.call = call;
    this.text = text;
    gate = call.backend().admission().writes();
  }

  /** Takes the call through its lanes, and returns the version written. */
  public static long run(Call call, String text) {
    return new Updates(call, text).run();
  }

  private long run() {
    try {
      call.enter(Admission.Kind.WRITE, text, Call.USUAL_TIMEOUT_MILLIS, this::judgeEarly);
      return call.carryThrough(
          () -> {
            Commits commits = new Commits(call, () -> text + targetOf(call));
            Consumer<UpdateRun> operations = judged().operations();
            try (RightOfWay _ = commits.rightOfWay()) {
              return commits.unlessRepeated(() -> attempt(commits, operations));
            }
          });
    } finally {
      gate.withdraw(call);
    }
  }

  /** After a wait in the lanes it may be too late to refuse it. A long text is parsed in turn. */
  private void judgeEarly() {
    if (text.length() < Call.LONG_TEXT_CHARACTERS) {
      judged();
    }
  }

  private Parsed judged() {
    if (parsed == null) {
      parsed = call.parse(text, () -> parse(text));
      if (!parsed.reads().isEmpty()) {
        call.checkWrite(parsed.reads());
        gate.admit(call, parsed.reads());
      }
    }
    return parsed;
  }

  /** The parameters that change what a text does. Keys that were stored with none still match. */
  private static String targetOf(Call call) {
    return Stream.of("store", "using-graph-uri", "using-named-graph-uri")
        .flatMap(name -> call.parameters().all(name).stream().map(value -> "\n" + name + value))
        .collect(Collectors.joining());
  }

  private long attempt(Commits commits, Consumer<UpdateRun> operations) {
    long quickestNanos = Long.MAX_VALUE;
    for (int attempt = 1; ; attempt++) {
      long beganNanos = System.nanoTime();
      ReadSet reads;
      int contentionKey;
      try (Pending pending = new Pending();
          Overflow overflow = new Overflow(call, commits, pending)) {
        operations.accept(new UpdateRun(call, commits.store(), pending, overflow));
        quickestNanos = Math.min(quickestNanos, System.nanoTime() - beganNanos);
        try {
          Write write = pending.toWrite(() -> call.catalog().version());
          return overflow.hasBegun() ? overflow.commit(write) : commits.commit(write);
        } catch (HindsightException failure) {
          if (failure.code() != ErrorCode.CONFLICT || !pending.hasRead()) {
            throw failure;
          }
        }
        contentionKey = pending.contentionKey();
        reads = pending.readSet(0);
      }
      if (attempt == MAX_ATTEMPTS) {
        throw new HindsightException(
            ErrorCode.WRITE_NOT_APPLIED,
            "what the update reads was changed by other writes in each of 30 attempts");
      }
      gate.lost(System.nanoTime());
      // Rivals on this gateway take turns. Those on others are avoided by chance.
      if (attempt == 1) {
        call.moveTo(call.backend().admission().contended(contentionKey));
      } else {
        long limit = Math.min(MAX_BACK_OFF_MICROS, 2000L * attempt);
        Fiber.sleepNanos(1000 * ThreadLocalRandom.current().nextLong(limit));
      }
      if (attempt >= PATIENT_ATTEMPTS || (attempt > 1 && attempt * quickestNanos > PATIENT_NANOS)) {
        commits.rightOfWay().claim(reads, quickestNanos);
      }
      call.renewCatalog();
    }
  }

  private static Parsed parse(String text) {
    Optional<List<DataUpdates.Operation>> plain = DataUpdates.parse(text, Template.NO_GRAPH);
    if (plain.isPresent()) {
      return new Parsed(run -> plain.get().forEach(run::apply), Set.of());
    }
    List<Update> operations = Queries.parseUpdate(text).getOperations();
    return new Parsed(
        run -> {
          for (int i = 0; i < operations.size(); i++) {
            run.apply(operations.get(i), i == operations.size() - 1);
          }
        },
        LikelyReads.of(operations));
  }
}
