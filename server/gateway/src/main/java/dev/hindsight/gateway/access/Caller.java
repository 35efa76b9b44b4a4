package dev.hindsight.gateway.access;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request.
 *
 * @param identity tells callers apart: the hash of our own token, or a provider and its subject
 * @param name for people
 * @param user what a provider says of the caller, if that is how it signed in
 * @param limits those of its own token
 * @param end when its token expires, if it does
 */
public record Caller(
    String identity,
    String name,
    Provider.@Nullable User user,
    Limits limits,
    @Nullable Instant end) {
  /** Has no token, and on an open gateway may do everything. */
  static final Caller ANONYMOUS = new Caller("", "anonymous", null);

  Caller(String identity, String name, Provider.@Nullable User user) {
    this(identity, name, user, Limits.NONE, user == null ? null : user.end());
  }

  public boolean isAnonymous() {
    return identity.isEmpty();
  }

  /** No other token can have its name. */
  public boolean isRoot() {
    return user == null && name.equals(Grant.ROOT.name());
  }
}
