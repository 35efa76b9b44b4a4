package dev.hindsight.bench.graph;

/** Decides which stores hold a triple. It is the same in every unit. */
public record Placement(Rule rule, int[] stores, double overlap) {
  /** How triples are dealt to the stores. */
  public enum Rule {
    /** Each triple goes to one store, earlier ones more often, and sometimes to a second. */
    BY_TRIPLE,
    /** All that is said of a subject goes to one store, and sometimes to a second. */
    BY_SUBJECT,
    /** The first store holds everything, and each other one repeats a part. */
    RESTATED
  }

  /** The stores that hold the triple, a bit each. */
  long holders(Kind subjectKind, int subjectPlace, int objectPlace) {
    if (stores.length == 1) {
      return 1L << stores[0];
    }
    long subject = Dice.roll(subjectKind.id(), subjectPlace);
    if (rule == Rule.RESTATED) {
      long holders = 1L << stores[0];
      for (int i = 1; i < stores.length; i++) {
        holders |= Dice.uniform(subject, stores[i]) < overlap ? 1L << stores[i] : 0;
      }
      return holders;
    }
    long key = rule == Rule.BY_SUBJECT ? subject : Dice.roll(subject, objectPlace);
    double draw = Dice.uniform(key, 0);
    int first = (int) (draw * (1 + draw) / 2 * stores.length);
    int second = Dice.uniform(key, 1) < overlap ? (first + 1) % stores.length : first;
    return 1L << stores[first] | 1L << stores[second];
  }

  /** Every store that may hold a triple, a bit each. */
  public long mask() {
    long mask = 0;
    for (int store : stores) {
      mask |= 1L << store;
    }
    return mask;
  }
}
