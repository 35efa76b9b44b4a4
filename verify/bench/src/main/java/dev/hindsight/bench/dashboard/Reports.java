package dev.hindsight.bench.dashboard;

import static dev.hindsight.bench.dashboard.SafetyReport.ABSENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Part;
import dev.hindsight.bench.graph.Slice;
import dev.hindsight.bench.shape.Zipf;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/**
 * The reports that the workload adds to the stand-in's graph. They name its drugs and effects in a
 * vocabulary of their own, so that changing them changes no answer to a stand-in query.
 *
 * <p>What a report says follows from its number and its revision. A write stores the revision too,
 * which is how a later run learns what earlier ones have left.
 */
public final class Reports {
  static final String VOCABULARY = "https://data.example.org/pharma/safety/vocab/";
  static final String PREFIX = "https://data.example.org/pharma/safety/report/";
  static final String XSD = "http://www.w3.org/2001/XMLSchema#";
  static final String REVISION = "<" + VOCABULARY + "revision>";

  /** The revision of a report that was deleted. */
  static final int WITHDRAWN = -1;

  static final List<String> SEXES = List.of("female", "male");
  static final List<String> OUTCOMES =
      List.of("recovered", "hospitalised", "other", "disabled", "fatal");
  static final List<String> COUNTRIES =
      List.of("US GB JP DE FR CA IT CN BR ES AU NL IN KR SE CH MX PL BE AR DK TR AT NO".split(" "));
  static final int FIRST_DAY = (int) LocalDate.of(2015, 1, 1).toEpochDay();
  static final int END_DAY = (int) LocalDate.of(2025, 1, 1).toEpochDay();

  private static final int EDGES_PER_REPORT = 66;
  private static final int ADDED_PER_DAY = 800;
  private static final int FIELDS = 6;
  private static final List<String> ONE_STORE = List.of("reports");
  private static final List<String> TWO_STORES = List.of("reports", "products");

  final Entities drugs;
  final Entities effects;
  private final Graph graph;
  private final int loaded;
  private final Zipf drugShares;
  private final Zipf effectShares;
  private final Zipf countryShares = new Zipf(COUNTRIES.size(), 1);

  /** The reports that go with a stand-in graph. */
  public Reports(Graph graph) {
    this.graph = graph;
    this.loaded = (int) (graph.edges() / EDGES_PER_REPORT);
    this.drugs = new Entities(graph, "Drug");
    this.effects = new Entities(graph, "Effect");
    this.drugShares = new Zipf(drugs.size(), 0.7);
    this.effectShares = new Zipf(effects.size(), 0.7);
  }

  /** The slice, followed by the same share of its store's reports. */
  public Part addedTo(Slice slice) {
    return new Part() {
      @Override
      public String storeName() {
        return slice.storeName();
      }

      @Override
      public long writeTo(OutputStream out, LongConsumer progress) throws IOException {
        long written = slice.writeTo(out, progress);
        int end = (int) ((long) loaded * slice.endUnit() / graph.units());
        for (int id = (int) ((long) loaded * slice.firstUnit() / graph.units()); id < end; id++) {
          if (stores(id).contains(storeName())) {
            List<String> triples = triples(report(id, 0));
            out.write(String.join("", triples).getBytes(UTF_8));
            progress.accept(triples.size());
            written += triples.size();
          }
        }
        return written;
      }
    };
  }

  Graph graph() {
    return graph;
  }

  /** The first load has the reports with numbers below this. */
  int loaded() {
    return loaded;
  }

  /** The drug's maker holds some reports too. */
  static List<String> stores(int id) {
    return id % 16 == 0 ? TWO_STORES : ONE_STORE;
  }

  static String iri(int id) {
    return PREFIX + (1_000_000_000 + id);
  }

  static int id(String iri) {
    return Integer.parseInt(iri.substring(PREFIX.length())) - 1_000_000_000;
  }

  /** Each correction draws one field anew. */
  SafetyReport report(int id, int revision) {
    long salt = Dice.roll(~graph.seed(), id);
    int[] drawnAt = new int[FIELDS];
    for (int correction = 1; correction <= revision; correction++) {
      drawnAt[Math.floorMod(Dice.roll(~salt, correction), FIELDS)] = correction;
    }
    SplittableRandom[] dice = new SplittableRandom[FIELDS];
    for (int field = 0; field < FIELDS; field++) {
      dice[field] = new SplittableRandom(Dice.roll(salt, (long) drawnAt[field] * FIELDS + field));
    }
    int suspect = drugShares.rank(dice[0].nextDouble());
    long taken = SafetyReport.with(0, suspect);
    for (int more = others(dice[0]); more > 0; more--) {
      taken = SafetyReport.with(taken, drugShares.rank(dice[0].nextDouble()));
    }
    long reactions = 0;
    for (int more = others(dice[1]); more >= 0; more--) {
      // A quarter are among the few that are typical of the drug.
      double quantile =
          dice[1].nextInt(4) == 0
              ? (Dice.roll(suspect, dice[1].nextInt(8)) >>> 11) * 0x1.0p-53
              : dice[1].nextDouble();
      reactions = SafetyReport.with(reactions, effectShares.rank(quantile));
    }
    int day =
        id < loaded
            ? FIRST_DAY + (int) ((END_DAY - FIRST_DAY) * StrictMath.pow(dice[2].nextDouble(), 0.7))
            : END_DAY + (id - loaded) / ADDED_PER_DAY - dice[2].nextInt(3);
    int age = (dice[3].nextInt(70) + dice[3].nextInt(30) + suspect % 7) % 100;
    int sex = dice[3].nextInt(20) == 0 ? ABSENT : dice[3].nextInt(5) / 3;
    int weight = Math.min(30 + 35 * age, 500) + dice[4].nextInt(Math.min(40 + 30 * age, 700));
    double severity = dice[5].nextDouble() * (0.85 + age / 660.0);
    int outcome = dice[5].nextInt(25) == 0 ? ABSENT : (int) (severity * severity * OUTCOMES.size());
    int stay = outcome == 1 || outcome == 3 ? 1 + (int) (dice[5].nextDouble() * 60 * severity) : 0;
    return new SafetyReport(
        id,
        taken,
        reactions,
        day,
        (byte) (dice[3].nextInt(10) == 0 ? ABSENT : age),
        (byte) sex,
        (byte) outcome,
        (byte) countryShares.rank(new SplittableRandom(salt).nextDouble()),
        (short) (dice[4].nextInt(10) < 3 ? ABSENT : weight),
        (byte) (stay == 0 ? ABSENT : stay),
        stay == 0 ? ABSENT : stay * (40_000 + dice[5].nextInt(200_000)));
  }

  /** The report as lines of N-Triples. */
  List<String> triples(SafetyReport report) {
    String subject = "<" + iri(report.id()) + "> ";
    String start = subject + "<" + VOCABULARY;
    List<String> lines = new ArrayList<>(16);
    lines.add(
        subject
            + "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type> <"
            + VOCABULARY
            + "Report> .\n");
    int[] members = new int[4];
    for (int i = SafetyReport.unpack(report.drugs(), members) - 1; i >= 0; i--) {
      lines.add(start + "drug> <" + drugs.iri(members[i]) + "> .\n");
    }
    for (int i = SafetyReport.unpack(report.reactions(), members) - 1; i >= 0; i--) {
      lines.add(start + "reaction> <" + effects.iri(members[i]) + "> .\n");
    }
    lines.add(start + "received> " + typed(LocalDate.ofEpochDay(report.day()), "date"));
    lines.add(start + "country> \"" + COUNTRIES.get(report.country()) + "\" .\n");
    if (report.age() != ABSENT) {
      lines.add(start + "age> " + typed(report.age(), "integer"));
    }
    if (report.sex() != ABSENT) {
      lines.add(start + "sex> \"" + SEXES.get(report.sex()) + "\" .\n");
    }
    if (report.outcome() != ABSENT) {
      lines.add(start + "outcome> \"" + OUTCOMES.get(report.outcome()) + "\" .\n");
    }
    if (report.weight() != ABSENT) {
      lines.add(start + "weightKg> " + typed(BigDecimal.valueOf(report.weight(), 1), "decimal"));
    }
    if (report.stayDays() != ABSENT) {
      lines.add(start + "stayDays> " + typed(report.stayDays(), "integer"));
      lines.add(start + "cost> " + typed(BigDecimal.valueOf(report.cost(), 2), "decimal"));
    }
    return lines;
  }

  static String revisionTriple(int id, int revision) {
    return "<" + iri(id) + "> " + REVISION + " " + typed(revision, "integer");
  }

  private static String typed(Object value, String datatype) {
    return "\"" + value + "\"^^<" + XSD + datatype + "> .\n";
  }

  private static int others(SplittableRandom random) {
    return random.nextInt(7) / 2;
  }
}
