package dev.hindsight.faults.history;

/** One request that makes, revokes or presents a numbered token. */
public record TokenRequest(long token, Verb verb, Exchange exchange) {
  /** What was asked. */
  public enum Verb {
    MAKE,
    REVOKE,
    QUERY,
    UPDATE
  }

  /** A revocation that finds no token also tells its client that there is none. */
  public boolean confirmsRevocation() {
    return verb == Verb.REVOKE && (exchange.succeeded() || exchange.status() == 404);
  }

  public boolean presentsToken() {
    return verb == Verb.QUERY || verb == Verb.UPDATE;
  }

  public String describe() {
    return verb + " of token " + token + " [" + exchange.describe() + "]";
  }
}
