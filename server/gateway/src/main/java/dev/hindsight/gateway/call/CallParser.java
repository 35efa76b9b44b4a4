package dev.hindsight.gateway.call;

import dev.hindsight.core.Budget;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.sparql.ParseMeter;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Parses a call's texts, within its memory and its deadline. */
public final class CallParser {
  /** Parsing a text longer than this would hold up the event loop. */
  public static final int LONG_TEXT_CHARACTERS = 8 << 10;

  private final Call call;

  CallParser(Call call) {
    this.call = call;
  }

  /** Runs a parser. What it builds is charged until this run of the request ends. */
  public <T> T parse(String source, Supplier<T> parser) {
    MemoryAccount.Holding parsed = call.exchange().memory().hold();
    try {
      LongConsumer meter = parsed::add;
      LongConsumer untilDeadline =
          source.length() < LONG_TEXT_CHARACTERS
              ? meter
              : meter.andThen(_ -> call.deadline().check());
      return runParser(source, () -> ParseMeter.during(untilDeadline, parser));
    } catch (HindsightException failure) {
      parsed.close();
      throw failure;
    }
  }

  /** For making a text to parse. What is charged to it stays so for as long as a parse does. */
  public Budget budget() {
    return Budget.of(call.exchange().memory().hold(), () -> call.deadline().check());
  }

  /** Here if its text is short, and otherwise on another thread. */
  private <T> T runParser(String source, Supplier<T> parser) {
    return source.length() < LONG_TEXT_CHARACTERS
        ? parser.get()
        : call.job()
            .with(
                call.backend().admission().parsers(),
                () ->
                    Fiber.await(
                        CompletableFuture.supplyAsync(
                            () -> {
                              call.deadline().check();
                              return parser.get();
                            },
                            call.backend().parsers())));
  }
}
