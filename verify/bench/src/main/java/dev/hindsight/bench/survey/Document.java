package dev.hindsight.bench.survey;

import java.util.Locale;
import java.util.stream.Collectors;

/** A file in each syntax, with one triple for each item. */
enum Document {
  NT("nt", "", "<NSitem/%d> <NSnt> \"%s\" .", "\n", "\n"),
  NQ("nq", "", "<NSitem/%d> <NSnq> \"%s\" <NSquads> .", "\n", "\n"),
  TTL("ttl", "PREFIX : <NS> PREFIX i: <NSitem/>\n", "i:%d :ttl '%s' .", "\n", "\n"),
  TRIG("trig", "PREFIX : <NS> PREFIX i: <NSitem/> :graph {\n", "i:%d :trig '%s' .", "\n", "}\n"),
  RDF(
      "rdf",
      "<r:RDF xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' xmlns='NS'>\n",
      "<r:Description r:about='NSitem/%d'><rdf>%s</rdf></r:Description>",
      "\n",
      "</r:RDF>\n"),
  JSONLD(
      "jsonld",
      "{\"@context\": {\"@vocab\": \"NS\", \"i\": \"NSitem/\"}, \"@graph\": [\n",
      "{\"@id\": \"i:%d\", \"jsonld\": \"%s\"}",
      ",\n",
      "]}\n");

  /** The loader's name for the syntax, and the local name of the triples' predicate. */
  final String format;

  private final String head;
  private final String triple;
  private final String separator;
  private final String tail;

  Document(String format, String head, String triple, String separator, String tail) {
    this.format = format;
    this.head = head;
    this.triple = triple;
    this.separator = separator;
    this.tail = tail;
  }

  String text(Items items) {
    String line = triple.replace("NS", items.namespace());
    return items
        .all()
        .mapToObj(item -> String.format(Locale.ROOT, line, item, Items.name(item)))
        .collect(Collectors.joining(separator, head.replace("NS", items.namespace()), tail));
  }
}
