package dev.hindsight.rdf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Draws valid RDF/XML from its grammar, with the prefixes rdf and e. */
final class RandomRdfXml extends RandomText {
  private int ids;

  RandomRdfXml(Random random) {
    super(random);
  }

  String scope() {
    return any("", "", " xml:lang='en'", " xml:lang='de-CH'", " xml:lang=''")
        + any("", "", " xml:base='sub/'", " xml:base='http://o/a/b'", " xml:base='../c'");
  }

  String nodes(int depth) {
    return some(() -> space() + node(depth));
  }

  /** The content of an XML literal. */
  String markup(int depth) {
    return some(
        () ->
            depth == 0 || random.nextBoolean()
                ? any(text(), "<!-- c -->", "<?pi d?>", "<?pi?>")
                : element(
                    any("a", "e:b", "rdf:RDF"),
                    markup(depth - 1),
                    any("", " xmlns=''", " xmlns='http://n/?a&amp;b'", " xmlns:e='urn:other'"),
                    any("", " t='" + value() + "'", " xml:lang='en'"),
                    any("", " e:a='1'", " xmlns:z='urn:a' z:z='2'", " xmlns:unused='urn:u'")));
  }

  private String node(int depth) {
    return element(
        any("rdf:Description", "e:T", "rdf:Seq"),
        depth == 0 ? "" : properties(depth - 1),
        scope(),
        any("", reference("about"), id(), label()),
        any("", reference("type")),
        attribute("m"),
        attribute("n"));
  }

  private String properties(int depth) {
    return some(() -> space() + property(depth));
  }

  private String property(int depth) {
    String name = any("e:p", "e:q", "rdf:li", "rdf:li", "rdf:_2", "rdf:value");
    String common = scope() + any("", "", id());
    return switch (random.nextInt(6)) {
      case 0 -> element(name, space() + node(depth) + space(), common);
      case 1 -> element(name, "x" + text() + text(), common, any("", reference("datatype")));
      // RDF4J forgets to reify this form.
      case 2 -> element(name, properties(depth / 2), scope(), " rdf:parseType='Resource'");
      case 3 -> element(name, nodes(depth / 2), common, " rdf:parseType='Collection'");
      default ->
          element(
              name,
              "",
              common,
              any("", reference("resource"), label()),
              any("", "", reference("type")),
              attribute("m"));
    };
  }

  private String element(String name, String content, String... attributes) {
    List<String> shuffled = new ArrayList<>(List.of(attributes));
    Collections.shuffle(shuffled, random);
    return "<" + name + String.join("", shuffled) + ">" + content + "</" + name + ">";
  }

  private String reference(String attribute) {
    return " rdf:%s='%s'".formatted(attribute, any("http://e/x", "x", "#y", "../z", "/é", "//h/p"));
  }

  private String id() {
    return " rdf:ID='i" + ids++ + "'";
  }

  private String label() {
    return " rdf:nodeID='" + any("a", "b", "n1") + "'";
  }

  private String attribute(String name) {
    return any("", " e:" + name + "='" + value() + "'");
  }

  private String value() {
    return any("", "a", " é😀 ", "&lt;&amp;>\"", "&#9;&#10;&#13;", "a\nb");
  }

  private String text() {
    return any(value(), value(), "<![CDATA[<&>]]>", "<!-- c -->");
  }

  private String space() {
    return any("", "\n  ", "<!-- c -->");
  }
}
