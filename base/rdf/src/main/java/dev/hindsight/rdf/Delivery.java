package dev.hindsight.rdf;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import org.jspecify.annotations.Nullable;

/**
 * What HTTP says of a file.
 *
 * @param framed whether its length is given, or it comes in chunks, so that a cut shows
 * @param packed whether it is said to be compressed or an archive
 * @param charset the one that its media type names
 */
public record Delivery(boolean framed, boolean packed, @Nullable String charset) {
  public static final Delivery PLAIN = new Delivery(true, false, null);

  /**
   * Reads the headers.
   *
   * @param coding the Content-Encoding, or an empty text
   * @throws HindsightException if that cannot be undone
   */
  public static Delivery of(
      boolean framed, String mediaType, String coding, @Nullable String charset) {
    // Some clients put their charset there.
    boolean coded = !coding.matches("(?i)(identity|none|binary|utf-?8|us-ascii)?");
    if (coded && !coding.matches("(?i)(x-)?(gzip|bzip2|xz|zstd)")) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE,
          "the Content-Encoding '%.40s' is not read; use gzip or zstd".formatted(coding));
    }
    return new Delivery(
        framed, coded || mediaType.matches("application/(x-)?(g?zip|bzip2|xz|zstd)"), charset);
  }
}
