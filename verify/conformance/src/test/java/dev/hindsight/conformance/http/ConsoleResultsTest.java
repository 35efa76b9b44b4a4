package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A chart or a download agrees with the table, or says how it differs. */
class ConsoleResultsTest extends InBrowser {
  @Test
  void aChartPrintsAllDigitsAndLeavesAGapForAMissingValue() {
    submit(
        "Run",
        "SELECT ?k ?n { VALUES (?k ?n) { ('a' 1234567.89) ('b' UNDEF) ('c' -9007199254740993) } } ORDER BY ?k",
        "3 rows");
    browser.click("Bars");
    assertEquals(List.of("1,234,567.89", "-9,007,199,254,740,993"), browser.texts(".figure"));
    browser.click("Line");
    assertTrue(browser.attributes(".series path", "d").getFirst().matches("M[^L]+M[^L]+"));
    assertTrue(browser.texts(".level").stream().allMatch(level -> level.length() < 8));
  }

  @Test
  void anAxisOfTinyValuesKeepsItsDecimalPoint() {
    submit("Run", "SELECT ?k ?n { VALUES (?k ?n) { ('a' 1.5e-9) ('b' 2.4e-9) } }", "2 rows");
    browser.click("Line");
    assertEquals(
        List.of("0", "5e-10", "1e-9", "1.5e-9", "2e-9", "2.5e-9"), browser.texts(".level"));
  }

  @Test
  void aChartOfALongAnswerSaysThatItHasOnlyTheFirstRows() {
    load("a", numbered(1806));
    submit("Run", "SELECT ?s (STRLEN(?o) AS ?n) { ?s ?p ?o }", "The first 1,000");
    browser.click("Line");
    browser.awaitText(".plot", "The answer has more");
  }

  @Test
  void aDownloadHasTheVersionOfItsTable() throws IOException {
    load("a", numbered(2));
    submit("Run", "SELECT ?s { ?s ?p ?o }", "2 rows");
    load("a", numbered(3));
    browser.click("CSV");
    assertEquals(1 + 2, browser.downloaded("results.csv").lines().count());
  }

  @Test
  void theReasoningSwitchAppliesToRunsAndExplanations() {
    load(
        "a",
        """
        <urn:s> <urn:p> <urn:o> .
        <urn:p> <http://www.w3.org/2000/01/rdf-schema#subPropertyOf> <urn:q> .
        <urn:A> <http://www.w3.org/2002/07/owl#disjointWith> <urn:B> .
        """);
    String query = "SELECT ?s { ?s <urn:q> ?o }";
    submit("Run", query, "0 rows");
    browser.script("document.getElementById('reasoning').click()");
    submit("Run", query, "did not use 1 of");
    browser.awaitText("#outcome", "1 row");
    submit("Explain", query, "owl#disjointWith");
  }

  @Test
  void aTokenWithACurlyQuoteIsNoOutage() {
    browser.script("sessionStorage.setItem('token', '“secret”')");
    browser.open(client.url());
    submit("Run", "ASK {}", "curly quote");
    browser.awaitText("#health.good", "ready");
  }
}
