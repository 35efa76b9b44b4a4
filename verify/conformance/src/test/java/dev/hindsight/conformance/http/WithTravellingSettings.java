package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.http.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Two clusters whose stores may follow one server, and the ways to change their settings. */
abstract class WithTravellingSettings extends OnTwoClusters {
  final MockSource source = newSource();

  private static MockSource newSource() {
    try {
      return new MockSource();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  Client gatewayOf(SmallCluster cluster) {
    return cluster.gateway(null, List.of(), List.of(source.address()));
  }

  @AfterEach
  void stopSource() {
    source.close();
  }

  /** Has a store follow a dump of the server, with further members of the order. */
  void setSource(String store, String file, Object... members) {
    Map<String, Object> order = Json.object(members);
    order.put("dump", source.address() + file);
    primary
        .send("PUT", "/sources/" + store, "application/json", new String(Json.write(order), UTF_8))
        .ok();
  }

  void refresh(String store, String turtle) {
    source.turtle = turtle;
    primary.send("POST", "/sources/" + store + "/refresh").ok();
  }

  static void setSchema(SmallCluster cluster, String... graphs) {
    cluster
        .ledger()
        .amend(SchemaGraphs.asSetting(Stream.of(graphs).map(Term::iri).toList()))
        .join();
  }

  static void setNoCopy(SmallCluster cluster, String... stores) {
    cluster.ledger().amend(new Confinement(List.of(stores)).asSetting()).join();
  }

  /** As users see them, and not by the request that backups make. */
  static Map<String, String> settingsOf(Client cluster) {
    Map<String, String> settings = new TreeMap<>();
    JsonNode listing = cluster.get("/stores").ok().json();
    settings.put("schema", listing.get("schema").toString());
    for (JsonNode store : listing.get("stores")) {
      settings.put("no-copy " + store.get("name"), store.get("noCopy").toString());
    }
    for (JsonNode each : cluster.get("/sources").ok().json()) {
      settings.put("source " + each.get("store"), each.get("source").toString());
    }
    for (JsonNode path : cluster.get("/api").ok().json().path("paths")) {
      JsonNode query = path.get("get");
      settings.put(
          "query " + query.get("operationId"), query.get("x-owner") + " " + query.get("x-query"));
    }
    return settings;
  }
}
