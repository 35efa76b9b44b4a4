package dev.hindsight.cli.backup;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.write.StandbyGate;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOPredicate;
import org.jspecify.annotations.Nullable;

/** Reads and changes a cluster's {@link Standby} state. */
record StandbyClient(GatewayClient client) {
  /** A load may wait ten seconds for the serving copies. No step commits twice. */
  static final Duration FIRST_SILENCE = Duration.ofSeconds(15);

  /**
   * What {@code /standby} says.
   *
   * @param state null if it has never been a standby
   * @param primary the addresses of its primary, as far as it has been told; the usual one first
   * @param unavailable the stores that have lost their majority
   */
  record Status(@Nullable Standby state, List<String> primary, List<String> unavailable) {
    /** Its state, which it must have. */
    Standby required() {
      if (state == null) {
        throw Usage.error("this cluster is no standby");
      }
      return state;
    }

    /**
     * The ledger takes a small write that no replica can apply, so the state alone proves little.
     */
    void requireAvailable() {
      if (!unavailable.isEmpty()) {
        throw new HindsightException(
            ErrorCode.STORE_UNREACHABLE,
            "the standby cannot serve store %s; start its replicas, or drop the store and add it again"
                .formatted(String.join(", ", unavailable)));
      }
    }
  }

  Status status() throws IOException {
    JsonNode answer = client.json(client.request("/standby"));
    return new Status(
        Standby.parse(answer.required("state").asText()),
        Stream.concat(
                Stream.ofNullable(answer.path("primary").textValue()),
                Backup.texts(answer.path("primaryGateways")).stream())
            .toList(),
        Backup.texts(answer.path("unavailable")));
  }

  /** Tells it where a promotion finds its primary. */
  void notePrimary(Standby state, List<String> addresses) throws IOException {
    var request = step(state, state).header(StandbyGate.PRIMARY.toString(), addresses.getFirst());
    String others = String.join(" ", addresses.subList(1, addresses.size()));
    client.json(
        others.isEmpty()
            ? request
            : request.header(StandbyGate.PRIMARY_GATEWAYS.toString(), others));
  }

  /** Keeps the first address. Two sites may give their gateways the same names, each its own. */
  List<String> withoutOwnGateways(List<String> addresses) {
    if (addresses.size() == 1) {
      return addresses;
    }
    List<String> own = SettingsReader.gatewaysIn(BaseBackup.listing(client));
    return Stream.concat(
            addresses.stream().limit(1), addresses.stream().skip(1).filter(not(own::contains)))
        .toList();
  }

  /** Asks it to hold its first writes back while its old primary answers. Says whether it will. */
  boolean lease(Standby state) throws IOException {
    return client
        .json(step(state, state).header(StandbyGate.LEASE.toString(), "true"))
        .path("leased")
        .asBoolean();
  }

  /**
   * Makes steps until one says that there is no more to do, or the standby is promoted, and gives
   * its state then. Others may make steps meanwhile.
   */
  Standby advance(IOPredicate<Status> step) throws IOException {
    while (true) {
      Status status = status();
      Standby state = status.required();
      try {
        if (!state.following() || !step.test(status)) {
          return state;
        }
      } catch (HindsightException failure) {
        // Otherwise the step has been made after all, or another follower's, or a promotion.
        // Being emptied once more is no progress.
        Standby now = status().required();
        if (state.equals(now) || (state.awaitsRefill() && now.awaitsRefill())) {
          throw failure;
        }
      }
    }
  }

  /** A client whose writes commit only in one state, and leave another. */
  GatewayClient stepping(@Nullable Standby from, Standby to) {
    return client.with(
        from == null
            ? Map.of(StandbyGate.TO.toString(), Standby.text(to))
            : Map.of(
                StandbyGate.FROM.toString(),
                Standby.text(from),
                StandbyGate.TO.toString(),
                Standby.text(to)));
  }

  /** A step with no data. */
  void move(@Nullable Standby from, Standby to) throws IOException {
    client.json(step(from, to));
  }

  private HttpRequest.Builder step(@Nullable Standby from, Standby to) {
    return stepping(from, to).request("/standby").POST(HttpRequest.BodyPublishers.noBody());
  }

  /** What it has of its primary, in words. */
  static String holding(Standby state) {
    return state.version() == Standby.NOTHING
        ? "nothing of its primary"
        : "exactly its primary's writes through version "
            + state.version()
            + (state.millis() == 0
                ? ""
                : ", which are all up to " + Instant.ofEpochMilli(state.millis()));
  }
}
