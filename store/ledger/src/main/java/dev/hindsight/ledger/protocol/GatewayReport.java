package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.HighWaterMark;

/**
 * What a gateway keeps on its disk, and tells the ledger's members. It always encodes to the same
 * length.
 *
 * @param era the latest that it has seen, or that a cold start has sealed it to
 */
public record GatewayReport(long era, HighWaterMark mark) {
  public static final GatewayReport NONE = new GatewayReport(0, HighWaterMark.NONE);

  /** Asks for one, after sealing the gateway to an era. 0 only asks. */
  public static Encoder request(long era) {
    return LedgerRequest.HIGH_WATER.begin().number(era);
  }

  public Encoder encode(Encoder out) {
    return mark.encode(out.fixed(era));
  }

  public static GatewayReport decode(Decoder in) {
    return new GatewayReport(in.fixed(), HighWaterMark.decode(in));
  }
}
