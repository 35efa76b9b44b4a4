package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restored cluster and a standby reason by the same schema graphs as their primary. */
class SchemaInBackupsTest extends OnTwoClusters {
  private static final String DATA =
      """
      PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
      INSERT DATA {
        GRAPH <urn:store:a> { <urn:A> rdfs:subClassOf <urn:FromA> . <urn:x> a <urn:A> }
        GRAPH <urn:store:b> { <urn:A> rdfs:subClassOf <urn:FromB> }
      }
      """;

  private static void setSchema(SmallCluster cluster, String... graphs) {
    cluster
        .ledger()
        .amend(SchemaGraphs.asSetting(Stream.of(graphs).map(Term::iri).toList()))
        .join();
  }

  private static boolean entails(Client at, String type) {
    String query =
        URLEncoder.encode("ASK { <urn:x> a <urn:" + type + "> }", StandardCharsets.UTF_8);
    return at.get("/sparql?reasoning=true&query=" + query).json().path("boolean").asBoolean();
  }

  private void saveWithSchemaInA() throws IOException {
    primary.send("POST", "/sparql", "application/sparql-update", DATA).ok();
    setSchema(first, "urn:store:a", "urn:empty");
    save();
  }

  @Test
  void aRestoreBringsThemUnlessTheClusterHasItsOwn() throws IOException {
    saveWithSchemaInA();
    assertEquals(0, run(other, "restore", saved));
    assertTrue(entails(other, "FromA"));
    assertFalse(entails(other, "FromB"));

    setSchema(second, "urn:store:b");
    assertEquals(0, run(other, "restore", saved));
    assertFalse(entails(other, "FromA"));
    assertTrue(entails(other, "FromB"));
  }

  @Test
  void aStandbyFollowsThem() throws IOException {
    saveWithSchemaInA();
    follow(other, "restore");
    SmallCluster.await(() -> entails(other, "FromA") && !entails(other, "FromB"));
    setSchema(first);
    save();
    SmallCluster.await(() -> entails(other, "FromB"));
  }
}
