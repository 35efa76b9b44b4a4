package dev.hindsight.faults.history;

/**
 * One query: a shape, and the number of the topic, source, entry or cell that it asks about.
 *
 * @param hidden the mask of the first stores that its token may not read
 */
public record View(Shape shape, long key, int hidden) {
  public View(Shape shape, long key) {
    this(shape, key, 0);
  }

  /** The recurring queries. */
  public enum Shape {
    /** A topic's entries with their sources' labels: a join over three stores. */
    JOIN,
    /** A topic's entries with OPTIONAL parts, in which a torn write or a dropped store shows. */
    PARTS,
    /** The number of entries that cite a source. */
    COUNT,
    /** The number of entries that cite a source, asked with EXISTS. */
    COUNT_EXISTS,
    /** The number of a topic's entries that cite nothing, which is 0 if all can be read. */
    UNCITED,
    /** The length of all notes whose source has a label below a bound: heavy enough to be kept. */
    PANEL,
    /**
     * The length of such notes as {@link #PANEL} has, for each topic, with the number of its
     * entries.
     */
    GROUPS,
    /** The first groups, or the first rows, in an order. */
    RANKING,
    /** A text search for the notes of a hundred entries in a row. */
    SEARCH,
    /** The graph of each of one entry's quads. */
    HOMES,
    /** What a path of any length reaches from one entry. */
    REACH,
    /** The length of each text that is written only to fill the commit feed. */
    BALLAST,
    /** All lots in the store that is replaced, rolled back and dropped. */
    STOCK,
    /** Every triple of one entry. */
    ENTRY,
    /** Every note: megabytes, streamed. */
    SCAN,
    /** Every account and counter. */
    BALANCES,
    /** One account, counter or group size. */
    CELL,
    /** The ends that both sides of a fork reach. Which side to follow first depends on the key. */
    FORK,
    /** A {@link #FORK} in other words, asked about once a second. */
    RARE_FORK,
    /** A {@link #FORK} on forks where a plan must be learned. */
    NARROW_FORK,
    /** The number of tags on a bunch of items, most of which the second store only repeats. */
    TAGS,
    /** The number of stamps on a batch of records that two stores divide: a star. */
    CASES,
    /** The walks along links from a field's entries, counted by their middle. */
    CHAIN,
    /** The number of a field's entries whose topic uses their source. */
    TRIANGLES,
    /** The sales of a list by region, its triangles of items, and a field's entries by topic. */
    SALES,
    /** What a path reaches from all the desks of a field, without repeats. */
    FED,
    /**
     * The first pairs of a source and a topic that uses it, with the number of the topic's entries.
     */
    FIRST_PAGE,
    /** The members of a family of classes, with reasoning and identity. */
    MEMBERS,
    /** A topic's entries, by the inverse of a superproperty. */
    CONCERNED,

    /** The edges of the shortest paths from a field, by a topic and an entry, to some sources. */
    CONNECTIONS,

    /**
     * The sources of {@link #CONNECTIONS} as a first page for each topic of a field, by LATERAL.
     */
    FIRST_USES,
    /** The names on the roll: so many rows from one shard that a gateway's notes go to a file. */
    ROLL,
    /** A predicate that nobody writes, so that no store is asked. */
    NOTHING,
    /** The one triple that has a memo's predicate. */
    MEMO,
    /** The triples of one named graph. */
    GRAPH,
    /** The triples of one named graph, by the Graph Store Protocol. */
    GRAPH_GET
  }

  public static final View SCAN = new View(Shape.SCAN, 0);
  public static final View ROLL = new View(Shape.ROLL, 0);
  public static final View BALLAST = new View(Shape.BALLAST, 0);
  public static final View STOCK = new View(Shape.STOCK, 0);
  public static final View BALANCES = new View(Shape.BALANCES, 0);

  /**
   * The deadline that it is sent with. The roll's reader stops reading while a fault is injected.
   */
  public int deadlineSeconds() {
    return shape == Shape.ROLL ? 6 * Exchange.DEADLINE_SECONDS : Exchange.DEADLINE_SECONDS;
  }

  public String describe() {
    return shape + " " + key + (hidden == 0 ? "" : " without the stores of mask " + hidden);
  }
}
