package dev.hindsight.gateway.access;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a signed-on user's running requests go on until that user's next access token ends.
 *
 * <p>It reaches only those that were sent with its key, which the client makes up. Otherwise a
 * user's renewals would also keep alive what a thief had begun with an earlier token.
 *
 * @param identity see {@link Caller#identity}
 * @param groups those that the next token lists
 */
public record Renewal(String identity, String keyHash, Set<String> groups, long endMillis) {
  /** The header that has the key. */
  public static final String KEY = "Hindsight-Renewal-Key";

  private static final int LEAST_KEY_LENGTH = 16;

  /** Refuses a caller who has not signed on, and a key that could be guessed. */
  public static Renewal by(Caller caller, @Nullable String key) {
    Provider.User user = caller.user();
    if (user == null) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "only a provider's access token can renew requests");
    }
    if (key == null || key.length() < LEAST_KEY_LENGTH) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "send the header %s, with at least %d characters".formatted(KEY, LEAST_KEY_LENGTH));
    }
    return new Renewal(
        caller.identity(),
        TokenSecrets.hash(key),
        user.groups().groups(),
        user.end().toEpochMilli());
  }

  /** Whether it is for a caller's request. That keeps its rights, so no group may have gone. */
  boolean covers(Caller caller, String key) {
    Provider.User user = caller.user();
    return user != null
        && identity.equals(caller.identity())
        && keyHash.equals(TokenSecrets.hash(key))
        && groups.containsAll(user.groups().groups());
  }
}
