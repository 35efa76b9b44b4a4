package dev.hindsight.gateway.write;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.WriteGate;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.CallParser;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.update.ParsedUpdate;
import dev.hindsight.update.Pending;
import dev.hindsight.writer.Write;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a SPARQL update as one serializable write. */
public final class Updates {

  private final Call call;
  private final String text;
  private final Omissions omissions = new Omissions();
  private final WriteGate gate;

  /** Only a short text's is kept from one try to the next. */
  private @Nullable ParsedUpdate early;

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
            ParsedUpdate update = early != null ? early : judge();
            return ConflictRetry.run(call, commits, pending -> attempt(commits, update, pending));
          });
    } finally {
      gate.withdraw(call);
    }
  }

  /** After a wait for the loop it may be too late to refuse it. A long text is parsed in turn. */
  private void judgeEarly() {
    if (text.length() < CallParser.LONG_TEXT_CHARACTERS) {
      early = judge();
    }
  }

  private ParsedUpdate judge() {
    // On a second try it is no rival of its own.
    gate.withdraw(call);
    ParsedUpdate parsed =
        call.parser().parse(text, () -> ParsedUpdate.of(text, this::namesDataset));
    if (!parsed.likelyReads().isEmpty()) {
      call.checkWrite(parsed.likelyReads());
      gate.admit(call, parsed.likelyReads(), call.visibleStores());
    }
    return parsed;
  }

  /** The parameters that change what a text does. Keys that were stored with none still match. */
  private static String targetOf(Call call) {
    return Stream.of("store", "using-graph-uri", "using-named-graph-uri")
        .flatMap(name -> call.parameters().all(name).stream().map(value -> "\n" + name + value))
        .collect(Collectors.joining());
  }

  private long attempt(Commits commits, ParsedUpdate update, Pending pending) {
    try (OverflowLoad overflow = new OverflowLoad(call, commits, pending)) {
      update.evaluate(
          new CallContext(call, commits.store(), pending, omissions), pending, overflow);
      Write write = pending.toWrite();
      return overflow.hasBegun() ? overflow.commit(write) : commits.commit(write, pending);
    }
  }

  private boolean namesDataset() {
    for (String name : List.of("using-graph-uri", "using-named-graph-uri")) {
      if (call.parameters().all(name).contains("")) {
        throw new HindsightException(ErrorCode.BAD_REQUEST, name + " is empty; give it a graph");
      }
    }
    return CallContext.datasetOf(call) != null;
  }
}
