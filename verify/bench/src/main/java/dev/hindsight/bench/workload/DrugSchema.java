package dev.hindsight.bench.workload;

import static dev.hindsight.bench.graph.Spellers.named;
import static dev.hindsight.bench.graph.Spellers.numbered;
import static dev.hindsight.bench.graph.Wiring.many;
import static dev.hindsight.bench.graph.Wiring.one;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Placement;
import dev.hindsight.bench.graph.Placement.Rule;
import dev.hindsight.bench.graph.Schema;
import dev.hindsight.bench.graph.Wiring;
import java.util.List;
import java.util.Locale;

/** The stand-in workload's data: a made-up drug knowledge graph in 24 stores. */
final class DrugSchema {
  static final List<String> MIRRORS = List.of("diseases=trials", "targets=drugs", "pathways=genes");

  private static final String STORES =
      "drugs compounds targets genes pathways interactions reports trials assays bindings"
          + " literature authors diseases go atc mesh effects indications associations variants"
          + " expression ppi patents products";
  private static final String IDS = "http://identifiers.org/";
  private static final String RECORDS = "https://data.example.org/pharma/";
  private static final Wiring TREE = new Wiring.Hierarchy();

  private final Schema schema = new Schema(RECORDS + "vocab/", List.of(STORES.split(" ")));

  private final Kind drug =
      kind("Drug", 2400, IDS + "drugbank/DB", "drugs interactions effects indications products");
  private final Kind compound =
      kind("Compound", 9000, IDS + "chembl.compound/CHEMBL", "compounds bindings patents");
  private final Kind protein = kind("Protein", 4000, IDS + "uniprot/P", "targets ppi assays");
  private final Kind gene =
      kind("Gene", 5000, IDS + "ncbigene/", "genes associations expression pathways variants");
  private final Kind pathway = kind("Pathway", 700, IDS + "reactome/R-HSA-", "pathways");
  private final Kind disease =
      kind("Disease", 1800, IDS + "doid/DOID:", "diseases indications associations trials");
  private final Kind effect = kind("Effect", 1500, IDS + "meddra/1", "effects reports");
  private final Kind process = kind("Process", 1800, "http://purl.obolibrary.org/obo/GO_", "go");
  private final Kind atc = kind("AtcClass", 600, IDS + "atc/A", "atc");
  private final Kind heading = kind("Heading", 1500, "http://id.nlm.nih.gov/mesh/D", "mesh");
  private final Kind tissue =
      kind("Tissue", 200, "http://purl.obolibrary.org/obo/UBERON_", "expression");
  private final Kind interaction = kind("Interaction", 7000, RECORDS + "ddi/", "interactions");
  private final Kind report = kind("Report", 13000, RECORDS + "faers/report/", "reports");
  private final Kind trial = kind("Trial", 4000, IDS + "clinicaltrials/NCT", "trials");
  private final Kind assay = kind("Assay", 2500, RECORDS + "assay/AID", "assays");
  private final Kind activity = kind("Activity", 11000, RECORDS + "activity/", "assays");
  private final Kind binding = kind("Binding", 4000, RECORDS + "binding/", "bindings");
  private final Kind article = kind("Article", 15000, IDS + "pubmed/", "literature");
  private final Kind author = kind("Author", 6000, RECORDS + "person/", "authors");
  private final Kind organization =
      kind("Organization", 600, RECORDS + "organization/", "authors trials patents products");
  private final Kind variant = kind("Variant", 5000, IDS + "dbsnp/rs", "variants");
  private final Kind patent = kind("Patent", 2000, IDS + "google.patent/US", "patents");
  private final Kind product = kind("Product", 4000, IDS + "ndc/", "products");

  private DrugSchema() {}

  static Schema create() {
    DrugSchema builder = new DrugSchema();
    builder.biology();
    builder.pharmacology();
    builder.clinic();
    builder.literature();
    return builder.schema;
  }

  private void biology() {
    Link encodes = link(gene, "encodes", protein, many(0.9, 1.1, 0, 0.1), "genes targets");
    Link inPathway = link(gene, "inPathway", pathway, many(0.8, 3.5, 0.4, 0.5), "pathways genes");
    link(pathway, "skos:broader", pathway, TREE, "pathways");
    link(process, "rdfs:subClassOf", process, TREE, "go");
    link(disease, "rdfs:subClassOf", disease, TREE, "diseases");
    link(gene, "involvedIn", process, many(0.9, 4, 0.4, 0.55), "go genes");
    Wiring coPathway =
        many(0.8, 4, 0.55, 0.55)
            .bothWays()
            .shadowing(
                encodes.backward(), inPathway.forward(), inPathway.backward(), encodes.forward());
    link(protein, "bindsProtein", protein, coPathway, "ppi targets pathways");
    link(gene, "expressedIn", tissue, many(0.9, 4, 0.2, 0.4), "expression");
    Link associated =
        link(
            gene, "associatedWith", disease, many(0.7, 4, 0.5, 0.6), "associations diseases genes");
    Link locus = link(variant, "gene", gene, one(1, 0.55), "variants");
    Wiring risk = many(0.7, 1.5, 0.3, 0.55).shadowing(locus.forward(), associated.forward());
    link(variant, "associatedWith", disease, risk, "variants associations");
    link(disease, "affects", tissue, many(0.9, 1.5, 0.2, 0.4), "diseases");
    Kind alias = schema.kind("Alias", 6000, Form.STRING, named("-1", "-2A", "-L", "-B3"));
    link(gene, "skos:altLabel", alias, many(0.8, 1.6, 0.2, 0), "genes targets");

    code(gene, "symbol", "SYM", "genes associations expression pathways variants targets");
    category(gene, "geneType", "protein-coding ncRNA pseudo snoRNA other", "genes");
    category(gene, "chromosome", "1 2 3 4 5 6 7 8 9 10 11 12 17 19 X Y", "genes");
    date(gene, "dct:modified", "genes");
    integer(protein, "length", 50, 3000, "targets");
    category(protein, "family", "kinase gpcr channel protease nuclear transporter", "targets");
    describe(protein, " catalyses the transfer of a phosphate group to its substrate", "targets");
    describe(disease, " is a chronic disorder with a variable age of onset", "diseases");
    integer(disease, "prevalence", 1, 100_000, "diseases");
    integer(pathway, "geneCount", 3, 500, "pathways");
    category(process, "aspect", "process function component", "go");
    decimal(variant, "oddsRatio", 800, "variants");
    category(variant, "consequence", "intron missense synonymous splice stop", "variants");
  }

  private void pharmacology() {
    Link targets =
        link(drug, "targets", protein, many(0.9, 5, 0.5, 0.6), "targets drugs bindings assays");
    Link enzyme = link(drug, "enzyme", protein, many(0.7, 2.5, 0.3, 0.7), "drugs");
    link(drug, "atc", atc, many(0.9, 1.4, 0.2, 0.3), "atc drugs");
    link(atc, "skos:broader", atc, TREE, "atc");
    link(drug, "ingredient", compound, one(0.95, 0.5), "drugs compounds");
    Wiring sharedEnzyme =
        many(0.9, 9, 0.5, 0.5).bothWays().shadowing(enzyme.forward(), enzyme.backward());
    link(drug, "interactsWith", drug, sharedEnzyme, "interactions drugs products");
    link(interaction, "participant", drug, many(1, 2, 0, 0.55), "interactions");
    link(interaction, "effect", effect, one(0.8, 0.5), "interactions");
    link(compound, "similarTo", compound, many(0.6, 1.6, 0.4, 0.4).bothWays(), "compounds");
    Link tested = link(assay, "target", protein, one(1, 0.6), "assays");
    Link inAssay = link(activity, "assay", assay, one(1, 0.5), "assays");
    Link measured = link(activity, "compound", compound, one(1, 0.55), "assays");
    Wiring active =
        many(0.5, 2, 0.5, 0.55).shadowing(measured.backward(), inAssay.forward(), tested.forward());
    link(compound, "activeOn", protein, active, "compounds bindings assays");
    Link bound = link(binding, "drug", drug, one(1, 0.55), "bindings");
    link(
        binding,
        "target",
        protein,
        one(1, 0.55).shadowing(bound.forward(), targets.forward()),
        "bindings");
    link(product, "drug", drug, many(1, 1.2, 0, 0.55), "products");
    link(product, "maker", organization, one(1, 0.6), "products");
    link(patent, "claims", compound, many(1, 3, 0.4, 0.5), "patents");
    link(patent, "maker", organization, one(1, 0.6), "patents");

    category(drug, "status", "approved investigational experimental withdrawn vet", "drugs");
    category(drug, "drugType", "small-molecule biotech vaccine", "drugs");
    decimal(drug, "halfLifeHours", 9600, "drugs");
    describe(drug, " is given by mouth at 50 µg or more, and cleared by the liver", "drugs");
    code(compound, "inchiKey", "BSYNRYMUTXBXSQ-UHFFFAOY-", "compounds bindings");
    decimal(compound, "weight", 90_000, "compounds");
    category(interaction, "severity", "Moderate Major Minor Unknown", "interactions");
    category(assay, "assayType", "binding functional adme toxicity", "assays");
    decimal(activity, "affinityNm", 1_000_000, "assays");
    category(activity, "measure", "IC50 Ki Kd EC50", "assays");
    decimal(binding, "affinityNm", 1_000_000, "bindings");
    category(product, "route", "oral intravenous topical inhaled ophthalmic", "products");
    date(product, "dct:issued", "products");
    date(patent, "dct:issued", "patents");
  }

  private void clinic() {
    Link treats =
        link(drug, "treats", disease, many(0.85, 3.5, 0.5, 0.6), "indications drugs diseases");
    link(drug, "contraindicatedIn", disease, many(0.6, 3, 0.5, 0.6), "indications products");
    Link causes = link(drug, "sideEffect", effect, many(0.85, 16, 0.4, 0.55), "effects products");
    link(effect, "skos:broader", effect, TREE, "effects");
    Link suspect = link(report, "drug", drug, many(1, 1.8, 0.1, 0.62), "reports");
    Wiring known = many(1, 2.2, 0.1, 0.55).shadowing(suspect.forward(), causes.forward());
    link(report, "reaction", effect, known, "reports");
    Wiring reason = one(0.7, 0.55).shadowing(suspect.forward(), treats.forward());
    link(report, "condition", disease, reason, "reports");
    Link arm = link(trial, "drug", drug, many(1, 1.7, 0.2, 0.6), "trials");
    Wiring studied = many(1, 1.4, 0.2, 0.55).shadowing(arm.forward(), treats.forward());
    link(trial, "condition", disease, studied, "trials");
    link(trial, "sponsor", organization, one(1, 0.6), "trials");

    integer(report, "age", 0, 95, "reports");
    category(report, "outcome", "recovered hospitalised other disabled fatal", "reports");
    date(report, "dct:date", "reports");
    category(trial, "phase", "II III I IV", "trials");
    category(trial, "status", "completed recruiting terminated withdrawn", "trials");
    integer(trial, "enrolment", 10, 5000, "trials");
    date(trial, "dct:date", "trials");
    category(organization, "country", "US DE GB JP CH FR CN IN", "authors");
  }

  private void literature() {
    link(article, "dct:creator", author, many(1, 2.2, 0.1, 0.5), "literature authors");
    link(author, "affiliation", organization, many(0.9, 1.2, 0.1, 0.55), "authors");
    link(article, "dct:subject", heading, many(1, 3, 0.1, 0.6), "literature");
    link(heading, "skos:broader", heading, TREE, "mesh");
    link(disease, "skos:closeMatch", heading, one(0.9, 0.2), "mesh diseases");
    link(article, "cites", article, many(0.7, 3.5, 0.2, 0.65), "literature");
    link(article, "mentionsDrug", drug, many(0.7, 1.8, 0.2, 0.62), "literature");
    link(article, "mentionsGene", gene, many(0.7, 2.2, 0.2, 0.62), "literature");
    link(trial, "citation", article, many(0.6, 1.6, 0.2, 0.5), "trials");
    link(assay, "citation", article, one(0.9, 0.5), "assays");
    link(binding, "citation", article, one(0.8, 0.5), "bindings");
    link(variant, "citation", article, one(0.8, 0.5), "variants associations");

    date(article, "dct:issued", "literature");
    integer(article, "citedBy", 0, 900, "literature");
  }

  /** A kind whose first store has every type and label, and whose other stores repeat some. */
  private Kind kind(String name, int size, String prefix, String stores) {
    Kind kind = schema.kind(name, size, Form.IRI, numbered(prefix, 6));
    String noun = " " + name.toLowerCase(Locale.ROOT);
    String[] endings =
        switch (name) {
          case "Drug" -> new String[] {"mab", "nib", "statin", "pril", "olol", "xacin sodium"};
          case "Article" -> new String[] {" signalling in human disease: a systematic review"};
          case "Trial" -> new String[] {" versus placebo: a randomised, double-blind study"};
          default -> new String[] {"n" + noun, "ric" + noun + " type 2", "l-related" + noun};
        };
    Placement placement = schema.placement(Rule.RESTATED, stores, 0.25);
    schema.attribute(kind, "rdf:type", schema.type(name), 1, placement);
    schema.attribute(
        kind, "rdfs:label", schema.identifier(kind, Form.ENGLISH, named(endings)), 1, placement);
    return kind;
  }

  private Link link(Kind from, String predicate, Kind to, Wiring wiring, String stores) {
    return schema.link(from, predicate, to, wiring, schema.placement(Rule.BY_TRIPLE, stores, 0.12));
  }

  private void code(Kind kind, String predicate, String prefix, String stores) {
    add(kind, predicate, schema.identifier(kind, Form.STRING, numbered(prefix, 4)), 1, stores);
  }

  private void describe(Kind kind, String ending, String store) {
    add(kind, "dct:description", schema.identifier(kind, Form.ENGLISH, named(ending)), 0.7, store);
  }

  private void category(Kind kind, String predicate, String options, String store) {
    add(kind, predicate, schema.category(options), 0.97, store);
  }

  private void integer(Kind kind, String predicate, int least, int bound, String store) {
    add(kind, predicate, new Attribute.Quantity(schema.integers, least, bound), 0.9, store);
  }

  private void decimal(Kind kind, String predicate, int hundredths, String store) {
    add(kind, predicate, new Attribute.Quantity(schema.decimals, 1, hundredths), 0.9, store);
  }

  private void date(Kind kind, String predicate, String store) {
    add(kind, predicate, new Attribute.Quantity(schema.dates, 7305, 20_000), 0.97, store);
  }

  private void add(
      Kind kind, String predicate, Attribute.Values values, double coverage, String stores) {
    schema.attribute(
        kind, predicate, values, coverage, schema.placement(Rule.RESTATED, stores, 0.25));
  }
}
