package dev.hindsight.copy.parts;

import dev.hindsight.catalog.StorePart;
import dev.hindsight.core.Encoder;

/** The kinds of request to {@link Service#TABLES}, from level 3. Ordinals are sent: only append. */
public enum TableRequest {
  /** For a {@link TableReport}. */
  REPORT,
  /** The catalog has news for the node. */
  WAKE,
  /** A store, a range of keys, and a request about the copy of that part. */
  TO_PART;

  /** A request about a copy, on its way to a node's copy of a part. */
  public static byte[] toPart(StorePart part, byte[] request) {
    return TableReport.write(TO_PART.begin(), part).bytes(request).toBytes();
  }

  Encoder begin() {
    return new Encoder().number(ordinal());
  }
}
