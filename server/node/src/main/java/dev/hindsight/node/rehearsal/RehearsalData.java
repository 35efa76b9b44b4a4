package dev.hindsight.node.rehearsal;

import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A small made-up graph. Each link leads from one kind of thing to another, and each kind has the
 * same attributes. It has hubs, gaps and every common kind of literal, since code that is compiled
 * without having met those is thrown away when it does.
 */
final class RehearsalData {
  static final List<String> STORES = List.of("rehearsal-1", "rehearsal-2", "rehearsal-3");
  static final String VOCABULARY = "http://hindsight.invalid/vocabulary/";
  static final int KINDS = 4;
  static final int LINKS = 2 * KINDS;

  private static final int THINGS_OF_A_KIND = 1000;
  private static final int HUBS = 4;
  private static final String XSD = "^^<http://www.w3.org/2001/XMLSchema#";

  /** What things are described by. */
  enum Attribute {
    LABEL,
    NAME,
    NUMBER,
    AMOUNT,
    WEIGHT,
    DAY;

    static Attribute any(SplittableRandom random) {
      return values()[random.nextInt(values().length)];
    }

    /** The value that has this rank, from 0 to 999. */
    String value(int rank) {
      return switch (this) {
        case LABEL ->
            "\"The "
                + "very ".repeat(rank % 9)
                + (rank % 50 == 0 ? "\\\"fähig\\\" " : "")
                + "thing "
                + rank
                + "\"@en";
        case NAME -> "\"n" + rank + "\"";
        case NUMBER -> "\"" + rank + "\"" + XSD + "integer>";
        case AMOUNT -> "\"" + rank + ".25\"" + XSD + "decimal>";
        case WEIGHT -> "\"" + rank + ".5E0\"" + XSD + "double>";
        case DAY -> "\"" + LocalDate.ofEpochDay(10_000 + 11L * rank) + "\"" + XSD + "date>";
      };
    }

    String anyValue(SplittableRandom random) {
      return value(random.nextInt(1000));
    }
  }

  private RehearsalData() {}

  static int subjectKind(int link) {
    return link % KINDS;
  }

  /** The first links form a ring of the kinds. Of the rest, half stay within one kind. */
  static int objectKind(int link) {
    return (link + (link < KINDS ? 1 : link % 2 * 2)) % KINDS;
  }

  static String thing(int kind, long number) {
    return "<http://hindsight.invalid/kind" + kind + "/" + (1_000_000 + number) + ">";
  }

  /** The hubs come more often than the rest. */
  static String anyThing(int kind, SplittableRandom random) {
    return thing(kind, random.nextInt(random.nextInt(8) == 0 ? HUBS : THINGS_OF_A_KIND));
  }

  static String triple(String subject, Object predicate, String object) {
    return subject + " <" + VOCABULARY + predicate + "> " + object + " .\n";
  }

  /** One store's share, in N-Triples. A few triples are in two stores. */
  static String of(String store) {
    SplittableRandom random = new SplittableRandom(1);
    StringBuilder text = new StringBuilder();
    int own = STORES.indexOf(store);
    for (int number = 0; number < THINGS_OF_A_KIND; number++) {
      for (int link = 0; link < LINKS; link++) {
        int kind = subjectKind(link);
        String thing = thing(kind, number);
        StringBuilder about = new StringBuilder();
        // Hubs on every link would make a few queries take most of the time.
        int edges = link == 1 && number % 100 == 0 ? random.nextInt(40) : random.nextInt(6);
        for (int edge = 0; edge < edges; edge++) {
          about.append(
              triple(
                  thing,
                  "link" + link,
                  link == 0
                      ? anyThing(objectKind(link), random)
                      : thing(objectKind(link), random.nextInt(THINGS_OF_A_KIND))));
        }
        if (link < KINDS) {
          describe(thing, kind, about, random);
          about.append(triple(thing, "above", thing(kind, number / 7)));
        }
        if (link % STORES.size() == own || number % 20 == own) {
          text.append(about);
        }
      }
    }
    return text.toString();
  }

  private static void describe(
      String thing, int kind, StringBuilder into, SplittableRandom random) {
    into.append(triple(thing, "kind", "<" + VOCABULARY + "Kind" + kind + ">"));
    for (Attribute attribute : Attribute.values()) {
      if (random.nextInt(8) >= attribute.ordinal()) {
        into.append(triple(thing, attribute, attribute.anyValue(random)));
      }
    }
  }
}
