package dev.hindsight.ledger;

/**
 * Which of a store's writes an export has: all of each up to one version, and nothing of those
 * after another. It may have any part of those between.
 */
public record Coverage(long wholeThrough, long noneAfter) {
  public static final Coverage ALL = new Coverage(Long.MAX_VALUE, Long.MAX_VALUE);

  /** The same for another history, which shares the versions up to this one. */
  public Coverage upTo(long version) {
    return new Coverage(Math.min(wholeThrough, version), Math.min(noneAfter, version));
  }

  /** The fingerprint of a write's key, marked if the export may have only a part of the write. */
  public long judge(long version, long fingerprint) {
    return version <= wholeThrough
        ? fingerprint
        : SharedKeys.withCount(fingerprint, SharedKeys.DOUBTFUL);
  }
}
