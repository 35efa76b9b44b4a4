package dev.hindsight.catalog;

/**
 * The stores that a forced start has left out of service, as masks. The catalog may lack their last
 * writes, so it proves nothing about them.
 *
 * @param waived those that have not been heard since
 * @param fenced those that are known to hold writes which this history lacks
 */
public record Outages(long waived, long fenced) {
  public static final Outages NONE = new Outages(0, 0);

  /** Why a write to other stores may be refused. */
  public static final String HOMES_UNKNOWN =
      "while a store is waived or fenced, no graph can be given a home, or be known to have none";

  public long stores() {
    return waived | fenced;
  }

  public boolean covers(int store) {
    return (stores() >>> store & 1) != 0;
  }

  /** Why one of them cannot be used, and what to do about it. */
  public String explain(Store store) {
    return (fenced & store.mask()) != 0
        ? explainFence(store.name())
        : "store %s is unreachable: it was waived, and may hold writes that the ledger lacks; start its replicas, on empty folders if their data is gone"
            .formatted(store.name());
  }

  public static String explainFence(String store) {
    return "store %1$s is unreachable: it is fenced, since it may hold writes that a forced start left behind; run 'cluster salvage %1$s'"
        .formatted(store);
  }
}
