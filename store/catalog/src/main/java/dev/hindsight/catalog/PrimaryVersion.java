package dev.hindsight.catalog;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** A version of a standby's primary. Eras' numbers rise, even where writes have been lost. */
public record PrimaryVersion(long era, long version) {
  public static final PrimaryVersion NONE = new PrimaryVersion(0, 0);

  /** Reads what {@link #text} gives. */
  public static PrimaryVersion parse(String text) {
    if (!text.matches("\\d{1,18} \\d{1,18}")) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "'%.100s' is not an era and a version".formatted(text));
    }
    int space = text.indexOf(' ');
    return new PrimaryVersion(
        Long.parseLong(text.substring(0, space)), Long.parseLong(text.substring(space + 1)));
  }

  public String text() {
    return era + " " + version;
  }

  public boolean isAfter(PrimaryVersion other) {
    return era == other.era ? version > other.version : era > other.era;
  }
}
