package dev.hindsight.faults.check;

import dev.hindsight.faults.history.Copies;
import dev.hindsight.faults.history.History;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Checks that serving copies keep within their memory, stay put, and can be read at the end. */
record CopyRules(History history, Verdict verdict) {
  /** A gateway drops a copy that writes have grown too large, but not in the same instant. */
  private static final long OVER_LIMIT_MICROS = 5_000_000;

  void check() {
    Copies copies = history.copies();
    copies.sizes().stream()
        .sorted(Comparator.comparingLong(Copies.Size::micros))
        .collect(Collectors.groupingBy(Copies.Size::gateway))
        .values()
        .forEach(this::checkSizes);
    for (Copies.Pause pause : copies.pauses()) {
      // Groups that hold other data were changed for the data's sake, or the queries'.
      if (!pause.before().isEmpty() && pause.before().keySet().equals(pause.after().keySet())) {
        verdict.expect(Promise.COPIES_STAY, pause.before().equals(pause.after()), pause::toString);
      }
    }
    verdict.expect(
        Promise.RECOVERS,
        copies.unread().isEmpty(),
        () -> "gateways " + copies.unread() + " never answered the last read of everything");
  }

  private void checkSizes(List<Copies.Size> sizes) {
    Copies.Size firstOver = null;
    for (Copies.Size size : sizes) {
      boolean over = size.bytes() > size.limitBytes();
      firstOver = !over ? null : firstOver == null || wasHit(firstOver, size) ? size : firstOver;
      verdict.expect(
          Promise.COPIES_FIT,
          firstOver == null || size.micros() - firstOver.micros() <= OVER_LIMIT_MICROS,
          size::toString);
    }
  }

  private boolean wasHit(Copies.Size from, Copies.Size to) {
    return history.faultsKnown()
        && new Excuses(history).isHit(to.gateway(), from.micros(), to.micros());
  }
}
