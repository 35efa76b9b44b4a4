package dev.hindsight.gateway.access;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The groups that a token lists.
 *
 * @param absence why it has no such list, or null if it has one
 */
record Memberships(Set<String> groups, @Nullable String absence) {
  /** These claims may be lists with spaces between. In any other, a text is one group's name. */
  static final List<String> SCOPES = List.of("scope", "scp");

  /** The path's dots part names or belong to them. Quoting a name or escaping a dot is optional. */
  static Memberships in(Map<String, Object> claims, String path) {
    Object value =
        claims.getOrDefault(path, at(claims, path.replace("\\.", ".").replace("\"", "")));
    if (value == null) {
      return new Memberships(
          Set.of(),
          isKeptElsewhere(claims, path)
              ? ("the provider has left '%s' out of the token, as it does for a user in too many"
                      + " groups; have it list only this service's groups, or use roles")
                  .formatted(path)
              : "the token has no claim '%s'".formatted(path));
    }
    List<?> groups =
        switch (value) {
          case List<?> list -> list;
          case String words when SCOPES.contains(path) -> List.of(words.split(" "));
          default -> List.of(value);
        };
    return new Memberships(
        groups.stream().map(String::valueOf).collect(Collectors.toUnmodifiableSet()), null);
  }

  private static @Nullable Object at(Map<?, ?> members, String path) {
    Object found = members.get(path);
    for (int dot = path.indexOf('.'); found == null && dot >= 0; dot = path.indexOf('.', dot + 1)) {
      if (members.get(path.substring(0, dot)) instanceof Map<?, ?> inner) {
        found = at(inner, path.substring(dot + 1));
      }
    }
    return found;
  }

  /** OpenID Connect's distributed claims, and Entra's shorter mark for the same. */
  private static boolean isKeptElsewhere(Map<String, Object> claims, String path) {
    return at(claims, "_claim_names." + path) != null || claims.containsKey("has" + path);
  }
}
