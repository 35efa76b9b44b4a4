package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Legal input that the libraries misjudge. */
class RareFormsTest extends OnSmallCluster {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aJsonLdTermThatIsMappedToNoRealKeywordFallsToTheVocabulary() {
    String document =
        """
        {"@context": {"@vocab": "http://e/", "dose": "@unknown"}, "@id": "urn:s", "dose": 1, "kept": 2}
        """;
    client.send("POST", "/load", "application/ld+json", document);
    assertEquals(List.of("http://e/dose", "http://e/kept"), client.rows("SELECT ?p { ?s ?p ?o }"));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void anExistsBesideAGroupingMayHaveVariablesOfItsOwn() {
    client.query("SELECT ?s (EXISTS { ?s <urn:q> ?c } AS ?e) { ?s ?p ?o } GROUP BY ?s").ok();
  }
}
