package dev.hindsight.bench.workload;

import static dev.hindsight.bench.graph.Spellers.named;
import static dev.hindsight.bench.graph.Spellers.numbered;
import static dev.hindsight.bench.graph.Wiring.many;
import static dev.hindsight.bench.graph.Wiring.one;
import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Placement;
import dev.hindsight.bench.graph.Placement.Rule;
import dev.hindsight.bench.graph.Schema;
import dev.hindsight.bench.graph.Wiring;
import dev.hindsight.bench.graph.Wiring.PowerLaw;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The heavy workload's data: a dense drug graph in 24 stores. Reports, trials and articles are each
 * split over several stores, with all of a record in one. The graph grows by units of five million
 * edges, which few edges cross, so that a query weighs about the same at every size.
 */
final class HeavySchema {
  private static final double UNIT_EDGES = 5_000_000;

  /** The edges of a unit whose kinds have the sizes given here. */
  private static final double FULL_EDGES = 5_380_000;

  private static final double CROSSING = 0.01;
  private static final String STORES =
      "drugs compounds targets genes pathways interactions effects indications diseases atc mesh"
          + " ppi expression associations assays bindings authors pubmed preprints ctgov euctr"
          + " faers eudra vigibase";
  private static final String IDS = "https://data.example.org/evidence/";

  private final Schema schema = new Schema(IDS + "vocab/", List.of(STORES.split(" ")));
  private final Map<Kind, Placement> homes = new HashMap<>();
  private final Kind drug = entity("Drug", 4000, "drugs interactions effects indications");
  private final Kind protein = entity("Protein", 5000, "targets ppi assays");
  private final Kind gene = entity("Gene", 6000, "genes associations expression pathways");
  private final Kind pathway = entity("Pathway", 600, "pathways");
  private final Kind disease = entity("Disease", 2000, "diseases indications associations");
  private final Kind effect = entity("Effect", 1500, "effects");
  private final Kind atc = entity("AtcClass", 300, "atc");
  private final Kind heading = entity("Heading", 1500, "mesh");
  private final Kind tissue = entity("Tissue", 100, "expression");
  private final Kind compound = entity("Compound", 30_000, "compounds bindings");
  private final Kind assay = entity("Assay", 3000, "assays");
  private final Kind centre = entity("Centre", 60, "vigibase");
  private final Kind organization = entity("Organization", 400, "authors ctgov");
  private final Kind author = entity("Author", 20_000, "authors");
  private final Kind journal = entity("Journal", 80, "pubmed");
  private final Kind activity = splitRecord("Activity", 100_000, "assays bindings");
  private final Kind report = splitRecord("Report", 165_000, "faers eudra vigibase");
  private final Kind trial = splitRecord("Trial", 20_000, "ctgov euctr");
  private final Kind article = splitRecord("Article", 80_000, "pubmed preprints");

  private HeavySchema() {}

  /** The graph with about that many edges. */
  static Graph graph(long edges, long seed) {
    HeavySchema data = new HeavySchema();
    data.pharmacology();
    data.lists();
    int units = (int) Math.max(1, Math.round(edges / UNIT_EDGES));
    return new Graph(data.schema, seed, units, edges / FULL_EDGES / units);
  }

  private void pharmacology() {
    Link encodes = link(gene, "encodes", protein, many(0.95, 1.1, 0, 0.1), "genes targets");
    Link inPathway = link(gene, "inPathway", pathway, many(0.85, 8, 0.35, 0.45), "pathways genes");
    PowerLaw binds =
        many(0.9, 16, 0.45, 0.45)
            .bothWays()
            .shadowing(
                encodes.backward(), inPathway.forward(), inPathway.backward(), encodes.forward());
    link(protein, "bindsProtein", protein, binds, "ppi targets pathways");
    link(gene, "expressedIn", tissue, many(0.9, 15, 0.15, 0.35), "expression");
    link(gene, "associatedWith", disease, many(0.8, 14, 0.4, 0.5), "associations diseases genes");
    Link targets =
        link(drug, "targets", protein, many(0.95, 12, 0.4, 0.5), "targets drugs bindings");
    Link enzyme = link(drug, "enzyme", protein, many(0.8, 3, 0.3, 0.7), "drugs");
    link(drug, "atc", atc, many(0.95, 1.5, 0.2, 0.3), "atc drugs");
    link(drug, "ingredient", compound, one(0.95, 0.5), "drugs compounds");
    PowerLaw interacts =
        many(0.9, 26, 0.4, 0.4).bothWays().shadowing(enzyme.forward(), enzyme.backward());
    link(drug, "interactsWith", drug, interacts, "interactions drugs");
    link(compound, "similarTo", compound, many(0.8, 3.5, 0.4, 0.4).bothWays(), "compounds");
    Link tested = link(assay, "target", protein, one(1, 0.6), "assays");
    Link inAssay = link(activity, "assay", assay, one(1, 0.55));
    Link measured = link(activity, "compound", compound, one(1, 0.5));
    PowerLaw active =
        many(0.8, 4, 0.4, 0.55).shadowing(measured.backward(), inAssay.forward(), tested.forward());
    link(compound, "activeOn", protein, active, "compounds bindings assays");
    hierarchy(pathway, "skos:broader");
    hierarchy(atc, "skos:broader");
    category(gene, "geneType", "protein-coding ncRNA pseudo snoRNA other");
    category(gene, "chromosome", "1 2 3 4 5 6 7 8 9 10 11 12 17 19 X Y");
    category(protein, "family", "kinase gpcr channel protease nuclear transporter");
    integer(protein, "length", 50, 3000);
    category(drug, "status", "approved investigational experimental withdrawn vet");
    category(drug, "drugType", "small-molecule biotech vaccine");
    decimal(drug, "halfLifeHours", 9600);
    decimal(compound, "weight", 90_000);
    category(assay, "assayType", "binding functional adme toxicity");
    decimal(activity, "affinityNm", 1_000_000);
    category(activity, "measure", "IC50 Ki Kd EC50");
    clinic();
    literature(targets, encodes);
  }

  private void clinic() {
    Link treats =
        link(drug, "treats", disease, many(0.9, 6, 0.4, 0.5), "indications drugs diseases");
    Link causes = link(drug, "sideEffect", effect, many(0.9, 38, 0.3, 0.5), "effects drugs");
    Link suspect = link(report, "drug", drug, many(1, 2.6, 0.1, 0.62));
    PowerLaw known = many(1, 2.6, 0.1, 0.55).shadowing(suspect.forward(), causes.forward());
    link(report, "reaction", effect, known);
    link(
        report, "condition", disease, one(0.8, 0.6).shadowing(suspect.forward(), treats.forward()));
    link(report, "centre", centre, one(1, 0.5));
    Link arm = link(trial, "drug", drug, many(1, 2, 0.2, 0.6));
    PowerLaw studied = many(1, 1.5, 0.2, 0.55).shadowing(arm.forward(), treats.forward());
    link(trial, "condition", disease, studied);
    link(trial, "sponsor", organization, one(1, 0.65));
    hierarchy(disease, "rdfs:subClassOf");
    hierarchy(effect, "skos:broader");
    integer(report, "age", 0, 95);
    category(report, "outcome", "recovered hospitalised other disabled fatal");
    category(report, "sex", "female male");
    date(report, "dct:date");
    category(trial, "phase", "II III I IV");
    category(trial, "status", "completed recruiting terminated withdrawn");
    integer(trial, "enrolment", 10, 5000);
    date(trial, "dct:date");
    category(organization, "country", "US DE GB JP CH FR CN IN");
    category(centre, "country", "US DE GB JP CH FR CN IN");
  }

  private void literature(Link targets, Link encodes) {
    link(article, "dct:creator", author, many(1, 3.2, 0.1, 0.45));
    link(author, "affiliation", organization, many(0.9, 1.3, 0.1, 0.55), "authors");
    link(article, "dct:subject", heading, many(1, 3, 0.1, 0.6));
    link(article, "journal", journal, one(1, 0.5));
    link(disease, "skos:closeMatch", heading, one(0.9, 0.3), "mesh diseases");
    // No citation leaves its unit, or all that an article leads to would grow with the graph.
    PowerLaw cites = many(0.8, 6, 0.2, 0.55).crossing(0);
    schema.link(article, "cites", article, cites, home(article));
    Link drugs = link(article, "mentionsDrug", drug, many(0.75, 1.9, 0.2, 0.62));
    PowerLaw genes =
        many(0.75, 2.2, 0.2, 0.6).shadowing(drugs.forward(), targets.forward(), encodes.backward());
    link(article, "mentionsGene", gene, genes);
    link(trial, "citation", article, many(0.7, 2, 0.2, 0.5));
    hierarchy(heading, "skos:broader");
    date(article, "dct:issued");
    integer(article, "downloads", 0, 9000);
  }

  /** The lists that analyses are run on. Each overlaps with others, and they differ in length. */
  private void lists() {
    list(effect, "inBasket", "Basket", 300, 12, "effects");
    list(drug, "onFormulary", "Formulary", 300, 8, "indications");
    list(gene, "inPanel", "Panel", 300, 15, "genes");
    list(disease, "inArea", "Area", 200, 5, "diseases");
    list(heading, "inTheme", "Theme", 200, 8, "mesh");
    list(centre, "inNetwork", "Network", 200, 45, "vigibase");
    list(journal, "inCollection", "Collection", 150, 28, "pubmed");
    list(organization, "inConsortium", "Consortium", 150, 7, "authors");
  }

  private void list(Kind item, String predicate, String name, int size, double each, String store) {
    link(item, predicate, entity(name, size, store), many(1, each, 0.25, 0.3), store);
  }

  /** A kind whose first store has every type and label, and whose other stores repeat some. */
  private Kind entity(String name, int size, String stores) {
    Placement placement = schema.placement(Rule.RESTATED, stores, 0.25);
    Kind kind = kind(name, size, placement);
    String noun = " " + name.toLowerCase(Locale.ROOT);
    var labels = schema.identifier(kind, Form.ENGLISH, named("n" + noun, "ric" + noun + " type 2"));
    schema.attribute(kind, "rdfs:label", labels, 1, placement);
    homes.put(kind, schema.placement(Rule.RESTATED, stores.split(" ", 2)[0], 0));
    return kind;
  }

  /** A kind whose entities are each whole in one of the stores, and a few in two. */
  private Kind splitRecord(String name, int size, String stores) {
    return kind(name, size, schema.placement(Rule.BY_SUBJECT, stores, 0.03));
  }

  private Kind kind(String name, int size, Placement placement) {
    String prefix = IDS + name.toLowerCase(Locale.ROOT) + "/";
    Kind kind = schema.kind(name, size, Form.IRI, numbered(prefix, 6));
    schema.attribute(kind, "rdf:type", schema.type(name), 1, placement);
    homes.put(kind, placement);
    return kind;
  }

  private Placement home(Kind kind) {
    return requireNonNull(homes.get(kind));
  }

  private Link link(Kind from, String predicate, Kind to, PowerLaw law) {
    return schema.link(from, predicate, to, law.crossing(CROSSING), home(from));
  }

  private Link link(Kind from, String predicate, Kind to, PowerLaw law, String stores) {
    Placement placement = schema.placement(Rule.BY_TRIPLE, stores, 0.12);
    return schema.link(from, predicate, to, law.crossing(CROSSING), placement);
  }

  private void hierarchy(Kind kind, String predicate) {
    schema.link(kind, predicate, kind, new Wiring.Hierarchy(), home(kind));
  }

  private void category(Kind kind, String predicate, String options) {
    schema.attribute(kind, predicate, schema.category(options), 0.97, home(kind));
  }

  private void integer(Kind kind, String predicate, int least, int bound) {
    var values = new Attribute.Quantity(schema.integers, least, bound);
    schema.attribute(kind, predicate, values, 0.9, home(kind));
  }

  private void decimal(Kind kind, String predicate, int hundredths) {
    var values = new Attribute.Quantity(schema.decimals, 1, hundredths);
    schema.attribute(kind, predicate, values, 0.9, home(kind));
  }

  private void date(Kind kind, String predicate) {
    var values = new Attribute.Quantity(schema.dates, 10_957, 20_000);
    schema.attribute(kind, predicate, values, 0.97, home(kind));
  }
}
