package dev.hindsight.cli.backup;

import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.client.GatewayClient;
import dev.hindsight.gateway.write.StandbyGate;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and changes a cluster's {@link Standby} state. */
record StandbyClient(GatewayClient client) {
  /** A load may wait ten seconds for the serving copies. No step commits twice. */
  static final Duration FIRST_SILENCE = Duration.ofSeconds(15);

  /** Null if it has never been a standby. */
  @Nullable Standby state() throws IOException {
    return Standby.parse(client.json(client.request("/standby")).required("state").asText());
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
    client.json(stepping(from, to).request("/standby").POST(HttpRequest.BodyPublishers.noBody()));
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
