package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.RuleRequest;

/** Checks that no write goes where it may not. How the others fail is for {@link Service}. */
record Rules(History history, Verdict verdict) {
  void check() {
    for (RuleRequest request : history.ruleRequests()) {
      Exchange exchange = request.exchange();
      if (exchange.succeeded() || request.isRightlyRefused()) {
        switch (request.verb()) {
          case ELSEWHERE -> verdict.expect(Promise.HOMES, !exchange.succeeded(), request::describe);
          case FORBIDDEN, FORBIDDEN_LOAD ->
              verdict.expect(Promise.WRITE_RIGHTS, !exchange.succeeded(), request::describe);
          case CLAIM, CREATE, AT_HOME -> {}
        }
      }
    }
  }
}
