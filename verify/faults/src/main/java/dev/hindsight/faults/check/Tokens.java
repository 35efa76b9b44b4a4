package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.TokenRequest;
import dev.hindsight.faults.history.TokenRequest.Verb;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Checks that a token is known from its making until its revocation, and never after. */
record Tokens(History history, Verdict verdict) {
  void check() {
    history.tokenRequests().stream()
        .collect(Collectors.groupingBy(TokenRequest::token))
        .values()
        .forEach(life -> life.forEach(request -> check(request, life)));
  }

  private void check(TokenRequest request, List<TokenRequest> life) {
    Exchange exchange = request.exchange();
    boolean unknown =
        request.presentsToken()
            ? exchange.status() == 401
            : request.verb() == Verb.REVOKE && exchange.status() == 404;
    if (request.verb() == Verb.MAKE || !(unknown || exchange.succeeded())) {
      return;
    }
    Supplier<String> evidence =
        () ->
            request.describe()
                + " beside "
                + life.stream()
                    .filter(r -> !r.presentsToken())
                    .map(TokenRequest::describe)
                    .toList();
    if (life.stream().anyMatch(r -> showsItsEnd(r) && r.exchange().end() < exchange.start())) {
      verdict.expect(Promise.REVOKED, unknown, evidence);
    } else if (life.stream()
        .noneMatch(other -> other != request && mayHaveEnded(other, exchange))) {
      verdict.expect(Promise.TOKEN_KEPT, !unknown, evidence);
    }
  }

  /** A revocation that was in doubt, or a forced start, is certain once a gateway has shown it. */
  private static boolean showsItsEnd(TokenRequest request) {
    return request.confirmsRevocation()
        || (request.presentsToken() && request.exchange().status() == 401);
  }

  private boolean mayHaveEnded(TokenRequest earlier, Exchange later) {
    return switch (earlier.verb()) {
      case REVOKE -> !earlier.exchange().refused() && earlier.exchange().start() <= later.end();
      case MAKE -> new Excuses(history).mayEndTokens(earlier.exchange().start(), later.end());
      case QUERY, UPDATE -> false;
    };
  }
}
