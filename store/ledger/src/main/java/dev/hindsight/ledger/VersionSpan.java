package dev.hindsight.ledger;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The versions after one, through another. As text it is {@code AFTER-THROUGH}. */
public record VersionSpan(long after, long through) {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  public static VersionSpan parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "'%.100s' is not two versions, as in 7-12".formatted(text));
    }
    return new VersionSpan(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
  }

  public boolean has(long version) {
    return after < version && version <= through;
  }

  public static boolean anyHas(List<VersionSpan> spans, long version) {
    return spans.stream().anyMatch(span -> span.has(version));
  }

  public boolean isEmpty() {
    return through <= after;
  }

  @Override
  public String toString() {
    return after + "-" + through;
  }
}
