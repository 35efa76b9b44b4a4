package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Term;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferencesTest {
  /** The expected IRIs follow the steps of RFC 3986, section 5.2. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          urn:a/b/c          | ../x     | urn:a/x
          urn:a/b/c          | ../../x  | urn:/x
          tag:e.org,2020:a/b | ..       | tag:/
          urn:a              | x/../y   | urn:/y
          urn:a              | ../x     | urn:x
          urn:a/b            | ../50%   | urn:/50%
          urn:a/b            | x?/../.. | urn:a/x?/../..
          urn:a/../b         | #f       | urn:a/../b#f
          urn:a/b?q/r        | x        | urn:a/x
          urn:a/b?q/r        | ?y       | urn:a/b?y
          urn:a/b?q/r#e      | #f       | urn:a/b?q/r#f
          urn:a/b?q/r#e      | ''       | urn:a/b?q/r
          http://h/a         | ///x     | http:///x
          """)
  void everySyntaxResolvesAlike(String base, String reference, String iri) {
    Map.of(
            Syntax.TURTLE, "<urn:s> <urn:p> <%s> .",
            Syntax.JSON_LD, "{\"urn:p\": {\"@id\": \"%s\"}}",
            Syntax.RDF_XML, RdfXmlTest.about("<e:p rdf:resource='%s'/>"))
        .forEach(
            (syntax, form) -> {
              byte[] file = form.formatted(reference).getBytes(UTF_8);
              Term read = Reading.of(file, new Document("drugs", syntax, base, null)).object();
              assertEquals(Term.iri(iri), read, syntax.name());
            });
  }
}
