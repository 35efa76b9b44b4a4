package dev.hindsight.core;

import org.jspecify.annotations.Nullable;

/**
 * The quads that match four {@link Term#hash} values, each of which may be {@link #ANY}. All that a
 * query may read, or did read, and all that a write touches, is said in regions.
 */
public record Region(long predicate, long subject, long object, long graph) {
  /** Stands for every term. A term that really has this hash only widens its region. */
  public static final long ANY = 0;

  /** Null stands for any term. */
  public static Region of(@Nullable Term subject, @Nullable Term predicate, @Nullable Term object) {
    return new Region(hash(predicate), hash(subject), hash(object), ANY);
  }

  /** The same in one graph, or in any for null. */
  public Region in(@Nullable Term name) {
    return new Region(predicate, subject, object, hash(name));
  }

  /** The same for another subject and object. */
  public Region between(long otherSubject, long otherObject) {
    return new Region(predicate, otherSubject, otherObject, graph);
  }

  /** The same for any subject and object. */
  public Region widened() {
    return between(ANY, ANY);
  }

  /**
   * The same for a subject that no quad has. A write too large to list its keys touches this, so a
   * reader of any part of the predicate depends on it too.
   */
  public Region unlisted() {
    return between(1, ANY);
  }

  /** Eight bytes for a region that holds this one: in any graph, and by one of its ends alone. */
  public long digest() {
    long hash =
        (subject != ANY ? subject : Long.rotateLeft(object, 21)) * 0x9E3779B97F4A7C15L + predicate;
    return (hash ^ (hash >>> 31)) * 0xBF58476D1CE4E5B9L;
  }

  private static long hash(@Nullable Term term) {
    return term == null ? ANY : term.hash();
  }
}
