package dev.hindsight.rdf;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.util.List;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.sys.JenaSystem;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ExactTermsTest {
  /** Jena has no table of datatypes until then, and some syntaxes are read without it. */
  @BeforeAll
  static void startJena() {
    JenaSystem.init();
  }

  private static Reading withDatatype(String datatype, Syntax syntax) {
    String form =
        switch (syntax) {
          case JSON_LD -> "{\"urn:p\": {\"@value\": \"5\", \"@type\": \"%s\"}}";
          case RDF_XML -> RdfXmlTest.about("<e:p rdf:datatype='%s'>5</e:p>");
          default -> "<urn:s> <urn:p> \"5\"^^<%s> .";
        };
    return Reading.of(form.formatted(datatype), syntax);
  }

  @ParameterizedTest
  @EnumSource(names = "PATCH", mode = EnumSource.Mode.EXCLUDE)
  void aNulInADatatypeIsRefused(Syntax syntax) {
    assertEquals(
        ErrorCode.BAD_DATA,
        assertThrows(HindsightException.class, () -> withDatatype("urn:metre\\u00009", syntax))
            .code());
  }

  @ParameterizedTest
  @EnumSource(names = "PATCH", mode = EnumSource.Mode.EXCLUDE)
  void aDatatypeIsNotKeptForTheLifeOfTheProcess(Syntax syntax) {
    String datatype = "urn:unit:" + syntax;
    assertEquals(Term.typed("5", datatype), withDatatype(datatype, syntax).object());
    assertNull(TypeMapper.getInstance().getTypeByName(datatype));
  }

  @Test
  void otherFormatsAreNotTakenForRdf() {
    String json = "{\"urn:s\": {\"urn:p\": [{\"type\": \"literal\", \"value\": \"x\"}]}}";
    assertThrows(HindsightException.class, () -> Reading.of(json, Syntax.JSON_LD));
    String page = "<html xmlns='http://www.w3.org/1999/xhtml'><body>Not found</body></html>";
    assertThrows(HindsightException.class, () -> Reading.of(page, Syntax.RDF_XML));
    String failure = "<error xmlns='DAV:'><message>not found</message></error>";
    assertThrows(HindsightException.class, () -> Reading.of(failure, Syntax.RDF_XML));
    String rows =
        "<sparql xmlns='http://www.w3.org/2005/sparql-results#'><head/><results/></sparql>";
    assertThrows(HindsightException.class, () -> Reading.of(rows, Syntax.RDF_XML));
  }

  @Test
  void jenasNamesForTheDefaultGraphAreOrdinaryNames() {
    for (String graph : List.of("urn:x-arq:DefaultGraph", "urn:x-arq:DefaultGraphNode")) {
      String text =
          "<" + graph + "> { <urn:s> <urn:p> 1 } { <urn:s> <urn:p> 2 } <urn:s> <urn:p> 3 .";
      List<List<Term>> quads = Reading.of(text, Syntax.TRIG).quads();
      assertEquals(
          List.of(Term.iri(graph), Term.integer(2), Term.integer(3)),
          quads.stream().map(List::getLast).toList());
    }
  }
}
