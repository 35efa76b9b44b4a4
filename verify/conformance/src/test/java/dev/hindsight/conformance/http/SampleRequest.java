package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.gateway.routes.Endpoint;

/**
 * A sound request to an endpoint, for tests that walk them all. The cluster has a query named
 * {@code named} and a token named {@code spare}, and the store {@code b} follows a source.
 */
record SampleRequest(String method, String target, String type, String body) {
  private static final String TRIPLE = "<urn:s> <urn:p> \"sample\" .";

  /** {@code dump} is the address of a source. */
  static SampleRequest of(Endpoint endpoint, String dump) {
    String all = Client.encode("SELECT * { GRAPH ?g { ?s ?p ?o } } ORDER BY ?g ?s ?p ?o");
    return switch (endpoint) {
      case SPARQL, EXPLAIN -> at(endpoint, "", "?query=" + all);
      case UPDATE ->
          at(endpoint, "", "").with("application/sparql-update", "INSERT DATA {" + TRIPLE + "}");
      case READ_GRAPH -> new SampleRequest("GET", "/data?store=a", "", "");
      case REPLACE_GRAPH, ADD_TO_GRAPH, LOAD ->
          at(endpoint, "", "?graph=urn:g").with("application/n-triples", TRIPLE);
      case DELETE_GRAPH -> at(endpoint, "", "?store=a");
      case ROLLBACK -> at(endpoint, "", "?store=a&to=1");
      case CHANGES -> at(endpoint, "", "?since=0");
      case CLAIM -> at(endpoint, "", "?store=a&prefix=urn:claimed:");
      case CLAIM_BASE, CLAIM_SCHEMA ->
          at(endpoint, "", "").with("text/plain", "http://other.example");
      case CLAIM_NO_COPY -> at(endpoint, "", "").with("text/plain", "a");
      case CLAIM_VERSION -> at(endpoint, "", "").with("text/plain", "1 1");
      case CLAIM_COPY -> at(endpoint, "", "").with("text/plain", "inherited");
      case CLAIM_QUERY -> at(endpoint, "", "?name=claimed&owner=").with("text/plain", "ASK {}");
      case CLAIM_SOURCE ->
          at(endpoint, "", "?store=b").with("text/plain", "{\"dump\": \"" + dump + "\"}");
      case CLAIM_REFRESH ->
          at(endpoint, "", "?age=1&triples=1&deleted=0&added=1").with("text/plain", "b");
      case LIST_KEYS -> at(endpoint, "", "?store=a&version=0");
      case SET_SOURCE ->
          at(endpoint, "b", "").with("application/json", "{\"dump\": \"" + dump + "\"}");
      case SHOW_SOURCE, REMOVE_SOURCE, REFRESH_SOURCE -> at(endpoint, "b", "");
      case PUT_NAMED ->
          at(endpoint, "named", "").with("application/sparql-query", "ASK { ?s ?p 1 }");
      case CALL_NAMED, DELETE_NAMED, SHOW_NAMED, EXPLAIN_NAMED, SHOW_HISTORY ->
          at(endpoint, "named", "");
      case SEARCH_FOR_REGRET -> at(endpoint, "", "?seconds=1");
      case PIN_PLAN -> at(endpoint, "1", "?plan=baseline");
      case CREATE_TOKEN ->
          at(endpoint, "", "").with("application/json", "{\"name\": \"made\", \"read\": [\"a\"]}");
      case REVOKE_TOKEN -> at(endpoint, "spare", "");
      default -> at(endpoint, "1", "");
    };
  }

  private static SampleRequest at(Endpoint endpoint, String name, String query) {
    String path = endpoint.path().replace("/**", "").replace("*", name);
    return new SampleRequest(
        endpoint.methods().getFirst(), (path.isEmpty() ? "/" : path) + query, "", "");
  }

  private SampleRequest with(String otherType, String otherBody) {
    return new SampleRequest(method, target, otherType, otherBody);
  }

  SampleRequest and(String parameter) {
    return new SampleRequest(
        method, target + (target.contains("?") ? "&" : "?") + parameter, type, body);
  }

  Client.Reply sendTo(Client client) {
    return (type.isEmpty() ? client : client.with("Content-Type", type))
        .send(method, target, body.getBytes(UTF_8));
  }
}
