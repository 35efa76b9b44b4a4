package dev.hindsight.gateway.outbound;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.rdf.Delivery;
import dev.hindsight.rdf.References;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches documents from allowed addresses. It blocks. */
public final class Fetcher {
  static final int MAX_BYTES = 64 << 20;
  private static final int MAX_REDIRECTS = 5;
  private static final int MOST_KNOWN_LOGINS = 1000;
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
  private static final Set<Integer> MOVES = Set.of(301, 308);

  /**
   * A successful response.
   *
   * @param asked the address that was asked for
   * @param home where the document has moved to for good, or else the one that was asked for
   * @param address the one that finally gave it
   */
  public record Fetched<T>(URI asked, URI home, URI address, HttpHeaders headers, T body) {
    public String mediaType() {
      return header("Content-Type").split(";", -1)[0].strip().toLowerCase(Locale.ROOT);
    }

    @Nullable String charset() {
      return Exchange.charset(header("Content-Type"));
    }

    /**
     * It has no charset, since a syntax of RDF has its own, and servers name theirs for any file.
     */
    public Delivery delivery() {
      boolean framed =
          !header("Content-Length").isEmpty()
              || header("Transfer-Encoding").equalsIgnoreCase("chunked");
      return Delivery.of(framed, mediaType(), header("Content-Encoding"), null);
    }

    /** The empty string if it has none. */
    public String header(String name) {
      return headers.firstValue(name).orElse("");
    }
  }

  /** What a caller wants of a response's body, or else the start of its text. */
  private record Body<T>(@Nullable T wanted, String excerpt) {}

  private final AllowedAddresses allowed;

  /** The addresses that were last seen to take Basic. */
  private final Set<URI> takeBasic =
      Collections.newSetFromMap(
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .maximumSize(MOST_KNOWN_LOGINS)
              .<URI, Boolean>build()
              .asMap());

  public Fetcher(AllowedAddresses allowed) {
    this.allowed = allowed;
  }

  /** Refuses an address that may not be opened. */
  public void check(String address) {
    allowed.check(address);
  }

  /** Gets a whole document. */
  public Fetched<byte[]> fetch(String address, String accept, Deadline deadline) {
    try (ChargedBodies bodies = new ChargedBodies()) {
      return fetch(
          address,
          accept,
          null,
          null,
          deadline,
          HttpResponse.BodyHandlers.limiting(bodies, MAX_BYTES));
    }
  }

  /**
   * Posts a form, or with none gets a document, and returns once the answer begins. The caller
   * closes its body.
   *
   * @param credential is sent to the address's own server, and to none that it redirects to. It
   *     fails if the answer could therefore be what a stranger gets
   */
  Fetched<InputStream> open(
      String address,
      String accept,
      @Nullable String form,
      @Nullable Credential credential,
      Deadline deadline) {
    return fetch(
        address, accept, form, credential, deadline, HttpResponse.BodyHandlers.ofInputStream());
  }

  private <T> Fetched<T> fetch(
      String address,
      String accept,
      @Nullable String form,
      @Nullable Credential credential,
      Deadline deadline,
      HttpResponse.BodyHandler<T> reader) {
    URI asked = allowed.check(address);
    Transport transport = new Transport(address, deadline);
    URI home = asked;
    URI target = asked;
    String body = form;
    for (int redirects = 0; redirects <= MAX_REDIRECTS; redirects++) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(target)
              .header("Accept", accept)
              .header("User-Agent", "Hindsight")
              .header("Cache-Control", "no-cache");
      if (body != null) {
        request
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(HttpRequest.BodyPublishers.ofString(body));
      }
      Credential own = AllowedAddresses.isSameServer(asked, target) ? credential : null;
      HttpResponse<Body<T>> response = sendAs(own, request, transport, reading(reader));
      T wanted = response.body().wanted();
      if (wanted != null) {
        return new Fetched<>(asked, home, target, response.headers(), wanted);
      }
      URI next = redirectOf(address, response, form != null);
      if (own != null
          && !AllowedAddresses.isSameServer(asked, next)
          && (form != null || isForStrangersToo(response, next, request, transport))) {
        throw ServerFailure.of(
                address,
                "its credential does not follow a redirect to another server, which may show a stranger less; set the source to the new address")
            .quoting(withoutQuery(next.toString()));
      }
      if (home.equals(target) && isMove(response, next)) {
        home = next;
      }
      target = next;
      body = response.statusCode() == 303 ? null : body;
    }
    throw ServerFailure.of(address, "it redirects too often");
  }

  private static <T> HttpResponse.BodyHandler<Body<T>> reading(HttpResponse.BodyHandler<T> reader) {
    return head ->
        head.statusCode() == 200 && !isPartial(200, head.headers())
            ? HttpResponse.BodySubscribers.mapping(reader.apply(head), all -> new Body<>(all, ""))
            : HttpResponse.BodySubscribers.mapping(new Excerpt(), text -> new Body<T>(null, text));
  }

  /**
   * Where a response without the wanted body leads. It fails if that is nowhere that is allowed.
   */
  private <T> URI redirectOf(String address, HttpResponse<Body<T>> response, boolean ofEndpoint) {
    int status = response.statusCode();
    Optional<String> location = response.headers().firstValue("Location");
    if (isPartial(status, response.headers())) {
      throw new Endpoints.Partial(address);
    }
    if (!REDIRECTS.contains(status) || location.isEmpty()) {
      boolean page = response.headers().firstValue("Content-Type").orElse("").contains("html");
      throw ServerFailure.of(address, "it answered with status " + status)
          .quoting(ofEndpoint && !page ? response.body().excerpt() : "");
    }
    String next;
    try {
      next = References.resolve(response.uri().toString(), location.get());
    } catch (IllegalArgumentException _) {
      throw ServerFailure.of(address, "it redirects to something that is not a URL");
    }
    try {
      return allowed.check(next);
    } catch (HindsightException refused) {
      throw ServerFailure.of(
              address, "it redirects to an address that --allow-address does not allow")
          .quoting(withoutQuery(next))
          .as(refused.code());
    }
  }

  /** The query of a redirect may be a signature or a token. */
  private static String withoutQuery(String address) {
    return address.replaceFirst("(?s)[?#].*", "").replaceFirst("//[^/]*@", "//");
  }

  /**
   * Whether a redirect leads to a lasting address. Any other may have a signature, a date or a
   * mirror's name.
   */
  private static boolean isMove(HttpResponse<?> redirect, URI next) {
    return !hasNewQuery(redirect, next)
        && (MOVES.contains(redirect.statusCode())
            || (AllowedAddresses.isSameServer(redirect.uri(), next)
                && next.getRawPath().equals(redirect.uri().getRawPath() + "/")));
  }

  private static boolean hasNewQuery(HttpResponse<?> redirect, URI next) {
    return next.getRawQuery() != null && !next.getRawQuery().equals(redirect.uri().getRawQuery());
  }

  /**
   * Whether a document has merely moved. Otherwise the credential has earned a link, such as a
   * signed one, that needs no credential.
   */
  private static boolean isForStrangersToo(
      HttpResponse<?> redirect, URI next, HttpRequest.Builder request, Transport transport) {
    boolean permanent = MOVES.contains(redirect.statusCode());
    if (hasNewQuery(redirect, next)) {
      return permanent && leadsAStrangerThere(redirect, request, transport);
    }
    return permanent
        || next.getRawPath().equals(redirect.uri().getRawPath())
        || leadsAStrangerThere(redirect, request, transport);
  }

  /** A server that is too busy to say may do so. */
  private static boolean leadsAStrangerThere(
      HttpResponse<?> redirect, HttpRequest.Builder request, Transport transport) {
    HttpResponse<?> probe = transport.send(request.build(), _ -> new Excerpt());
    return probe.statusCode() == 429
        || probe.statusCode() >= 500
        || probe.headers().firstValue("Location").equals(redirect.headers().firstValue("Location"));
  }

  /**
   * A password is sent as Basic only to a server that asks a stranger for no digest, or that has
   * refused the digest and offers Basic too. Virtuoso gives no challenge to a request that has
   * Basic.
   */
  private <T> HttpResponse<T> sendAs(
      @Nullable Credential credential,
      HttpRequest.Builder request,
      Transport transport,
      HttpResponse.BodyHandler<T> reader) {
    HttpRequest bare = request.build();
    if (credential == null) {
      return transport.send(bare, reader);
    }
    Function<String, HttpResponse<T>> send =
        header -> transport.send(request.copy().header("Authorization", header).build(), reader);
    if (!credential.isPassword() || takeBasic.contains(bare.uri())) {
      HttpResponse<T> response = send.apply(credential.header());
      if (response.statusCode() != 401 || !takeBasic.remove(bare.uri())) {
        return response;
      }
    }
    List<String> offer =
        transport.send(bare, _ -> new Excerpt()).headers().allValues("WWW-Authenticate");
    Optional<HttpResponse<T>> ofDigest =
        credential.answer(offer, bare.method(), bare.uri()).map(send);
    if (ofDigest.isPresent()
        && (ofDigest.get().statusCode() != 401 || !Credential.offersBasic(offer))) {
      return ofDigest.get();
    }
    HttpResponse<T> response = send.apply(credential.header());
    if (response.statusCode() != 401) {
      takeBasic.add(bare.uri());
    }
    return ofDigest.isPresent() || response.statusCode() != 401
        ? response
        : credential
            .answer(response.headers().allValues("WWW-Authenticate"), bare.method(), bare.uri())
            .map(send)
            .orElse(response);
  }

  /**
   * Virtuoso marks a stop at its limit of rows or of time, with a status that its operator chooses.
   */
  private static boolean isPartial(int status, HttpHeaders headers) {
    return status == 206
        || headers.firstValue("X-SPARQL-MaxRows").isPresent()
        || headers
            .firstValue("X-SQL-State")
            .filter(state -> status == 200 || state.equals("S1TAT"))
            .isPresent();
  }
}
