package dev.hindsight.conformance.w3c;

import static dev.hindsight.conformance.w3c.Suite.all;
import static dev.hindsight.conformance.w3c.Suite.list;
import static dev.hindsight.conformance.w3c.Suite.one;
import static dev.hindsight.conformance.w3c.Suite.property;
import static dev.hindsight.conformance.w3c.Suite.string;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Endpoint;
import dev.hindsight.conformance.Endpoint.Reply;
import java.nio.charset.Charset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.resultset.ResultsReader;
import org.apache.jena.sparql.resultset.SPARQLResult;

/** Runs the tests that spell out HTTP requests and the responses to them. */
final class Exchanges {
  private static final Map<String, String> STATUSES =
      Map.of("OK", "200", "Created", "201", "NoContent", "204", "NotFound", "404");

  private final Endpoint endpoint;
  private final Map<String, String> replacements = new LinkedHashMap<>();

  Exchanges(Endpoint endpoint) {
    this.endpoint = endpoint;
    String store = endpoint.base().resolve("/data").toString();
    replacements.put("http://www.example/gsp", store);
    replacements.put(Endpoint.encode("http://www.example/gsp"), Endpoint.encode(store));
  }

  void run(Resource test) {
    for (Resource request : list(one(test, "mf:action"), "ht:requests")) {
      check(one(request, "ht:resp"), send(request));
    }
  }

  /** The service description, which the three tests of it share. */
  void describe() {
    Model description =
        graph(endpoint.send("GET", "/sparql", new byte[0], "Accept", "text/turtle").succeeded());
    Resource address = description.createResource(endpoint.base().resolve("/sparql").toString());
    List<Resource> services =
        description.listSubjectsWithProperty(property("sd:endpoint"), address).toList();
    assertEquals(1, services.size());
    assertEquals(property("sd:Service"), one(services.getFirst(), "rdf:type"));
    assertTrue(
        services
            .getFirst()
            .hasProperty(property("sd:supportedLanguage"), property("sd:SPARQL11Query")));
  }

  private Reply send(Resource request) {
    String path =
        localized(string(request, "ht:absolutePath"))
            .replaceFirst("^/sparql/", "/sparql")
            .replaceFirst("^/gsp", "/data");
    Resource body = one(request, "ht:body");
    byte[] bytes =
        body == null
            ? new byte[0]
            : localized(string(body, "cnt:chars"))
                .getBytes(Charset.forName(string(body, "cnt:characterEncoding")));
    String[] headers =
        list(request, "ht:headers").stream()
            .flatMap(
                header ->
                    Stream.of(string(header, "ht:fieldName"), string(header, "ht:fieldValue")))
            .toArray(String[]::new);
    return endpoint.send(string(request, "ht:methodName"), path, bytes, headers);
  }

  private void check(Resource expected, Reply reply) {
    String statuses =
        all(expected, "mf:expectedStatus").stream()
            .map(Resource::getLocalName)
            .map(
                name ->
                    STATUSES.getOrDefault(name, name.replace("StatusCode", "").replace('x', '.')))
            .collect(Collectors.joining("|"));
    assertTrue(
        String.valueOf(reply.status()).matches(statuses),
        () -> reply.response() + " is not " + statuses + ": " + reply.text());
    String location = string(expected, "mf:expectedLocation");
    if (location != null) {
      assertFalse(reply.header("Location").isEmpty());
      replacements.put(location, reply.header("Location"));
    }
    String format = string(expected, "mf:expectedFormat");
    if ("RDF".equals(format)) {
      assertTrue(RDFLanguages.isTriples(syntax(reply)), reply.mediaType());
    } else if (format != null) {
      SPARQLResult result =
          ResultsReader.create().lang(syntax(reply)).build().readAny(reply.stream());
      assertEquals(format.equals("boolean"), result.isBoolean());
      var truth = expected.getProperty(property("mf:expectedBoolean"));
      if (truth != null) {
        assertEquals(truth.getBoolean(), result.getBooleanResult());
      }
    }
    Resource body = one(expected, "ht:body");
    if (body != null) {
      String turtle = localized(string(body, "cnt:chars"));
      Evaluations.assertIsomorphic(
          RDFParser.fromString(turtle, Lang.TURTLE).toModel(), graph(reply));
    }
  }

  private static Lang syntax(Reply reply) {
    return RDFLanguages.contentTypeToLang(reply.mediaType());
  }

  private static Model graph(Reply reply) {
    return RDFParser.source(reply.stream()).lang(syntax(reply)).toModel();
  }

  private String localized(String text) {
    String result = text;
    for (Map.Entry<String, String> replacement : replacements.entrySet()) {
      result = result.replace(replacement.getKey(), replacement.getValue());
    }
    return result;
  }
}
