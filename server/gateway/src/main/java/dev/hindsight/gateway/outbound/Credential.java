package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.query.Endpoints;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.jena.http.auth.AuthChallenge;
import org.jspecify.annotations.Nullable;

/**
 * What a gateway proves itself with to another server. It comes from a file with the one line
 * {@code USER:PASSWORD} or {@code Bearer TOKEN}. No method gives the secret but as a header.
 */
public final class Credential {
  private static final int MAX_BYTES = 16 << 10;
  private static final Pattern BEARER = Pattern.compile("Bearer +([!-~]+)");
  private static final Pattern PASSWORD = Pattern.compile("([^:\\p{Cntrl}\"\\\\]+):(\\P{Cntrl}*)");
  private static final Pattern DIGESTS = Pattern.compile("(?i)MD5|SHA-256");

  /** One challenge of a header that may have several: its scheme, and its parameters. */
  private static final Pattern CHALLENGE =
      Pattern.compile(
          "[\\w-]++(?:[\\s,]++[\\w*-]++\\s*+=\\s*+(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|[^\\s,]*+))*+");

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Null for a token. */
  private final @Nullable String user;

  private final String secret;

  private Credential(@Nullable String user, String secret) {
    this.user = user;
    this.secret = secret;
  }

  /** Reads a file of this machine. It blocks, and its failures quote nothing of the file. */
  public static Credential read(String file) {
    String line;
    try {
      Path path = Path.of(file);
      if (!Files.isRegularFile(path) || Files.size(path) > MAX_BYTES) {
        throw new IOException();
      }
      line = Files.readString(path).replaceAll("^\\uFEFF|[\\r\\n]+$", "");
    } catch (IOException | InvalidPathException _) {
      throw unusable(file, "is missing on this gateway, or is no short text that it may read");
    }
    Matcher bearer = BEARER.matcher(line);
    Matcher password = PASSWORD.matcher(line);
    if (bearer.matches()) {
      return new Credential(null, bearer.group(1));
    }
    if (password.matches()) {
      return new Credential(password.group(1), password.group(2));
    }
    throw unusable(file, "must have one line, either USER:PASSWORD or Bearer TOKEN");
  }

  private static HindsightException unusable(String file, String problem) {
    return new HindsightException(
        ErrorCode.SERVICE_FAILED, "the credential file " + file + " " + problem);
  }

  boolean isPassword() {
    return user != null;
  }

  /**
   * It is sent unasked, since some servers give a stranger a part of their data and no challenge.
   */
  String header() {
    return user == null ? "Bearer " + secret : "Basic " + basic();
  }

  private String basic() {
    return Base64.getEncoder().encodeToString((user + ":" + secret).getBytes(UTF_8));
  }

  /**
   * The header that answers the first challenge for a digest (RFC 7616), if there is one. Fuseki
   * and Virtuoso ask for that by default, and the JDK's client has only Basic.
   */
  Optional<String> answer(List<String> challenges, String method, URI target) {
    return ofScheme("Digest", challenges)
        .filter(_ -> user != null)
        .flatMap(challenge -> Stream.ofNullable(AuthChallenge.parse(challenge)))
        .filter(challenge -> DIGESTS.matcher(algorithmOf(challenge)).matches())
        .findFirst()
        .map(challenge -> digest(challenge, method, target));
  }

  static boolean offersBasic(List<String> challenges) {
    return ofScheme("Basic", challenges).findAny().isPresent();
  }

  private static Stream<String> ofScheme(String scheme, List<String> challenges) {
    return challenges.stream()
        .flatMap(header -> CHALLENGE.matcher(header).results().map(MatchResult::group))
        .filter(
            challenge -> challenge.regionMatches(true, 0, scheme + " ", 0, scheme.length() + 1));
  }

  private static String algorithmOf(AuthChallenge challenge) {
    return requireNonNullElse(challenge.algorithm, "MD5");
  }

  private String digest(AuthChallenge challenge, String method, URI target) {
    String algorithm = algorithmOf(challenge);
    String uri =
        (target.getRawPath().isEmpty() ? "/" : target.getRawPath())
            + (target.getRawQuery() == null ? "" : "?" + target.getRawQuery());
    String own = HexFormat.of().toHexDigits(RANDOM.nextLong());
    DigestUtils hash = new DigestUtils(algorithm);
    String response =
        hash.digestAsHex(
            hash.digestAsHex(user + ":" + challenge.realm + ":" + secret)
                + ":"
                + challenge.nonce
                + (challenge.qop == null ? ":" : ":00000001:" + own + ":auth:")
                + hash.digestAsHex(method + ":" + uri));
    return "Digest username=\"%s\", realm=\"%s\", nonce=\"%s\", uri=\"%s\", algorithm=%s, response=\"%s\""
            .formatted(user, challenge.realm, challenge.nonce, uri, algorithm, response)
        + (challenge.qop == null ? "" : ", qop=auth, nc=00000001, cnonce=\"" + own + "\"")
        + (challenge.opaque == null ? "" : ", opaque=\"" + challenge.opaque + "\"");
  }

  /** A failure without the secret. Its message may quote an answer, which may quote the request. */
  public HindsightException hiddenIn(HindsightException failure) {
    if (failure instanceof ServerFailure theirs) {
      return theirs.withQuote(this::hiddenIn);
    }
    String message = hiddenIn(failure.getMessage());
    return failure instanceof Endpoints.Partial || message.equals(failure.getMessage())
        ? failure
        : new HindsightException(failure.code(), message);
  }

  /** The same for a text that the server has chosen. */
  public String hiddenIn(String text) {
    return new SecretMask(user == null ? List.of(secret) : List.of(secret, basic())).applyTo(text);
  }
}
