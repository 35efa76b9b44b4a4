package dev.hindsight.conformance.http;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/** Kinds of data that a compact format could get wrong. Equal numbers give equal terms. */
enum DataKind {
  /** Numbered IRIs with gaps and leading zeros, of which every store has the same. */
  ONE_VOCABULARY {
    @Override
    String node(int number) {
      return "<http://x.example/%s/%s%d>"
          .formatted(number % 3 == 0 ? "a" : "b", number % 11 == 0 ? "0" : "", number / 2 * 7);
    }
  },
  UUIDS_AND_HASHES {
    @Override
    String node(int number) {
      Random random = new Random(number);
      return number % 2 == 0
          ? "<urn:uuid:" + new UUID(random.nextLong(), random.nextLong()) + ">"
          : "<http://x.example/%s/%s>"
              .formatted(
                  number % 5 == 0 ? number : "sha", HexFormat.of().toHexDigits(random.nextLong()));
    }
  },
  LONG_AND_REPEATED_TEXT {
    @Override
    String literal(int number) {
      String text =
          "the dose was tök 漢 \\\"raised\\\" ".repeat(number % 97 == 0 ? 2_500 : number % 9);
      return "\"%s%s\"%s"
          .formatted(text, number % 4 == 0 ? "" : number / 4, number % 3 == 0 ? "@en-GB" : "");
    }
  },
  ODD_NUMBERS {
    private static final List<String> FORMS =
        List.of(
            "%d integer",
            "00%d integer",
            "+%d integer",
            "-%d integer",
            "%d99999999999999999999 integer",
            "%d int",
            "%d.0 decimal",
            "%d.50 decimal",
            "%d. decimal",
            "-0.%d decimal",
            "%d.0e0 double",
            "%dx integer",
            "%04d-02-28 date",
            "%04d-02-30 date",
            "%04d-01-01T00:00:00.000Z dateTime",
            "%04d-01-01T00:00:00+00:00 dateTime");

    @Override
    String literal(int number) {
      String[] form =
          FORMS.get(number % FORMS.size()).formatted(number / FORMS.size()).split(" ", -1);
      return "\"%s\"^^<http://www.w3.org/2001/XMLSchema#%s>".formatted(form[0], form[1]);
    }
  },
  BLANK_NODES {
    @Override
    String node(int number) {
      return number % 2 == 0 ? "_:b" + number : super.node(number);
    }
  },
  MANY_GRAPHS {
    @Override
    int graphs() {
      return 20_000;
    }

    @Override
    int quads() {
      return 12_000;
    }
  };

  String node(int number) {
    return "<urn:n:" + number + ">";
  }

  /** All predicates draw from the same ones, so that joins on them have rows. */
  String literal(int number) {
    return number % 2 == 0
        ? "\"name " + number + "\""
        : "\"" + number + "\"^^<http://www.w3.org/2001/XMLSchema#integer>";
  }

  /** How many a store has. */
  int graphs() {
    return 3;
  }

  /** How many a load has. */
  int quads() {
    return 3_000;
  }
}
