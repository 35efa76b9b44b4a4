package dev.hindsight.query;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.algebra.Operand;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.sparql.Queries;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatternTest {
  @ParameterizedTest
  @CsvSource({
    "'', true",
    "OPTIONAL { ?s <urn:p> ?o }, true",
    "FILTER NOT EXISTS { ?s <urn:p> ?o }, true",
    "{ ?s <urn:p> ?o } UNION { }, true",
    "{ SELECT (COUNT(*) AS ?n) { ?s <urn:p> ?o } }, true",
    "?s <urn:p> ?o, false",
    "?s <urn:p> ?o OPTIONAL { ?s <urn:q> ?r }, false"
  })
  void whatMatchesWithoutATripleDependsOnEveryPredicateOfAGraph(String body, boolean expected) {
    var shape = Queries.parse("SELECT ?g { GRAPH ?g { " + body + " } }", null).shape();

    assertEquals(
        expected,
        Pattern.allOf(shape).stream()
            .anyMatch(each -> each.predicate() instanceof Operand.Variable));
  }
}
