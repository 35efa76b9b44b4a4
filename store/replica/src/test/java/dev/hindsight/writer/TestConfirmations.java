package dev.hindsight.writer;

import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.Timers;

/** Opens {@link Confirmations} to a simulation in another package. */
public final class TestConfirmations {
  private TestConfirmations() {}

  public static Confirmations of(
      Committer committer, Network network, LedgerClient ledger, Timers timers) {
    Confirmations confirmations = new Confirmations(network, ledger, timers);
    committer.onConfirmed(confirmations::confirmed);
    return confirmations;
  }
}
