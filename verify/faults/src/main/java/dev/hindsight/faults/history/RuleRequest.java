package dev.hindsight.faults.history;

/** A write that sets a rule on where data may go, or that tests one. */
public record RuleRequest(Verb verb, String subject, Exchange exchange) {
  /** What was asked. */
  public enum Verb {
    /** Gives a prefix its home. */
    CLAIM,
    /** Gives an empty graph its home. */
    CREATE,
    /** Writes a graph whose home was acknowledged, and names no store. */
    AT_HOME,
    /** Writes or drops such a graph, and names another store. */
    ELSEWHERE,
    /** Writes, among others, to a store that its token may only read. */
    FORBIDDEN,
    /** The same by a load. */
    FORBIDDEN_LOAD
  }

  /** Whether it was told that it breaks the rule, as it does. */
  public boolean isRightlyRefused() {
    return exchange.refused()
        && switch (verb) {
          case ELSEWHERE -> exchange.code().equals("CONFLICT");
          case FORBIDDEN, FORBIDDEN_LOAD -> exchange.code().equals("FORBIDDEN");
          case CLAIM, CREATE, AT_HOME -> false;
        };
  }

  public String describe() {
    return verb + " " + subject + " [" + exchange.describe() + "]";
  }
}
