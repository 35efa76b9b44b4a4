package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Region;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.WriteGate;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.sparql.DataUpdates;
import dev.hindsight.sparql.Queries;
import dev.hindsight.writer.Write;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.sparql.modify.request.UpdateDataDelete;
import org.apache.jena.sparql.modify.request.UpdateDeleteWhere;
import org.apache.jena.sparql.modify.request.UpdateModify;
import org.apache.jena.update.Update;
import org.jspecify.annotations.Nullable;

/** Runs a SPARQL update as one serializable write. */
public final class Updates {
  /** What an update does, and what it is likely to read. */
  private record Parsed(Consumer<UpdateRun> operations, Set<Region> reads) {}

  private final Call call;
  private final String text;
  private final Omissions omissions = new Omissions();
  private final WriteGate gate;

  /** Only a short text's is kept from one try to the next. */
  private @Nullable Parsed early;

  private Updates(Call call, String text) {
    this.call = call;
    this.text = text;
    gate = call.backend().admission().writes();
  }

  /** Takes the call through admission, and returns its answer. */
  public static Map<String, Object> run(Call call, String text) {
    Updates update = new Updates(call, text);
    Map<String, Object> answer = Json.object("version", update.run());
    return update.omissions.isEmpty() ? answer : update.omissions.addedTo(answer);
  }

  private long run() {
    try {
      call.enter(Admission.Kind.WRITE, text, Call.USUAL_TIMEOUT_MILLIS, this::judgeEarly);
      return call.carryThrough(
          () -> {
            Commits commits = new Commits(call, () -> text + targetOf(call));
            Consumer<UpdateRun> operations = (early != null ? early : judge()).operations();
            return Attempts.run(call, commits, pending -> attempt(commits, operations, pending));
          });
    } finally {
      gate.withdraw(call);
    }
  }

  /** After a wait for the loop it may be too late to refuse it. A long text is parsed in turn. */
  private void judgeEarly() {
    if (text.length() < Call.LONG_TEXT_CHARACTERS) {
      early = judge();
    }
  }

  private Parsed judge() {
    // On a second try it is no rival of its own.
    gate.withdraw(call);
    Parsed parsed = call.parse(text, this::parse);
    if (!parsed.reads().isEmpty()) {
      call.checkWrite(parsed.reads());
      gate.admit(call, parsed.reads());
    }
    return parsed;
  }

  /** The parameters that change what a text does. Keys that were stored with none still match. */
  private static String targetOf(Call call) {
    return Stream.of("store", "using-graph-uri", "using-named-graph-uri")
        .flatMap(name -> call.parameters().all(name).stream().map(value -> "\n" + name + value))
        .collect(Collectors.joining());
  }

  private long attempt(Commits commits, Consumer<UpdateRun> operations, Pending pending) {
    try (Overflow overflow = new Overflow(call, commits, pending)) {
      operations.accept(new UpdateRun(call, commits.store(), pending, overflow, omissions));
      Write write = pending.toWrite();
      return overflow.hasBegun() ? overflow.commit(write) : commits.commit(write, pending);
    }
  }

  private Parsed parse() {
    Optional<List<DataUpdates.Operation>> plain = DataUpdates.parse(text, Template.NO_GRAPH);
    if (plain.isPresent()) {
      requireDatasetHeeded(List.of());
      return new Parsed(run -> plain.get().forEach(run::apply), Set.of());
    }
    List<Update> operations = Queries.parseUpdate(text).getOperations();
    requireDatasetHeeded(operations);
    return new Parsed(
        run -> {
          for (int i = 0; i < operations.size(); i++) {
            run.apply(operations.get(i), i == operations.size() - 1);
          }
        },
        Modification.likelyReads(operations));
  }

  /** The dataset is that of a WHERE. It must not be taken to limit what else an update removes. */
  private void requireDatasetHeeded(List<Update> operations) {
    for (String name : List.of("using-graph-uri", "using-named-graph-uri")) {
      if (call.parameters().all(name).contains("")) {
        throw new HindsightException(ErrorCode.BAD_REQUEST, name + " is empty; give it a graph");
      }
    }
    if (call.dataset("using-graph-uri", "using-named-graph-uri") != null
        && (operations.stream()
                .noneMatch(
                    each -> each instanceof UpdateModify || each instanceof UpdateDeleteWhere)
            || operations.stream()
                .anyMatch(
                    each ->
                        each instanceof UpdateDataDelete delete
                            && !delete.getQuads().stream().allMatch(Template::namesGraph)))) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "using-graph-uri and using-named-graph-uri apply only to a WHERE; name the graph of"
              + " other operations with GRAPH");
    }
  }
}
