package dev.hindsight.gateway.routes;

import dev.hindsight.gateway.http.Exchange;

/** Which parameters and conditions a request may have. */
interface ParameterRule {
  /** For a read whose answer no parameter of another request could be taken to narrow. */
  ParameterRule ANY = _ -> {};

  /** For a request whose handler chooses a rule, once it has read the body or other parameters. */
  ParameterRule BY_HANDLER = _ -> {};

  /** Refuses what the request would not heed. */
  void check(Exchange exchange);
}
