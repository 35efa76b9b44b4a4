package dev.hindsight.gateway.access;

/** What a request needs of its caller before any of its work is done. */
public enum Right {
  /** No token. */
  NONE,
  /** A token that was good when the gateway last heard from the ledger, which may be down. */
  MONITOR,
  /** The same, and it reads every store. */
  MONITOR_ALL,
  READ,
  WRITE,
  ADMIN,
  ADMIN_ALL;

  /** Refuses a caller who has it for no store. Which stores a request touches is checked later. */
  public void check(Rights rights) {
    switch (this) {
      // Every token may ask. What it may not read looks empty.
      case NONE, MONITOR, READ -> {}
      case MONITOR_ALL -> rights.require(rights.readsAll(), "read every store");
      case WRITE -> rights.require(rights.write() != 0, "write");
      case ADMIN -> rights.require(rights.admin() != 0, "administer a store");
      case ADMIN_ALL -> rights.requireAdmin();
    }
  }
}
