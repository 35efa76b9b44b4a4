package dev.hindsight.rdf;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RdfReaderTest {
  private static final String TRIPLE = "<urn:a> <urn:p> \"é\" .\n";
  private static final String XML =
      """
      <rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#" xmlns:x="urn:">
      <rdf:Description rdf:about="urn:a"><x:p>%s</x:p></rdf:Description>
      </rdf:RDF>
      """;

  private static List<List<Term>> read(byte[] file, Document document) {
    List<List<Term>> quads = Collections.synchronizedList(new ArrayList<>());
    QuadSink sink =
        (s, p, o, g) ->
            quads.add(Stream.of(s, p, o, g).filter(Objects::nonNull).map(Slice::toTerm).toList());
    new RdfReader(
            task -> Thread.ofPlatform().start(task),
            address -> {
              throw new HindsightException(ErrorCode.ADDRESS_NOT_ALLOWED, address.toString());
            },
            new Reading(List.of(), new ArrayList<>()))
        .read(new ByteArrayInputStream(file), document, List.of(sink, sink, sink));
    return quads;
  }

  private static List<List<Term>> read(byte[] file, Syntax syntax) {
    return read(file, new Document("drugs", syntax, null, null));
  }

  private static List<List<Term>> read(String text, Syntax syntax) {
    return read(text.getBytes(UTF_8), syntax);
  }

  private static String failure(String text, Syntax syntax) {
    return assertThrows(HindsightException.class, () -> read(text, syntax)).getMessage();
  }

  private static String oneTriple(Syntax syntax) {
    return switch (syntax) {
      case RDF_XML -> XML.formatted("é");
      case JSON_LD -> "{\"@id\": \"urn:a\",\n\"urn:p\": \"é\"}\n";
      default -> TRIPLE;
    };
  }

  @ParameterizedTest
  @EnumSource(names = "PATCH", mode = EnumSource.Mode.EXCLUDE)
  void byteOrderMarksAndWindowsLineEndsLoad(Syntax syntax) {
    assertEquals(
        List.of(List.of(Term.iri("urn:a"), Term.iri("urn:p"), Term.string("é"))),
        read("\uFEFF" + oneTriple(syntax).replace("\n", "\r\n"), syntax));
  }

  @ParameterizedTest
  @EnumSource(names = "PATCH", mode = EnumSource.Mode.EXCLUDE)
  void otherEncodingsAreRefusedNotMisread(Syntax syntax) {
    byte[] latin = oneTriple(syntax).getBytes(ISO_8859_1);
    HindsightException failure = assertThrows(HindsightException.class, () -> read(latin, syntax));
    assertTrue(failure.getMessage().startsWith("drugs, line "), failure.getMessage());
  }

  @ParameterizedTest
  @EnumSource(names = "PATCH", mode = EnumSource.Mode.EXCLUDE)
  void anIriWithASpaceIsRefused(Syntax syntax) {
    String message = failure("\n" + oneTriple(syntax).replace("urn:a", "urn:folic acid"), syntax);
    assertTrue(message.startsWith(syntax == Syntax.JSON_LD ? "drugs" : "drugs, line "), message);
  }

  @ParameterizedTest
  @CsvSource({"gz,N_TRIPLES", "bzip2,N_TRIPLES", "gz,TURTLE", "bzip2,TURTLE"})
  void joinedArchivesLoadWholeAndCutOnesFail(String codec, Syntax syntax) throws IOException {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    int firstLength = 0;
    for (String member : List.of(TRIPLE, TRIPLE.replace("urn:a", "urn:b"))) {
      firstLength = joined.size();
      try (OutputStream out =
          new CompressorStreamFactory().createCompressorOutputStream(codec, joined)) {
        out.write(member.getBytes(UTF_8));
      }
    }
    assertEquals(2, read(joined.toByteArray(), syntax).size());
    for (int length = firstLength + 1; length < joined.size(); length++) {
      byte[] cut = Arrays.copyOf(joined.toByteArray(), length);
      assertThrows(HindsightException.class, () -> read(cut, syntax), "cut at " + length);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"N_TRIPLES", "TURTLE", "TRIG"})
  void aFileCutInsideItsLastStatementIsRefused(Syntax syntax) {
    assertTrue(failure(TRIPLE + "<urn:a> <urn:p> \"x\"@e", syntax).startsWith("drugs, line 2"));
  }

  @Test
  void jsonThatWouldBeMisreadIsRefused() {
    assertTrue(failure("", Syntax.JSON_LD).endsWith("the document is empty"));
    String one = oneTriple(Syntax.JSON_LD);
    assertTrue(failure(one + one, Syntax.JSON_LD).startsWith("drugs, line 3"));
    assertTrue(failure(one.replace("é", "\\ud800"), Syntax.JSON_LD).startsWith("drugs, line 2"));
  }

  @Test
  void fileNamesGiveTheSyntaxInAnyCase() {
    assertEquals(Syntax.N_TRIPLES, Syntax.ofFile("DRUGS.NT.GZ"));
    assertEquals(Syntax.N_TRIPLES, Syntax.ofFile("drugs.ntriples"));
    assertEquals(Syntax.RDF_XML, Syntax.ofFile("go.v2.owl.bz2"));
    assertNull(Syntax.ofFile("drugs.csv"));
  }

  @Test
  void blankNodesAreOneWithinAFileAndApartBetweenFiles() {
    String text = "_:x <urn:first> _:x .\n" + TRIPLE.repeat(300_000) + "_:x <urn:last> _:x .";
    Supplier<Set<Term>> blanks =
        () ->
            read(text, Syntax.N_TRIPLES).stream()
                .map(List::getFirst)
                .filter(term -> term.kind() == TermKind.BLANK)
                .collect(Collectors.toSet());
    assertEquals(300_002, read(text, Syntax.N_TRIPLES).size());
    assertEquals(1, blanks.get().size());
    assertNotEquals(blanks.get(), blanks.get());
  }

  @ParameterizedTest
  @EnumSource(names = "PATCH", mode = EnumSource.Mode.EXCLUDE)
  void everySyntaxKeepsBlankNodesOfTwoFilesApart(Syntax syntax) {
    String text =
        oneTriple(syntax)
            .replace("<urn:a>", "_:x")
            .replace("rdf:about=\"urn:a\"", "rdf:nodeID=\"x\"")
            .replace("urn:a", "_:x");
    assertNotEquals(read(text, syntax), read(text, syntax));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void theFirstBadLineIsNamedHoweverBlocksAreShared(String end) {
    String good = TRIPLE.replace("\n", end).repeat(200_000);
    String message = failure(good + "oops" + end + good + "oops", Syntax.N_TRIPLES);
    assertTrue(message.startsWith("drugs, line 200001, column 1:"), message);
  }

  @Test
  void skippingListsEveryReject() {
    List<String> rejects = new ArrayList<>();
    String text = "<urn:folic acid> <urn:p> \"a\\nb\" .\n" + TRIPLE + "<urn:a> <urn:p> \"a\\n\n";
    Document document = new Document("drugs", Syntax.N_TRIPLES, null, rejects::add);
    assertEquals(1, read(text.getBytes(UTF_8), document).size());
    assertEquals(
        List.of("drugs, line 1", "drugs, line 3"),
        rejects.stream().map(reject -> reject.substring(0, 13)).toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"N_TRIPLES", "TURTLE"})
  void literalsKeepTheirSpellingUpToTheLimit(Syntax syntax) {
    String integer = TermKind.XSD + "integer";
    assertEquals(
        Term.typed("2.5", integer),
        read("<urn:a> <urn:p> \"2.5\"^^<" + integer + "> .", syntax).getFirst().getLast());
    String large = "x".repeat(5 << 20);
    assertEquals(large, read(TRIPLE.replace("é", large), syntax).getFirst().getLast().text());
    assertTrue(failure(TRIPLE.replace("é", large.repeat(8)), syntax).contains("limit of 16 MiB"));
  }

  @Test
  void documentsOpenNoFileAndNoAddress(@TempDir Path folder) throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "secret");
    String entity = "<!DOCTYPE rdf:RDF [<!ENTITY e SYSTEM \"" + secret.toUri() + "\">]>";
    for (String prolog :
        List.of(
            entity,
            "<!DOCTYPE rdf:RDF SYSTEM \"" + secret.toUri() + "\">",
            "<!DOCTYPE rdf:RDF [<!ENTITY % e SYSTEM \"" + secret.toUri() + "\"> %e;]>")) {
      String message = failure(prolog + XML.formatted("&e;"), Syntax.RDF_XML);
      assertTrue(message.contains("external entities"), message);
    }
    String context = "{\"@context\": \"" + secret.toUri() + "\", \"@id\": \"urn:a\"}";
    assertEquals(
        ErrorCode.ADDRESS_NOT_ALLOWED,
        assertThrows(HindsightException.class, () -> read(context, Syntax.JSON_LD)).code());
  }

  @Test
  void internalEntitiesWorkAsOftenAsOntologiesUseThem() {
    String entity = "<!DOCTYPE rdf:RDF [<!ENTITY e \"x\">]>";
    String many = "&e;</x:p><x:p>".repeat(200_000);
    assertEquals(200_001, read(entity + XML.formatted(many), Syntax.RDF_XML).size());
  }

  @Test
  void entitiesThatMultiplyAreRefused() {
    StringBuilder entities = new StringBuilder("<!DOCTYPE rdf:RDF [<!ENTITY e0 \"\">");
    for (int level = 1; level <= 12; level++) {
      entities.append("<!ENTITY e" + level + " \"" + ("&e" + (level - 1) + ";").repeat(10) + "\">");
    }
    assertTrue(failure(entities + "]>" + XML.formatted("&e12;"), Syntax.RDF_XML).contains("drugs"));
  }

  @Test
  void theLineParserAgreesWithJenaOnRandomStatements() {
    Random random = new Random(1);
    List<String> pieces =
        List.of(
            "a",
            " ",
            "é",
            "😀",
            "\\n",
            "\\\"",
            "\\\\",
            "\\t",
            "\\u00e9",
            "\\U0001F600",
            "#",
            ">",
            "\\u0000",
            "'",
            "\\'",
            ".",
            "\t");
    List<String> suffixes =
        List.of("", "@en", "@EN-gb", "@de-1996", "^^<urn:t>", "^^<" + TermKind.XSD + "string>");
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 5000; i++) {
      text.append("<http://x/\\u00e9").append(i).append(">\t<urn:p>\"");
      random.ints(random.nextInt(8), 0, pieces.size()).forEach(at -> text.append(pieces.get(at)));
      text.append('"').append(suffixes.get(random.nextInt(suffixes.size())));
      text.append(random.nextBoolean() ? " . # note\n\n" : ".\n");
    }
    assertEquals(read(text.toString(), Syntax.TURTLE), read(text.toString(), Syntax.N_TRIPLES));
  }

  @Test
  void damagedLinesAreReadOrRefusedButNeverCrash() {
    Random random = new Random(2);
    byte[] line = "_:b.1 <urn:\\u00e9> \"a\\U0001F600\"@en-GB <urn:g> .".getBytes(UTF_8);
    for (int i = 0; i < 2000; i++) {
      byte[] damaged = Arrays.copyOf(line, 1 + random.nextInt(line.length));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(256);
      try {
        assertTrue(read(damaged, Syntax.N_QUADS).size() <= 1);
      } catch (HindsightException refused) {
        assertEquals(ErrorCode.BAD_DATA, refused.code(), refused.getMessage());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"en_US", "en US", "en-", "1"})
  void aLanguageTagThatNoExportCouldWriteIsRefused(String tag) {
    String xml = XML.formatted("a").replace("<x:p>", "<x:p xml:lang='" + tag + "'>");
    assertTrue(failure(xml, Syntax.RDF_XML).contains("is not a language tag"));
    String json = "{\"@context\": {\"@language\": \"" + tag + "\"}, \"urn:p\": \"a\"}";
    assertTrue(failure(json, Syntax.JSON_LD).contains("is not a language tag"));
  }

  @Test
  void aBackupRestoresTheTagsAndLabelsThatEarlierVersionsStored() {
    String text =
        "_:a/\\u0022b <urn:p> \"x\"@en\\u0020us <urn:g> .\n_:c <urn:p> \"y\"@en-GB.\n_:d <urn:p> _:e.\n";
    Term predicate = Term.iri("urn:p");
    assertEquals(
        List.of(
            List.of(Term.blank("a/\"b"), predicate, Term.language("x", "en us"), Term.iri("urn:g")),
            List.of(Term.blank("c"), predicate, Term.language("y", "en-GB")),
            List.of(Term.blank("d"), predicate, Term.blank("e"))),
        read(text.getBytes(UTF_8), new Document("backup", Syntax.N_QUADS, null, null, true)));
  }

  @ParameterizedTest
  @EnumSource(names = {"TURTLE", "RDF_XML"})
  void aFileCannotNameABlankNodeThatIsStored(Syntax syntax) {
    String text = oneTriple(syntax).replace("urn:a", "_:stored");
    assertNotEquals(read(text, syntax), read(text, syntax));
  }

  @ParameterizedTest
  @EnumSource(names = {"N_TRIPLES", "TURTLE", "JSON_LD"})
  void anAbsoluteIriIsKeptAsWritten(Syntax syntax) {
    byte[] file = oneTriple(syntax).replace("urn:a", "http://e/a/../b").getBytes(UTF_8);
    assertEquals(
        Term.iri("http://e/a/../b"),
        read(file, new Document("drugs", syntax, "http://base/", null)).getFirst().getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\u00A0", "a\u3000b", "a×b", "·a"})
  void aLabelHoldsOnlyWhatTheGrammarAllowsUnlessItIsRestored(String label) {
    String text = "_:" + label + " <urn:p> _:é·漢😀 .\n";
    assertThrows(HindsightException.class, () -> read(text, Syntax.N_TRIPLES));
    assertEquals(1, read(text.replace(label, "a"), Syntax.N_TRIPLES).size());
    Document backup = new Document("backup", Syntax.N_QUADS, null, null, true);
    assertEquals(Term.blank(label), read(text.getBytes(UTF_8), backup).getFirst().getFirst());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a[1]", "100%", "a#b#c"})
  void turtleResolvesEveryReferenceThatCouldBeStored(String reference) {
    String text = "@base <b/> . <" + reference + "> <urn:p> <urn:o> .";
    assertEquals(
        Term.iri("http://e/dir/b/" + reference),
        Reading.of(text, Syntax.TURTLE).quads().getFirst().getFirst());
  }

  @Test
  void jsonLdThatWouldLoseStatementsIsRefused() {
    assertTrue(
        failure("{\"urn:p\": 1,\n\"urn:p\": 2}", Syntax.JSON_LD).startsWith("drugs, line 2"));
    assertTrue(failure("[{\"name\": \"aspirin\"}]", Syntax.JSON_LD).contains("no @context"));
    assertEquals(List.of(), read("{\"@graph\": []}", Syntax.JSON_LD));
    assertEquals(2, read("{\"urn:p\": {\"urn:p\": 1}, \"note\": 2}", Syntax.JSON_LD).size());
  }

  @Test
  void aZipFileLoadsWholeOrNotAtAll() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(packed)) {
      for (String name : List.of("drugs.nt", "README", "__MACOSX/._drugs.nt", "more/genes.owl")) {
        zip.putNextEntry(new ZipEntry(name));
        zip.write(
            (name.equals("drugs.nt") ? TRIPLE : name.endsWith("owl") ? XML : "no RDF")
                .getBytes(UTF_8));
      }
    }
    byte[] whole = packed.toByteArray();
    Document skipping = new Document("drugs", Syntax.N_TRIPLES, null, _ -> {});
    assertEquals(2, read(whole, skipping).size());
    for (int length = 6; length < whole.length - 22; length += 3) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThrows(HindsightException.class, () -> read(cut, skipping));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"xz", "zstd"})
  void joinedArchivesLoadWholeAndCutOnesDoNot(String kind) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    for (int member = 0; member < 2; member++) {
      try (OutputStream out =
          new CompressorStreamFactory().createCompressorOutputStream(kind, packed)) {
        out.write(TRIPLE.repeat(50).getBytes(UTF_8));
      }
    }
    assertEquals(100, read(packed.toByteArray(), Syntax.N_TRIPLES).size());
    assertThrows(
        HindsightException.class,
        () -> read(Arrays.copyOf(packed.toByteArray(), packed.size() - 3), Syntax.N_TRIPLES));
  }

  @Test
  void turtleLoadsUnderTheNameOfRdfXml() {
    for (String start : List.of("", "# An ontology\n", "@prefix : <urn:> .", "PREFIX : <urn:>")) {
      assertEquals(read(TRIPLE, Syntax.TURTLE), read(start + TRIPLE, Syntax.RDF_XML));
    }
  }

  @Test
  void rdfXmlMayHaveManyNamespacesAndOddIris() {
    String namespaces =
        IntStream.range(0, 250)
            .mapToObj(i -> " xmlns:n" + i + "='urn:" + i + "'")
            .collect(Collectors.joining());
    assertEquals(1, read(XML.replace("<rdf:RDF", "<rdf:RDF" + namespaces), Syntax.RDF_XML).size());
    for (String iri : List.of("http://e.org/a#b#c", "http://e.org/a/../b", "http://e.org/100%")) {
      assertEquals(
          Term.iri(iri), read(XML.replace("urn:a", iri), Syntax.RDF_XML).getFirst().getFirst());
    }
  }

  @Test
  void anOntologyThatIsAboutItselfNeedsOnlyABase() {
    String text = XML.replace("urn:a", "");
    assertEquals(
        Term.iri("http://e.org/o"),
        read(text.getBytes(UTF_8), new Document("o", Syntax.RDF_XML, "http://e.org/o", null))
            .getFirst()
            .getFirst());
    assertTrue(
        failure(text, Syntax.RDF_XML).contains("give a base"), failure(text, Syntax.RDF_XML));
  }

  private static Object outcome(String text, Syntax syntax, String base) {
    try {
      return read(text.getBytes(UTF_8), new Document("drugs", syntax, base, null));
    } catch (HindsightException refusal) {
      return refusal.code();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "folic acid",
        " x",
        "a|b",
        "a{b}",
        "x%2Fy",
        "%C3%A9",
        "?q=%26#%23",
        "../a%20b",
        "é",
        "a\u00a0b",
        "~0041",
        "@alice",
        "#x",
        "",
        "//other/%2F",
        "http://o/a b",
        "http://o/%2F"
      })
  void jsonLdResolvesAReferenceAsTurtleDoes(String reference) {
    String base = "http://lab.example/a%2Fb/c";
    String turtle = "<%1$s> a <%1$s> ; <urn:p> <%1$s> , '%1$s'^^<%1$s> .".formatted(reference);
    String json =
        """
        {"@context": {%2$s "p": {"@id": "urn:p", "@type": "@id"}},
         "@id": "%1$s", "@type": "%1$s", "p": ["%1$s", {"@value": "%1$s", "@type": "%1$s"}]}
        """;
    Object expected = outcome(turtle, Syntax.TURTLE, base);
    assertEquals(expected, outcome(json.formatted(reference, ""), Syntax.JSON_LD, base));
    String inContext = "\"@base\": \"" + base + "\",";
    assertEquals(expected, outcome(json.formatted(reference, inContext), Syntax.JSON_LD, null));
  }

  @ParameterizedTest
  @CsvSource({
    "file:/home/ann/drugs.owl, #a, file:/home/ann/drugs.owl#a",
    "file:drugs.ttl, #a, file:drugs.ttl#a",
    "http://e/a/../b/c, #a, http://e/a/../b/c#a",
    "http://e/100%/c, a, http://e/100%/a",
    "http://e/onto#, '', http://e/onto",
    "http://e/onto?a#b, '', http://e/onto?a",
    "http://e, a/../b, http://e/b",
    "http://e, '', http://e",
    "http://e?q, #a, http://e?q#a",
    "http://e/onto, //other, http://other",
    "http://e/onto, #GO:0008150, http://e/onto#GO:0008150",
    "http://e/, chebi/CHEBI:15365, http://e/chebi/CHEBI:15365",
    "http://e/term, ?id=GO:, http://e/term?id=GO:",
    "http://e/, ./a://b, http://e/a://b"
  })
  void aBaseMeansTheSameInEverySyntaxAndWhereverItIsGiven(String base, String id, String iri) {
    var expected = List.of(List.of(Term.iri(iri), Term.iri("urn:p"), Term.string("")));
    String turtle = "<" + id + "> <urn:p> '' .";
    String json = "{%s \"@id\": \"" + id + "\", \"urn:p\": \"\"}";

    for (Syntax syntax : List.of(Syntax.TURTLE, Syntax.TRIG)) {
      assertEquals(expected, outcome(turtle, syntax, base));
      assertEquals(expected, outcome("@base <" + base + "> . " + turtle, syntax, null));
    }
    assertEquals(expected, outcome(json.formatted(""), Syntax.JSON_LD, base));
    String context = "\"@context\": {\"@base\": \"" + base + "\"},";
    assertEquals(expected, outcome(json.formatted(context), Syntax.JSON_LD, null));
  }

  @ParameterizedTest
  @ValueSource(strings = {"100%", "a[1]", "a#b#c", ":x"})
  void noJsonLdReferenceBecomesTheBase(String reference) {
    String base = "http://lab.example/";
    assertEquals(
        List.of(List.of(Term.iri(base + reference), Term.iri("urn:p"), Term.string("x"))),
        outcome("{\"@id\": \"" + reference + "\", \"urn:p\": \"x\"}", Syntax.JSON_LD, base));
  }

  @Test
  void jsonLdLiteralsKeepTheirText() {
    String json =
        """
        {"@id": "urn:a", "urn:p": "5% ~0020 $1 \\\\ [a]",
         "urn:q": {"@type": "@json", "@value": {"a b": "\\"", "a!": 1}}}
        """;
    assertEquals(
        List.of("5% ~0020 $1 \\ [a]", "{\"a b\":\"\\\"\",\"a!\":1}"),
        read(json, Syntax.JSON_LD).stream().map(quad -> quad.get(2).text()).toList());
  }

  @Test
  void aLongListOfJsonLdNodesIsReadInPiecesThatShareTheirBlankNodes() {
    String nodes =
        IntStream.range(0, 12_000)
            .mapToObj(
                i ->
                    "{\"@id\": \"_:n"
                        + i
                        + "\", \"next\": {\"@id\": \"_:n"
                        + (i + 1)
                        + "\"}, \"own\": {}}")
            .collect(Collectors.joining(",", "[", "]"));
    for (String text :
        List.of(
            "{\"@graph\": " + nodes + ", \"@id\": \"_:n0\", \"@context\": {\"@vocab\": \"urn:\"}}",
            nodes.replace("next", "urn:next").replace("own", "urn:own"))) {
      List<List<Term>> quads = read(text, Syntax.JSON_LD);
      assertEquals(24_000, quads.size());
      assertEquals(2 + 24_001, quads.stream().flatMap(List::stream).distinct().count());
    }
  }

  @Test
  void aJsonLdPropertyWithManyValuesKeepsItsSubjectAndGraph() {
    String values =
        IntStream.range(0, 300)
            .mapToObj(i -> "{\"urn:n\": " + i + "}")
            .collect(Collectors.joining(",", "[", "]"));
    String json =
        """
        {"urn:about": 1, "@graph": {"urn:has": {"urn:one": 1, "urn:many": %s, "urn:list": {"@list": %<s}}}}
        """
            .formatted(values);
    List<List<Term>> quads = read(json, Syntax.JSON_LD);
    Map<String, List<List<Term>>> by =
        quads.stream().collect(Collectors.groupingBy(quad -> quad.get(1).text()));
    Term graph = by.get("urn:about").getFirst().getFirst();
    Term subject = by.get("urn:has").getFirst().get(2);
    assertEquals(4 + 2 * 300 + 3 * 300, quads.size());
    assertEquals(quads.size() - 1, quads.stream().filter(it -> graph.equals(it.getLast())).count());
    assertEquals(subject, by.get("urn:one").getFirst().getFirst());
    assertEquals(300, by.get("urn:many").stream().filter(it -> it.contains(subject)).count());
    assertEquals(600, by.get("urn:n").stream().map(List::getFirst).distinct().count());
  }

  @Test
  void jsonLdThatWouldFillTheHeapIsRefusedUnread() {
    String text = "{\"@id\": \"urn:a\", \"urn:p\": [" + "1,".repeat(8_000_000) + "1]}";
    assertEquals(
        ErrorCode.MEMORY_LIMIT,
        assertThrows(HindsightException.class, () -> read(text, Syntax.JSON_LD)).code());
  }

  @Test
  void aBackupsLineMayBeAsLongAsEscapesMakeIt() {
    byte[] line =
        ("<urn:a> <urn:p> \"" + "\\u0001".repeat(12 << 20) + "\" <urn:g> .").getBytes(UTF_8);
    assertEquals(
        12 << 20,
        read(line, new Document("backup", Syntax.N_QUADS, null, null, true))
            .getFirst()
            .get(2)
            .text()
            .length());
  }

  @Test
  void goodLinesBesideALongOneCountAsGood() {
    String lines =
        "<urn:s> <urn:p> \"%s\" .\nbad\n<urn:s> <urn:p> <urn:o> .\n".formatted("A".repeat(3 << 20));
    Document skipping = new Document("genes", Syntax.N_TRIPLES, null, _ -> {});
    assertEquals(2, Reading.of(lines.getBytes(UTF_8), skipping).quads().size());
  }
}
