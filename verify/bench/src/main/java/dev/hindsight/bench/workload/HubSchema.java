package dev.hindsight.bench.workload;

import static dev.hindsight.bench.graph.Wiring.many;
import static dev.hindsight.bench.graph.Wiring.one;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Placement;
import dev.hindsight.bench.graph.Placement.Rule;
import dev.hindsight.bench.graph.Schema;
import dev.hindsight.bench.graph.Spellers;
import java.util.List;

/**
 * The second hostile workload's data: reviews, each of a product, on a site and by an author. A few
 * of each have thousands of reviews and most have two or three. Their owners, and the owners of
 * those, all look alike, so nothing about a constant tells whether a hub lies behind it.
 */
final class HubSchema {
  /** From a review to what may be a hub, to that one's owner, and to the owner's. */
  record Arm(List<Link> links, Link wide) {}

  final Schema schema =
      new Schema(
          "https://market.example.org/vocab/",
          List.of("reviews1", "reviews2", "reviews3", "products", "sites", "people"));

  private final Placement reviews =
      schema.placement(Rule.BY_SUBJECT, "reviews1 reviews2 reviews3", 0.02);
  private final Kind review = kind("Review", 100_000, reviews);

  final Arm product = arm("products", "about Product madeBy Maker ownedBy Holding", "fits");
  final Arm site = arm("sites", "postedOn Site locatedIn Town within County", "linksTo");
  final Arm author = arm("people", "writtenBy Author memberOf Club partOf League", "follows");
  final List<Arm> arms = List.of(product, site, author);

  /** From an author to a product, often one that the author has reviewed. */
  final Link likes =
      schema.link(
          author.wide.from(),
          "likes",
          product.wide.from(),
          many(0.8, 4, 0.7, 0.7)
              .shadowing(author.links.getFirst().backward(), product.links.getFirst().forward()),
          author.wide.placement());

  Attribute attribute(Kind kind, String name) {
    return schema.attributes().stream()
        .filter(it -> it.kind() == kind && it.property().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private Arm arm(String store, String chain, String wide) {
    String[] words = chain.split(" ");
    Placement home = schema.placement(Rule.BY_SUBJECT, store, 0);
    Kind hub = named(words[1], 12_000, home);
    Kind owner = named(words[3], 4_000, home);
    Kind top = named(words[5], 2_000, home);
    return new Arm(
        List.of(
            schema.link(review, words[0], hub, one(1, 0.82), reviews),
            schema.link(hub, words[2], owner, one(1, 0), home),
            schema.link(owner, words[4], top, one(1, 0), home)),
        schema.link(hub, wide, hub, many(0.7, 5, 0.75, 0.7), home));
  }

  private Kind named(String name, int size, Placement home) {
    Kind kind = kind(name, size, home);
    var labels = schema.identifier(kind, Form.ENGLISH, Spellers.named(" (" + name + ")"));
    var numbers = schema.identifier(kind, Form.INTEGER, Spellers.numbered("9" + kind.id(), 10));
    schema.attribute(kind, "rdfs:label", labels, 1, home);
    schema.attribute(kind, "number", numbers, 1, home);
    // Half of all values follow from the entity's topic, so a few pairs of these go together.
    schema.attribute(kind, "tier", schema.category("A B C D E F G H"), 1, home);
    schema.attribute(kind, "colour", schema.category("red tan blue grey pink lime"), 1, home);
    return kind;
  }

  private Kind kind(String name, int size, Placement home) {
    Kind kind =
        schema.kind(
            name, size, Form.IRI, Spellers.numbered("https://market.example.org/" + name + "/", 7));
    schema.attribute(kind, "score", new Attribute.Quantity(schema.integers, 0, 1000), 1, home);
    return kind;
  }
}
