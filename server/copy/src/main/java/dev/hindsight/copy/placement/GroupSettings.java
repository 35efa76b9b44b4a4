package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A placement as settings of the catalog: deflated, in Base64, and cut into pieces that fit.
 *
 * <pre>
 * placement/v1            STAMP COUNT FIRST-PIECE
 * placement/v1/STAMP/N    piece N, from 1
 * </pre>
 *
 * The head is written after the other pieces, so that one placement takes over from another at
 * once.
 */
final class GroupSettings {
  private static final String HEAD = "placement/v1";
  private static final int PIECE_CHARACTERS = 16_000;

  /** Two placements fit in the settings that tokens leave free. */
  private static final int MAX_PIECES = 8;

  private GroupSettings() {}

  /** The same string until the placement changes. */
  static @Nullable String head(Map<String, String> settings) {
    return settings.get(HEAD);
  }

  /** None if a piece is missing, as when two planners wrote at once. */
  static Groups read(Map<String, String> settings) {
    String head = head(settings);
    if (head == null) {
      return Groups.NONE;
    }
    String[] words = head.split(" ", 3);
    StringBuilder text = new StringBuilder(words[2]);
    for (int number = 1; number < Integer.parseInt(words[1]); number++) {
      String piece = settings.get(key(words[0], number));
      if (piece == null) {
        return Groups.NONE;
      }
      text.append(piece);
    }
    byte[] packed = Base64.getDecoder().decode(text.toString());
    return Groups.decode(readAll(new InflaterInputStream(new ByteArrayInputStream(packed))));
  }

  /** The changes that publish a placement, in order. */
  static List<Change.Setting> write(Groups groups, Map<String, String> settings, long stamp) {
    List<Change.Setting> changes = new ArrayList<>();
    String head = "";
    if (!groups.all().isEmpty()) {
      String text =
          Base64.getEncoder()
              .encodeToString(
                  readAll(new DeflaterInputStream(new ByteArrayInputStream(groups.encode()))));
      int count = Math.ceilDiv(text.length(), PIECE_CHARACTERS);
      if (count > MAX_PIECES) {
        throw new HindsightException(
            ErrorCode.LIMIT_EXCEEDED, "the groups name too many predicates to be published");
      }
      for (int number = 1; number < count; number++) {
        changes.add(new Change.Setting(key(Long.toString(stamp), number), piece(text, number)));
      }
      head = stamp + " " + count + " " + piece(text, 0);
    }
    changes.add(new Change.Setting(HEAD, head));
    settings.keySet().stream()
        .filter(key -> key.startsWith(HEAD + "/"))
        .forEach(key -> changes.add(new Change.Setting(key, "")));
    return changes;
  }

  private static String key(String stamp, int number) {
    return HEAD + "/" + stamp + "/" + number;
  }

  private static String piece(String text, int number) {
    return text.substring(
        number * PIECE_CHARACTERS, Math.min(text.length(), (number + 1) * PIECE_CHARACTERS));
  }

  private static byte[] readAll(InputStream source) {
    try (source) {
      return source.readAllBytes();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
