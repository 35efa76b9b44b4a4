package dev.hindsight.gateway.call;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.gateway.http.Conditions;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.gateway.results.Format;
import dev.hindsight.gateway.results.SolutionAnswer;
import dev.hindsight.gateway.waiting.WaitingReads;
import dev.hindsight.query.cache.ResultCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another gateway may answer a waiting read from before a write that this one has heard of. */
class OlderAnswerTest extends OnOneCall {
  private static final long HEARD = 5;

  private final AtomicInteger runs = new AtomicInteger();

  OlderAnswerTest(@TempDir Path scratch) {
    super(scratch);
  }

  /** Only its first run is old, and finds the rows that the client has. */
  private Answer run(Call call, @Nullable Conditions conditions) {
    boolean isOld = runs.getAndIncrement() == 0;
    Answer answer = new SolutionAnswer(call.exchange(), Format.JSON, null);
    answer.tagAs(ASK, isOld ? conditions : null);
    call.exchange().response().header(Call.VERSION, isOld ? HEARD - 1 : HEARD);
    return answer;
  }

  @Test
  void theReadDoesNotSleepThroughThatWrite() throws Exception {
    version = HEARD;
    latest = latest.skippedTo(HEARD, Map.of());
    ResultCache results = new ResultCache((_, _) -> {}, _ -> 0);
    results.jumped(latest);
    steps =
        call -> {
          new WaitingReads(server.loops(), call.backend().ledger(), results)
              .serve(call, "", this::run);
          return "";
        };
    var request =
        server
            .request("/")
            .header("If-None-Match", "*")
            .header("Prefer", "wait=200")
            .timeout(Duration.ofSeconds(30));

    assertEquals(200, server.send(request).statusCode());
    assertEquals(2, runs.get());
  }
}
