package dev.hindsight.faults.check;

/** What is checked. */
public enum Promise {
  EXACT("P1 P3 I2 I12: every answer is whole and exact at its version"),
  FRESH("P1: no request is ordered before one that had already returned"),
  DURABLE("P2: no acknowledged write is lost"),
  NOT_APPLIED("a write that was refused never takes effect"),
  ONCE("a write applies once, however often it is sent"),
  SERIALIZABLE("a conditional update reads the state just before its commit"),
  EXPLICIT("P3 P5: every failure has a documented code that names its cause"),
  PROMPT("P5 I11: a healthy gateway answers or refuses by the deadline"),
  QUICK(
      "P5 I11: a healthy gateway that refuses anything but an upload for overload does so in a second"),
  AVAILABLE("losing a minority, or a store that it does not need, fails no query; writes go on"),
  WRITABLE("losing a minority fails no write"),
  RECOVERS("the cluster recovers by itself"),
  BACKUP("a backup holds, and restores, exactly one fresh version, or does not look complete"),
  CHANGES("the change stream, applied to an export, gives a later export, blank nodes included"),
  SOURCES("a store that follows a source holds one whole edition of it, and never an older one"),
  TOKEN_KEPT("a token works on every gateway from when it is made until it is revoked"),
  REVOKED("a revoked token never works again"),
  CANCELLED("I11: a query that is cancelled, or loses its client, stops"),
  PLANS("P4: settled plans are no slower than the baseline, on copies or on the stores"),
  RIGHTS("I13: to a token for some stores, every answer is exactly that of those stores"),
  WRITE_RIGHTS("a write that touches a store which its token may not write is refused whole"),
  HOMES("a claimed prefix and a created graph keep their store"),
  TAGS("an answer keeps its tag on every gateway and plan, and a wait lasts until it differs"),
  ROUTED("no copy answers with copies=off or for a store that may not be copied"),
  COPIES_USED("I14 I15: once conditions have settled, every gateway answers mostly from copies"),
  COPIES_FIT("a copy keeps within its gateway's limit"),
  COPIES_STAY("I15: a pause moves no copy"),
  EXERCISED(
      "the run met each route, feature, rebuild of a copy and learned plan that it was meant to test");

  private final String statement;

  Promise(String statement) {
    this.statement = statement;
  }

  public String statement() {
    return statement;
  }
}
