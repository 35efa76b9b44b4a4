package dev.hindsight.faults.history;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** What a write asks for. */
public sealed interface Change {
  /** Whether it is sent as RDF, to be loaded. */
  @JsonIgnore
  default boolean isBulk() {
    return this instanceof Load
        || this instanceof Unload
        || this instanceof Patch
        || this instanceof LoadFixtures
        || this instanceof LoadNarrowForks
        || this instanceof LoadWeb
        || this instanceof LoadRoll
        || this instanceof Restock
        || (this instanceof Graph graph && graph.method() != Graph.Method.DELETE);
  }

  /**
   * A bulk delete has no room for one, and a graph's or a store's would go when that is replaced. A
   * receipt would also take a write to a shard that it must not touch.
   */
  default boolean leavesReceipt() {
    return !(this instanceof Unload
        || this instanceof Graph
        || this instanceof Restock
        || this instanceof Memo
        || this instanceof Nothing);
  }

  /** Entries with consecutive numbers, which are added together and removed together. */
  record Range(long first, int count) {
    public static final Range EMPTY = new Range(0, 0);
  }

  /** What a named graph holds: triples with consecutive numbers, and some with blank nodes. */
  record Contents(long first, int count, int blanks) {
    public static final Contents NONE = new Contents(0, 0, 0);
  }

  /** A write by the Graph Store Protocol. */
  record Graph(Method method, int graph, Contents before, Contents after) implements Change {
    /** As in HTTP. */
    public enum Method {
      PUT,
      POST,
      DELETE
    }

    /** What the request's body holds. */
    public Contents sent() {
      return method == Method.POST
          ? new Contents(before.first() + before.count(), after.count() - before.count(), 1)
          : after;
    }
  }

  /**
   * Changes all that the store of stock holds, which is numbered lots.
   *
   * @param version for a rollback, the version to go back to
   */
  record Restock(Step step, Range before, Range after, long version) implements Change {
    /** A drop is made by a command, which names no version. */
    public enum Step {
      REPLACE,
      ROLLBACK,
      DROP
    }
  }

  /** Writes the labels and the opening balances. */
  record Setup() implements Change {}

  /** Loads the forks, which never change, and the first tags. */
  record LoadFixtures() implements Change {}

  /** Loads what history is misled with. */
  record LoadNarrowForks() implements Change {}

  /** Loads the links that many-to-many joins follow. */
  record LoadWeb() implements Change {}

  /** Writes the axioms that never change. */
  record WriteAxioms() implements Change {}

  /** Adds a class to the schema, with a member that has an alias. */
  record Classify(long kind) implements Change {}

  /** Loads one part of the roll, which then never changes. */
  record LoadRoll(int part) implements Change {}

  /** DELETE DATA and INSERT DATA in one request. */
  record Swap(Range added, Range removed) implements Change {}

  /** A deletion and an insertion as one RDF Patch. */
  record Patch(Range added, Range removed) implements Change {}

  /** A bulk load. */
  record Load(Range added) implements Change {}

  /** A bulk delete. */
  record Unload(Range removed) implements Change {}

  /** Moves the amount if the first account holds it. */
  record Transfer(int from, int to, int amount) implements Change {}

  /**
   * Gives one item a tag in the second store alone, and takes from the first a tag that both had.
   */
  record Retag(int gaining, int losing) implements Change {}

  /** Adds one text and removes another of that length, unless its number is 0. */
  record Ballast(long added, long removed, int length) implements Change {}

  /** Adds one triple, so to one shard, with a predicate that no other write has. */
  record Memo(long number, String store) implements Change {}

  /** An update that matches nothing, so that no shard's log has its idempotency key. */
  record Nothing() implements Change {}

  /** Adds one to a counter. */
  record Increment(int counter) implements Change {}

  /** Reads two accounts, and writes only its receipt. */
  record Audit(int first, int second) implements Change {}

  /** Counts a group's members and joins it, in a store that may have lacked the predicate. */
  record Enlist(int group) implements Change {}
}
