package dev.hindsight.views;

/** Ends work on a view that has grown past what it is worth. */
final class TooLarge extends RuntimeException {
  TooLarge() {
    super(null, null, false, false);
  }
}
