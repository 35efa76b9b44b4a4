package dev.hindsight.gateway.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.TestServer;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An answer claims no more of a write than the gateway knows. */
class WriteOutcomesTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          POST,   Idempotency-Key Origin,               OVERLOADED,         true
          POST,   Idempotency-Key Origin,               LEDGER_UNREACHABLE, true
          POST,   Idempotency-Key Origin,               WRITE_NOT_APPLIED,  true
          POST,   Idempotency-Key Origin,               SERVICE_FAILED,     true
          POST,   Idempotency-Key Origin Authorization, UNAUTHENTICATED,    true
          DELETE, Idempotency-Key X-Forwarded-For,      DEADLINE,           true
          PUT,    Idempotency-Key X-Forwarded-For,      OVERLOADED,         true
          PUT,    Idempotency-Key Via,                  MEMORY_LIMIT,       true
          POST,   Idempotency-Key Origin,               QUERY_SYNTAX,       false
          POST,   Idempotency-Key Origin,               UNAUTHENTICATED,    false
          DELETE, Idempotency-Key X-Forwarded-For,      NOT_FOUND,          false
          POST,   Idempotency-Key X-Forwarded-For,      OVERLOADED,         false
          DELETE, Idempotency-Key,                      LEDGER_UNREACHABLE, false
          DELETE, X-Forwarded-For,                      OVERLOADED,         false
          """)
  void theRefusalOfWhatMayBeAnUnseenRepeatSaysNothingOfTheFirstTry(
      String method, String headers, ErrorCode code, boolean unknown) throws IOException {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
              throw new HindsightException(code, "refused");
            })) {
      String answer =
          server.talk(
              "%s / HTTP/1.1\r\nConnection: close\r\n%s: x\r\n\r\n"
                  .formatted(method, headers.replace(" ", ": x\r\n")));
      assertTrue(answer.startsWith("HTTP/1.1 " + code.httpStatus()), answer);
      assertEquals(unknown, answer.contains("\"outcome\":\"WRITE_OUTCOME_UNKNOWN\""), answer);
      assertEquals(!unknown, answer.contains("WRITE_NOT_APPLIED"), answer);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "POST / HTTP/1.0, application/sparql-update, 400",
    "POST / HTTP/1.1, application/sparql-update, 400",
    "POST /keys HTTP/1.1, application/octet-stream, 400",
    "POST /?query=x HTTP/1.1, application/x-www-form-urlencoded, 200",
    "GET /?query=x HTTP/1.1, application/sparql-query, 200",
    "DELETE / HTTP/1.1, text/turtle, 400"
  })
  void aPostedTextWithNoLengthIsNotReadAsEmpty(String line, String type, int status)
      throws IOException {
    try (TestServer server =
        new TestServer(exchange -> exchange.response().json(200, exchange.bytes().length))) {
      String answer =
          server.talk("%s\r\nConnection: close\r\nContent-Type: %s\r\n\r\n".formatted(line, type));
      assertEquals("" + status, answer.split(" ", 3)[1], answer);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Origin, WRITE_NOT_APPLIED, false",
    "Other, WRITE_OUTCOME_UNKNOWN, false",
    "Other, WRITE_NOT_APPLIED, true"
  })
  void aMessageSaysNotAppliedOnlyIfTheOutcomeDoes(String header, ErrorCode outcome, boolean says)
      throws IOException {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.outcomeIfFailed(outcome);
              throw HindsightException.notApplied("store a is down", null);
            })) {
      String answer =
          server.talk(
              "POST / HTTP/1.1\r\nConnection: close\r\nIdempotency-Key: k\r\n%s: x\r\n\r\n"
                  .formatted(header));
      assertTrue(answer.contains("store a is down"), answer);
      assertEquals(says, answer.contains("not applied"), answer);
    }
  }
}
