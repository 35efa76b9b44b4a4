package dev.hindsight.conformance.w3c;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.jena.rdf.model.Model;
import org.apache.jena.rdf.model.Property;
import org.apache.jena.rdf.model.RDFList;
import org.apache.jena.rdf.model.RDFNode;
import org.apache.jena.rdf.model.Resource;
import org.apache.jena.rdf.model.ResourceFactory;
import org.apache.jena.rdf.model.Statement;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;

/** The files of the W3C test suites, by IRIs that name no real place. */
final class Suite {
  static final String ROOT = "http://w3c.invalid/sparql/";

  private static final Map<String, String> NAMESPACES =
      Map.of(
          "mf", "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#",
          "qt", "http://www.w3.org/2001/sw/DataAccess/tests/test-query#",
          "ut", "http://www.w3.org/2009/sparql/tests/test-update#",
          "ht", "http://www.w3.org/2011/http#",
          "cnt", "http://www.w3.org/2011/content#",
          "sd", "http://www.w3.org/ns/sparql-service-description#",
          "rdf", "http://www.w3.org/1999/02/22-rdf-syntax-ns#",
          "rdfs", "http://www.w3.org/2000/01/rdf-schema#");

  private final Map<String, byte[]> files = new TreeMap<>();

  /** One test, named by its folder and its own name. */
  record Entry(String name, String type, Resource node) {}

  Suite(Path archive) throws IOException {
    try (var tar = new TarArchiveInputStream(new GZIPInputStream(Files.newInputStream(archive)))) {
      for (var file = tar.getNextEntry(); file != null; file = tar.getNextEntry()) {
        files.put(ROOT + file.getName().replaceFirst("^(\\./)?sparql/", ""), tar.readAllBytes());
      }
    }
  }

  /** The tests of every manifest. */
  List<Entry> entries() {
    List<Entry> entries = new ArrayList<>();
    for (String file : files.keySet()) {
      if (file.matches(".*/manifest[^/]*\\.ttl")) {
        String folder = file.substring(ROOT.length(), file.lastIndexOf('/') + 1);
        for (Resource manifest :
            model(file).listSubjectsWithProperty(property("mf:entries")).toList()) {
          for (Resource test : list(manifest, "mf:entries")) {
            String name = folder + test.getURI().replaceFirst(".*[#/]", "");
            entries.add(new Entry(name, one(test, "rdf:type").getLocalName(), test));
          }
        }
      }
    }
    return entries;
  }

  String text(String iri) {
    return new String(requireNonNull(files.get(iri), iri), UTF_8);
  }

  /** A query or an update, with its own address as its base. */
  String request(Resource file) {
    return "BASE <" + file.getURI() + ">\n" + text(file.getURI());
  }

  Model model(String iri) {
    return RDFParser.source(new ByteArrayInputStream(requireNonNull(files.get(iri), iri)))
        .lang(RDFLanguages.filenameToLang(iri))
        .base(iri)
        // Jena would normalise the IRIs that this file spells oddly on purpose.
        .resolveURIs(!iri.endsWith("/normalization-02.ttl"))
        .toModel();
  }

  static Property property(String name) {
    String[] parts = name.split(":");
    return ResourceFactory.createProperty(NAMESPACES.get(parts[0]) + parts[1]);
  }

  static Resource one(Resource subject, String property) {
    return subject.getPropertyResourceValue(property(property));
  }

  static String string(Resource subject, String property) {
    Statement statement = subject.getProperty(property(property));
    return statement == null ? null : statement.getString();
  }

  static List<Resource> all(Resource subject, String property) {
    return subject.listProperties(property(property)).mapWith(Statement::getResource).toList();
  }

  static List<Resource> list(Resource subject, String property) {
    Resource head = one(subject, property);
    return head == null ? List.of() : head.as(RDFList.class).mapWith(RDFNode::asResource).toList();
  }
}
