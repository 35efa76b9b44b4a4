package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.util.Random;
import javax.xml.crypto.OctetStreamData;
import javax.xml.crypto.dsig.CanonicalizationMethod;
import javax.xml.crypto.dsig.TransformService;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.eclipse.rdf4j.rio.helpers.StatementCollector;
import org.eclipse.rdf4j.rio.rdfxml.RDFXMLParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RdfXmlTest {
  private static final String RDF = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
  private static final String NAMESPACES = " xmlns:rdf='" + RDF + "' xmlns:e='http://e/'";

  private static String document(String attributes, String body) {
    return "<rdf:RDF" + NAMESPACES + attributes + ">" + body + "</rdf:RDF>";
  }

  static String about(String body) {
    return document("", "<rdf:Description rdf:about='http://e/s'>" + body + "</rdf:Description>");
  }

  private static void assertGives(String turtle, String xml) {
    Graph expected =
        RDFParser.fromString(
                "PREFIX rdf: <" + RDF + "> PREFIX : <http://e/> " + turtle, Lang.TURTLE)
            .checking(false)
            .toGraph();
    Graph read = GraphMemFactory.createDefaultGraph();
    Reading.of(xml, Syntax.RDF_XML)
        .quads()
        .forEach(
            it -> read.add(Nodes.node(it.get(0)), Nodes.node(it.get(1)), Nodes.node(it.get(2))));
    assertTrue(expected.isIsomorphicWith(read), () -> xml + "\n" + expected + "\n" + read);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          <e:p rdf:resource='/o' rdf:type='/T' e:n='1'/>             | :s :p :o . :o a :T ; :n '1' .
          <e:p><e:T about='/o' type='/U' e:n='1'/></e:p>             | :s :p :o . :o a :T, :U ; :n '1' .
          <e:p><rdf:Description ID='i' e:n='1'/></e:p>               | :s :p <http://e/dir/file#i> . <http://e/dir/file#i> :n '1' .
          <e:p resource='/o'/><e:q parseType='Resource'/>            | :s :p :o ; :q [] .
          <rdf:li rdf:parseType='Resource'><rdf:li/></rdf:li><rdf:li/> | :s rdf:_1 [ rdf:_1 '' ] ; rdf:_2 '' .
          <e:p rdf:datatype='/int'>1</e:p>                           | :s :p '1'^^:int .
          <e:p rdf:parseType='Other'><b/></e:p>                      | :s :p '<b></b>'^^rdf:XMLLiteral .
          <e:p rdf:parseType='Literal'><rdf:RDF xmlns:rdf='urn:r'/></e:p> | :s :p '<rdf:RDF xmlns:rdf="urn:r"></rdf:RDF>'^^rdf:XMLLiteral .
          <e:p xml:base='http://e' rdf:resource='o'/>                | :s :p :o .
          <e:p xml:base='http://e/o?a#b' rdf:resource=''/>           | :s :p <http://e/o?a> .
          """)
  void eachFormGivesItsTriples(String properties, String turtle) {
    assertGives(turtle, about(properties));
  }

  @Test
  void aRelativeBaseOnTheRootAppliesOnce() {
    assertGives(
        "<http://e/dir/sub/x> a :T .", document(" xml:base='sub/'", "<e:T rdf:about='x'/>"));
    assertGives(
        "<http://e/dir/sub/x> a :T .", "<e:T" + NAMESPACES + " xml:base='sub/' rdf:about='x'/>");
  }

  @Test
  void aPropertyWithAResourceInsideIsReified() {
    assertGives(
        ":s :p _:o . _:o :n '' . <http://e/#i> a rdf:Statement ; rdf:subject :s ; rdf:predicate :p ; rdf:object _:o .",
        about("<e:p xml:base='/' rdf:ID='i' rdf:parseType='Resource'><e:n/></e:p>"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "windows-1252", "utf8"})
  void aDeclaredEncodingIsRead(String encoding) {
    String text = "<?xml version='1.0' encoding='" + encoding + "'?>" + about("<e:p>é€</e:p>");
    Document document = new Document("a", Syntax.RDF_XML, null, null);
    assertEquals(
        Term.string("é€"), Reading.of(text.getBytes(Charset.forName(encoding)), document).object());
  }

  @Test
  void anEntityKeepsEveryCharacter() {
    assertGives(
        ":s :p 'a😀b' ; :q [ :n 'a😀b' ] .",
        "<!DOCTYPE rdf:RDF [<!-- it's --><!ENTITY e 'a😀b'>]>"
            + about("<e:p>&e;</e:p><e:q e:n='&e;'/>"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "text",
        "<e:p>text<e:T/></e:p>",
        "<e:p><e:T/>text</e:p>",
        "<e:p><e:T/><e:T/></e:p>",
        "<e:p rdf:resource='o'>text</e:p>",
        "<e:p e:n='1'>text</e:p>",
        "<e:p rdf:resource='o'><e:T/></e:p>",
        "<e:p rdf:resource='o' resource='other'/>",
        "<e:p rdf:resource='o' rdf:nodeID='b'/>",
        "<e:p rdf:about='o'/>",
        "<e:p rdf:datatype='t'><e:T/></e:p>",
        "<e:p rdf:parseType='Resource' e:n='1'/>",
        "<e:p><e:T rdf:resource='o'/></e:p>",
        "<e:p><e:T rdf:about='o' rdf:ID='i'/></e:p>",
        "<e:p rdf:parseType='resource'><e:q/></e:p>",
        "<e:p rdf:parseType='daml:collection'><e:T/></e:p>",
        "<e:p name='1'/>",
        "<p>1</p>"
      })
  void whatHasNoMeaningIsRefusedAndNotDropped(String properties) {
    assertThrows(HindsightException.class, () -> Reading.of(about(properties), Syntax.RDF_XML));
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "Shift_JIS", "UTF8"})
  void aByteThatItsEncodingLacksIsRefused(String encoding) {
    String text = "<?xml version='1.0' encoding='" + encoding + "'?>" + about("<e:p>\u0081 </e:p>");
    assertThrows(
        HindsightException.class,
        () -> Reading.of(text.getBytes(ISO_8859_1), new Document("a", Syntax.RDF_XML, null, null)));
  }

  @Test
  void generatedDocumentsAreReadAsRdf4jReadsThem() throws IOException {
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + 2000; seed++) {
      RandomRdfXml random = new RandomRdfXml(new Random(seed));
      String xml = document(random.scope(), random.nodes(3));
      StatementCollector theirs = new StatementCollector();
      new RDFXMLParser().setRDFHandler(theirs).parse(new StringReader(xml), Reading.BASE);
      assertGives(SecondParsersTest.lines(theirs), xml);
    }
  }

  @Test
  void generatedXmlLiteralsAreWrittenAsTheJdkCanonicalizesThem() throws Exception {
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + 1000; seed++) {
      String markup = new RandomRdfXml(new Random(seed)).markup(3);
      TransformService canonical =
          TransformService.getInstance(CanonicalizationMethod.EXCLUSIVE_WITH_COMMENTS, "DOM");
      canonical.init(null);
      byte[] wrapped = ("<w" + NAMESPACES + ">" + markup + "</w>").getBytes(UTF_8);
      OctetStreamData theirs =
          (OctetStreamData)
              canonical.transform(new OctetStreamData(new ByteArrayInputStream(wrapped)), null);
      Term ours =
          Reading.of(about("<e:p rdf:parseType='Literal'>" + markup + "</e:p>"), Syntax.RDF_XML)
              .object();
      assertEquals(
          new String(theirs.getOctetStream().readAllBytes(), UTF_8), "<w>" + ours.text() + "</w>");
    }
  }
}
