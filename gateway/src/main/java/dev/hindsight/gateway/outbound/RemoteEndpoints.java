package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Term;
import dev.hindsight.engine.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.rdf.BlankLabels;
import dev.hindsight.rdf.Nodes;
import java.io.ByteArrayInputStream;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.jena.query.ResultSet;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.riot.resultset.ResultSetLang;

/** Answers SERVICE by asking other SPARQL endpoints. */
public record RemoteEndpoints(Fetcher fetcher, Executor workers) implements Endpoints {
  private static final String ACCEPT =
      "application/sparql-results+json, application/sparql-results+xml;q=0.9";

  @Override
  public CompletableFuture<List<Map<String, Term>>> select(
      String endpoint, String query, Deadline deadline) {
    String form = "query=" + URLEncoder.encode(query, UTF_8);
    return CompletableFuture.supplyAsync(
        () -> solutions(endpoint, fetcher.fetch(endpoint, ACCEPT, form, deadline)), workers);
  }

  private static List<Map<String, Term>> solutions(String endpoint, Fetcher.Fetched answer) {
    String blankPrefix = BlankLabels.freshPrefix();
    Map<Term, Term> blanks = new HashMap<>();
    List<Map<String, Term>> solutions = new ArrayList<>();
    try {
      ResultSet results =
          ResultSetMgr.read(
              new ByteArrayInputStream(answer.body()),
              answer.mediaType().endsWith("xml") ? ResultSetLang.RS_XML : ResultSetLang.RS_JSON);
      while (results.hasNext()) {
        Map<String, Term> solution = new HashMap<>();
        results
            .nextBinding()
            .forEach(
                (variable, node) -> {
                  Term term = Nodes.term(node);
                  solution.put(
                      variable.getVarName(),
                      node.isBlank()
                          ? blanks.computeIfAbsent(
                              term, _ -> Term.blank(blankPrefix + blanks.size()))
                          : term);
                });
        solutions.add(solution);
      }
    } catch (RuntimeException unreadable) {
      throw Fetcher.failed(endpoint, "its answer cannot be read: " + unreadable.getMessage());
    }
    return solutions;
  }
}
