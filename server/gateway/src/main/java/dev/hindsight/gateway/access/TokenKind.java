package dev.hindsight.gateway.access;

import com.nimbusds.jose.Header;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.proc.BadJWTException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Tells access tokens from the ID, refresh and logout tokens that a provider signs with the same
 * key. Few providers mark them as RFC 9068 asks, so a token's own word counts first, and then the
 * claims that only the other kinds have.
 */
final class TokenKind {
  /** The claims in which providers name a token's kind. */
  private static final List<String> KINDS =
      List.of("typ", "token_use", "token_type", "tokenType", "tokenName");

  private static final Pattern ACCESS =
      Pattern.compile("(?i)(application/)?at\\+jwt|(access|bearer|dpop)([-_]?token)?");
  private static final Pattern OTHER =
      Pattern.compile("(?i)(id|refresh|offline|logout)([-_]?token)?");
  private static final List<String> FOREIGN_CLAIMS =
      List.of("at_hash", "c_hash", "s_hash", "events");

  /** ID tokens without a nonce still have one of these: Auth0's the first, Entra's the second. */
  private static final List<String> SIGN_IN_CLAIMS = List.of("sid", "uti");

  /** The claims in which access tokens name the client that they were given to. */
  private static final List<String> CLIENT_CLAIMS =
      List.of("client_id", "azp", "appid", "cid", "applicationId");

  private TokenKind() {}

  static void requireAccess(Header header, JWTClaimsSet claims) throws BadJWTException {
    boolean saysAccess = ACCESS.matcher(String.valueOf(header.getType())).matches();
    for (String name : KINDS) {
      if (claims.getClaim(name) instanceof String kind) {
        if (OTHER.matcher(kind).matches()) {
          throw otherKind("its " + name + " is " + kind);
        }
        saysAccess |= ACCESS.matcher(kind).matches();
      }
    }
    if (saysAccess) {
      return;
    }
    for (String name : FOREIGN_CLAIMS) {
      if (claims.getClaim(name) != null) {
        throw otherKind("it has the claim " + name);
      }
    }
    // Some providers copy the nonce into access tokens, which then have scopes.
    if (claims.getClaim("nonce") != null && !hasAny(claims, Memberships.SCOPES)) {
      throw otherKind("it has a nonce and no scope, like an ID token");
    }
    if (hasAny(claims, SIGN_IN_CLAIMS)
        && !hasAny(claims, Memberships.SCOPES)
        && !hasAny(claims, CLIENT_CLAIMS)) {
      throw otherKind("it has a sid or uti but names no scope or client, like an ID token");
    }
    if (claims.getAudience().size() > 1
        && claims.getClaim("azp") instanceof String client
        && claims.getAudience().contains(client)
        && !hasAny(claims, Memberships.SCOPES)
        && claims.getClaim("client_id") == null) {
      throw otherKind("it is addressed to its own client too and has no scope, like an ID token");
    }
  }

  private static boolean hasAny(JWTClaimsSet claims, List<String> names) {
    return names.stream().anyMatch(name -> claims.getClaim(name) != null);
  }

  private static BadJWTException otherKind(String sign) {
    return new BadJWTException(sign + ", so it is not an access token");
  }
}
