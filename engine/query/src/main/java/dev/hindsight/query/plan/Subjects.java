package dev.hindsight.query.plan;

/** Which subjects a fragment is for. A subject is shared if several of its stores may have it. */
public enum Subjects {
  /** Any subject, so one row may come from several stores. */
  ANY,

  /** Any subject, but the shared ones are {@linkplain Colocation known}. */
  COLOCATED,

  /** The gateway sends it no shared subject. */
  UNSHARED_KEYS,

  /** It drops the shared subjects, which its last parameter lists. */
  UNSHARED,

  /** It drops all but the shared subjects, which its last parameter lists. */
  SHARED;

  /** Whether each of its rows comes from only one store. */
  public boolean areDisjoint() {
    return this == UNSHARED_KEYS || this == UNSHARED;
  }

  public boolean needFilter() {
    return this == UNSHARED || this == SHARED;
  }
}
