package dev.hindsight.gateway.http;

/**
 * One run of a request that may run again, as when it waits for room or for its answer to change.
 * The run owns the headers that it sets, its answer and compressor, and all that it holds in the
 * request's memory. For the connection's loop.
 */
public final class RunScope {
  private final Exchange exchange;
  private final CharSequence[] headers;
  private final int holdings;

  /** Begins a run. */
  public RunScope(Exchange exchange) {
    this.exchange = exchange;
    headers = exchange.response().saveHeaders();
    holdings = exchange.memory().holdings();
  }

  /** Leaves the request as it was before the run. Nothing of its answer may have been sent. */
  public void undo() {
    exchange.response().discardUnsent();
    exchange.response().restoreHeaders(headers);
    exchange.answerRoom().free();
    exchange.memory().rewindTo(holdings);
  }
}
