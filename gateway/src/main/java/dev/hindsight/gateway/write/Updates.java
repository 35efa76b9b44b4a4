package dev.hindsight.gateway.write;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.CommitDelay;
import dev.hindsight.gateway.admission.Seniority;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.sparql.DataUpdates;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.update.Update;

/** Runs a SPARQL update as one serializable write. */
public final class Updates {
  private static final int MAX_ATTEMPTS = 30;
  private static final long MAX_BACK_OFF_MICROS = 50_000;

  /** After losing so often, or so much work, an update claims the right of way. */
  private static final int PATIENT_ATTEMPTS = 15;

  private static final long PATIENT_NANOS = 500_000_000;

  /** What an update does, and whether that depends on a pattern's matches. */
  private record Parsed(Consumer<UpdateRun> operations, boolean conditional) {}

  private Updates() {}

  /** Returns the version written. */
  public static long run(Call call, String text) {
    Commits commits = new Commits(call, () -> text + targetOf(call));
    Parsed parsed = call.parse(text, () -> parse(text));
    Admission admission = call.backend().admission();
    if (parsed.conditional() && admission.isShedding(call.exchange().loop())) {
      admission
          .commitDelay()
          .check(call.exchange().arrivalNanos(), call.timeoutNanos(), System.nanoTime());
    }
    try (RightOfWay _ = commits.rightOfWay()) {
      return commits.unlessRepeated(() -> attempt(call, commits, parsed.operations()));
    } finally {
      admission.seniority().withdraw(call);
    }
  }

  /** The parameters that change what a text does. Keys that were stored with none still match. */
  private static String targetOf(Call call) {
    return Stream.of("store", "using-graph-uri", "using-named-graph-uri")
        .flatMap(name -> call.parameters().all(name).stream().map(value -> "\n" + name + value))
        .collect(Collectors.joining());
  }

  private static long attempt(Call call, Commits commits, Consumer<UpdateRun> operations) {
    Seniority seniority = call.backend().admission().seniority();
    long quickestNanos = Long.MAX_VALUE;
    for (int attempt = 1; ; attempt++) {
      long beganNanos = System.nanoTime();
      ReadSet reads;
      int contentionKey;
      Seniority.Claim claim;
      try (Pending pending = new Pending();
          Overflow overflow = new Overflow(call, commits, pending)) {
        operations.accept(new UpdateRun(call, commits.store(), pending, overflow));
        quickestNanos = Math.min(quickestNanos, System.nanoTime() - beganNanos);
        claim =
            new Seniority.Claim(
                pending.reads(), call.exchange().arrivalNanos(), call.timeoutNanos());
        if (attempt == 1) {
          seniority.check(claim, System.nanoTime());
        }
        try {
          Write write = pending.toWrite(() -> call.catalog().version());
          return overflow.hasBegun() ? overflow.commit(write) : timedCommit(call, commits, write);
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
      // Rivals on this gateway take turns. Those on others are avoided by chance.
      if (attempt == 1) {
        call.moveTo(call.backend().admission().contended(contentionKey));
      } else {
        long limit = Math.min(MAX_BACK_OFF_MICROS, 2000L * attempt);
        Fiber.sleepNanos(1000 * ThreadLocalRandom.current().nextLong(limit));
      }
      seniority.claim(call, claim);
      if (attempt >= PATIENT_ATTEMPTS || (attempt > 1 && attempt * quickestNanos > PATIENT_NANOS)) {
        commits.rightOfWay().claim(reads, quickestNanos);
      }
      call.renewCatalog();
    }
  }

  private static long timedCommit(Call call, Commits commits, Write write) {
    CommitDelay delay = call.backend().admission().commitDelay();
    delay.began(call, System.nanoTime());
    try {
      return commits.commit(write);
    } finally {
      delay.ended(call, System.nanoTime());
    }
  }

  private static Parsed parse(String text) {
    Optional<List<DataUpdates.Operation>> plain = DataUpdates.parse(text, Template.NO_GRAPH);
    if (plain.isPresent()) {
      return new Parsed(run -> plain.get().forEach(run::apply), false);
    }
    List<Update> operations = Queries.parseUpdate(text).getOperations();
    return new Parsed(
        run -> {
          for (int i = 0; i < operations.size(); i++) {
            run.apply(operations.get(i), i == operations.size() - 1);
          }
        },
        operations.stream()
            .anyMatch(each -> each instanceof UpdateModify || each instanceof UpdateDeleteWhere));
  }
}
