package dev.hindsight.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import dev.hindsight.gateway.TestServer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class AnswerMemoryTest {
  @Test
  void aLongLiteralIsSentInPartsEvenIfItRepeats() throws Exception {
    AtomicLong charged = new AtomicLong();
    try (TestServer server =
        new TestServer(
            exchange -> {
              Answer answer =
                  new SolutionAnswer(exchange, Format.chosenBy(exchange, false), List.of("o"));
              TermTable terms = new TermTable();
              int id = terms.intern(Term.string("é\n".repeat(2 << 20)));
              answer.rows(new int[][] {{id, id}}, 2, terms);
              charged.set(exchange.memory().heldBytes());
              answer.finish();
            })) {
      String row = "{\"o\":{\"type\":\"literal\",\"value\":\"" + "é\\n".repeat(2 << 20) + "\"}}";
      assertTrue(
          new String(server.send(server.request("/")).body(), UTF_8)
              .endsWith("[\n" + row + ",\n" + row + "\n]}}\n"));
    }
    assertTrue(charged.get() < 3 << 20, "charged " + charged);
  }

  @Test
  void aStreamOfShortRowsIsChargedLittleMoreThanItsBuffers() throws Exception {
    AtomicLong charged = new AtomicLong();
    try (TestServer server =
        new TestServer(
            exchange -> {
              long before = MemoryAccount.PROCESS.heldBytes();
              Answer answer =
                  new SolutionAnswer(exchange, Format.chosenBy(exchange, false), List.of("o"));
              TermTable terms = new TermTable();
              int[][] columns = new int[1][20_000];
              Arrays.fill(columns[0], terms.intern(Term.string("x".repeat(100))));
              answer.rows(columns, columns[0].length, terms);
              charged.set(MemoryAccount.PROCESS.heldBytes() - before);
              answer.finish();
            })) {
      assertTrue(server.send(server.request("/")).body().length > 2_000_000);
    }
    assertTrue(charged.get() < 3 << 20, "charged " + charged);
  }

  @Test
  void aClientsFirstLongAnswerIsNotRefusedForWhatOthersLeaveUnread() throws Exception {
    try (RequestMemory unread = new RequestMemory(MemoryAccount.PROCESS);
        TestServer server =
            new TestServer(
                exchange -> {
                  Answer answer =
                      new SolutionAnswer(exchange, Format.chosenBy(exchange, false), List.of("o"));
                  TermTable terms = new TermTable();
                  int[][] columns = new int[1][2_000];
                  Arrays.fill(columns[0], terms.intern(Term.string("x".repeat(1000))));
                  answer.rows(columns, columns[0].length, terms);
                  answer.finish();
                })) {
      unread.hold().insist(MemoryAccount.PROCESS.limitBytes() / 4 * 3);
      assertTrue(server.send(server.request("/")).body().length > 2_000_000);
    }
  }
}
