package dev.hindsight.ledger;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.concurrent.TimeUnit;

/**
 * The start of the one setting that lasts only for a time: an update's right of way. Its value is
 * in Base64. The ledger's leader removes it when its time is up, since its owner may have died.
 *
 * @param version tells one lease of an owner from the next
 * @param nanos counted from when a process first sees it, so no clocks need agree
 */
public record Lease(long version, long owner, long nanos) {
  public static final String SETTING = "right-of-way";
  public static final long LONGEST_NANOS = TimeUnit.MINUTES.toNanos(1);

  public Lease {
    nanos = Math.min(nanos, LONGEST_NANOS);
  }

  public Encoder encode() {
    return new Encoder().fixed(version).fixed(owner).number(nanos);
  }

  public static Lease decode(Decoder in) {
    return new Lease(in.fixed(), in.fixed(), in.number());
  }
}
