package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Digests;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.results.Format;
import dev.hindsight.gateway.results.GraphAnswer;
import dev.hindsight.rdf.TermRules;
import java.util.List;

/** What {@code /sparql} says of itself when it is given no query. */
final class ServiceDescription {
  private static final String SD = "http://www.w3.org/ns/sparql-service-description#";
  private static final Term TYPE = Term.iri("http://www.w3.org/1999/02/22-rdf-syntax-ns#type");
  private static final int MAX_GRAPHS = 1000;
  private static final List<String> FORMATS =
      List.of(
          "SPARQL_Results_JSON",
          "SPARQL_Results_XML",
          "SPARQL_Results_CSV",
          "SPARQL_Results_TSV",
          "Turtle",
          "N-Triples",
          "N-Quads",
          "TriG",
          "RDF_XML",
          "JSON-LD");

  private ServiceDescription() {}

  static void serve(Call call) {
    Exchange exchange = call.exchange();
    Rights rights = call.rights();
    GraphAnswer answer = new GraphAnswer(exchange, Format.chosenBy(exchange, true), List.of());
    Term service = Term.blank("service");
    Term dataset = Term.blank("dataset");
    answer.add(service, TYPE, sd("Service"));
    answer.add(service, sd("endpoint"), TermRules.iri(exchange.origin() + exchange.path()));
    answer.add(service, sd("supportedLanguage"), sd("SPARQL11Query"));
    answer.add(service, sd("supportedLanguage"), sd("SPARQL11Update"));
    answer.add(service, sd("feature"), sd("UnionDefaultGraph"));
    answer.add(service, sd("feature"), sd("BasicFederatedQuery"));
    for (String format : FORMATS) {
      answer.add(service, sd("resultFormat"), Term.iri("http://www.w3.org/ns/formats/" + format));
    }
    answer.add(service, sd("defaultDataset"), dataset);
    answer.add(dataset, TYPE, sd("Dataset"));
    answer.add(dataset, sd("defaultGraph"), Term.blank("union"));
    answer.add(Term.blank("union"), TYPE, sd("Graph"));
    call.catalog().homes().listed().entrySet().stream()
        .filter(home -> rights.canRead(home.getValue()) && home.getKey().kind() == TermKind.IRI)
        .filter(home -> !Digests.isDigest(home.getKey()))
        .limit(MAX_GRAPHS)
        .forEach(
            home -> {
              Term named = Term.blank("graph" + answer.count());
              answer.add(dataset, sd("namedGraph"), named);
              answer.add(named, TYPE, sd("NamedGraph"));
              answer.add(named, sd("name"), home.getKey());
            });
    answer.finish();
  }

  private static Term sd(String name) {
    return Term.iri(SD + name);
  }
}
