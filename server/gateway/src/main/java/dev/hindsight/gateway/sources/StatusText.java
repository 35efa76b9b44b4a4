package dev.hindsight.gateway.sources;

import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.HiddenNames;
import dev.hindsight.gateway.outbound.ServerFailure;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;

/**
 * Makes the texts that a refresh leaves in the log and in its status, which every gateway keeps on
 * disk. Each is one short line, whatever a server has sent.
 *
 * @param confined whether the store's data must stay on its own nodes. Nothing is then quoted
 */
record StatusText(boolean confined) {
  private static final int MOST_CHARACTERS = 1000;
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  String of(HindsightException thrown) {
    // Every reader of the store sees its status.
    HindsightException failure = HiddenNames.removedFrom(thrown);
    if (!confined) {
      return line(failure.getMessage());
    }
    String own =
        failure instanceof ServerFailure theirs ? theirs.ownWords() : failure.code().name();
    return line(
        own.equals(failure.getMessage()) ? own : own + "; 'hindsight source refresh' says more");
  }

  String of(List<Refresh.Remark> remarks) {
    return line(
        remarks.stream()
            .map(
                each ->
                    each.ownWords()
                        + (confined || each.names().isEmpty() ? "" : ": " + each.names()))
            .collect(Collectors.joining("; ")));
  }

  static String line(String text) {
    return UNPRINTABLE
        .matcher(StringUtils.abbreviate(text, MOST_CHARACTERS))
        .replaceAll(
            found -> Matcher.quoteReplacement("\\u%04X".formatted(found.group().codePointAt(0))));
  }
}
