package dev.hindsight.gateway.sources;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Limits;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.outbound.CappedGraphs;
import dev.hindsight.gateway.outbound.Credential;
import dev.hindsight.rdf.TermRules;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a store is to follow, as the body of {@code PUT /sources/STORE} has it.
 *
 * @param graph of the endpoint, in place of its default graph
 * @param credentialFile the path of a file on every gateway
 * @param every a span such as {@code 15m}; null to refresh only on request
 * @param maxAge a span after which queries that need the store fail; null for none
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SourceOrder(
    @Nullable String endpoint,
    @Nullable String graph,
    @Nullable String dump,
    @Nullable String credentialFile,
    @Nullable String every,
    @Nullable String maxAge) {
  private static final int MAX_CHARACTERS = 2000;
  private static final Duration LEAST_SPAN = Duration.ofSeconds(1);
  private static final Pattern USER_INFO = Pattern.compile("(?s)[^/]*//[^/?#]*@.*");

  /** Reads a request's body, and refuses what cannot be followed. */
  public static SourceOrder read(byte[] json) {
    SourceOrder order;
    try {
      order = Json.read(json, SourceOrder.class);
    } catch (IOException _) {
      order = null;
    }
    require(
        order != null,
        "the body must be a JSON object with 'endpoint' or 'dump', and maybe 'graph', 'credentialFile', 'every' and 'maxAge'");
    requireNonNull(order).check();
    return order;
  }

  private void check() {
    require((endpoint == null) != (dump == null), "give either an endpoint or a dump");
    require(
        Stream.of(endpoint, graph, dump, credentialFile)
            .allMatch(text -> text == null || text.length() <= MAX_CHARACTERS),
        "an address, a graph or a path has at most 2,000 characters");
    require(
        !USER_INFO.matcher(address()).matches(),
        "the address must have no user or password; put those in a credential file");
    require(
        !CappedGraphs.asksQuery(address()),
        "the address has a query, whose answer may be cut short with no sign; give the endpoint alone");
    require(graph == null || dump == null, "only an endpoint takes a graph");
    if (graph != null) {
      TermRules.iri(graph);
    }
    require(
        credentialFile == null || credentialFile.startsWith("/"),
        "the credential file must be an absolute path on the gateways");
    Duration interval = interval();
    Duration oldest = oldest();
    require(
        interval == null || oldest == null || oldest.compareTo(interval) > 0,
        "the greatest age must be longer than the time between refreshes");
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new HindsightException(ErrorCode.BAD_REQUEST, problem);
    }
  }

  public String address() {
    return endpoint != null ? endpoint : requireNonNull(dump);
  }

  @Nullable Duration interval() {
    return span("the time between refreshes", every);
  }

  @Nullable Duration oldest() {
    return span("the greatest age", maxAge);
  }

  private static @Nullable Duration span(String what, @Nullable String text) {
    if (text == null) {
      return null;
    }
    Duration span = Duration.ofMillis(Limits.millisOf(what, text));
    require(
        span.compareTo(LEAST_SPAN) >= 0 && span.toDays() <= 36_500,
        what + " must be from 1s to 36500d");
    return span;
  }

  /** Whether both name the same data, whatever their times and credentials. */
  public boolean readsSameAs(SourceOrder other) {
    return Objects.equals(endpoint, other.endpoint)
        && Objects.equals(graph, other.graph)
        && Objects.equals(dump, other.dump);
  }

  /** Reads the file. It blocks. */
  public @Nullable Credential credential() {
    return credentialFile == null ? null : Credential.read(credentialFile);
  }
}
