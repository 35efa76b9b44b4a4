package dev.hindsight.gateway.access;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TokensTest {
  /** It takes a change, and then cannot be read. */
  private final LedgerClient ledger =
      (LedgerClient)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {LedgerClient.class},
              (_, method, _) ->
                  method.getName().equals("amend")
                      ? CompletableFuture.completedFuture(1L)
                      : CompletableFuture.failedFuture(
                          new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "no majority")));

  @Test
  void aFailureAfterATokenIsStoredLeavesTheOutcomeOpen() {
    Rights root = new Rights("root", Rights.ALL, Rights.ALL, Rights.ALL);
    TokenOrder order = new TokenOrder("new", List.of("*"), List.of(), List.of(), null, null, null);
    Tokens tokens = new Tokens(ledger, null);
    Catalog catalog = Catalog.of(Layout.EMPTY);
    HindsightException failure =
        assertThrows(
            HindsightException.class,
            () -> tokens.create(Caller.ANONYMOUS, root, catalog, order, Limits.NONE, List.of()));
    assertEquals(ErrorCode.WRITE_OUTCOME_UNKNOWN, failure.code());
  }
}
