package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * An OpenID Connect provider whose access tokens are taken.
 *
 * @param audience what a token's {@code aud} must hold
 * @param groupsClaim the claim that lists a user's groups, or a path to it with dots
 * @param groups what each group may do. A user has the rights of all of theirs.
 */
public record SignOn(String issuer, String audience, String groupsClaim, List<Grant> groups) {
  private static final Pattern SAFE_ADDRESS =
      Pattern.compile(
          "(https://[\\w.\\[\\]:-]+|http://(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d+)?)(/[!-~]*)?");

  public SignOn {
    requireSafe(issuer);
    if (audience.isBlank()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "sign-on needs an audience, or it would take tokens that are meant for other services");
    }
  }

  /** Keys that travel in the clear could be replaced on the way. */
  static String requireSafe(String address) {
    if (!SAFE_ADDRESS.matcher(address).matches()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST, "a provider's address must be https or loopback: " + address);
    }
    return address;
  }

  /** Whether a token that one of the two has checked is good for the other. */
  boolean checksAs(SignOn other) {
    return issuer.equals(other.issuer)
        && audience.equals(other.audience)
        && groupsClaim.equals(other.groupsClaim);
  }

  Rights rights(String name, Memberships memberships, Layout layout) {
    long read = 0;
    long write = 0;
    long admin = 0;
    for (Grant group : groups) {
      if (memberships.groups().contains(group.name())) {
        Rights given = group.rights(layout);
        read |= given.read();
        write |= given.write();
        admin |= given.admin();
      }
    }
    if (read == 0) {
      throw new HindsightException(
          ErrorCode.FORBIDDEN,
          memberships.absence() != null
              ? name + " has no rights: " + memberships.absence()
              : "no group in the '%s' of %s has a right to any store".formatted(groupsClaim, name));
    }
    return new Rights(name, read, write, admin);
  }
}
