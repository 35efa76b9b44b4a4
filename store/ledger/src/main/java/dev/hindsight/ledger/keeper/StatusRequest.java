package dev.hindsight.ledger.keeper;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.protocol.LedgerRequest;
import org.jspecify.annotations.Nullable;

/**
 * Asks a member or a keeper for a {@link StatusReport}.
 *
 * @param era it first promises to refuse every lower one. 0 only asks
 * @param running the history of a ledger that asks while it serves, or null for a cold start
 */
public record StatusRequest(long era, @Nullable Ancestry running) {
  public static final StatusRequest LOOK = new StatusRequest(0, null);

  public Encoder encode() {
    Encoder out = LedgerRequest.SURVEY.begin().number(era).bool(running != null);
    return running == null ? out : running.encode(out);
  }

  public static StatusRequest decode(Decoder in) {
    return new StatusRequest(in.number(), in.bool() ? Ancestry.decode(in) : null);
  }
}
