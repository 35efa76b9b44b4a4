package dev.hindsight.text;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTest {
  private static float score(Term words, Term literal) {
    return new Scorer(Search.of(words), () -> {}).score(new Slice().set(literal));
  }

  private static float score(String words, String literal) {
    return score(Term.string(words), Term.string(literal));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          warfarin              | Warfarin sodium     | warfarins
          warf*                 | Sodium WARFARIN     | dwarf
          *far?n                | warfarin            | warfarins
          warferin~             | warfarin            | wafers
          wrafarin~1            | warfarin            | wrafarines
          "vitamin k"           | vitamin vitamin-K 1 | k vitamin
          a AND b               | b a                 | a
          a OR b                | b                   | c
          a b                   | b                   | c
          a - b                 | b                   | c
          a NOT b               | a c                 | a b
          a AND (NOT b)         | a c                 | a b
          NOT b                 | a                   | b
          +a -"b c"             | a c b               | a b c
          il-6                  | IL 6 receptor       | 6 il
          il-6*                 | IL-6R               | il 7
          il-?r                 | IL-6R               | IL-6
          *-ht2?                | 5-HT2A              | 5-HT3A
          sjogren               | Sjögren syndrome    | sjgren
          MÉNIÈRE               | meniere             | manier
          strasse               | Straße              | strase
          lodz                  | Łódź                | lod
          ΟΔΟΣ                  | οδός                | οδοί
          варфарин~1            | Варфарін            | фарин
          华法林                | 华法林钠            | 林法华
          华法林~               | 华法林钠            | 阿司匹林
          "CHEBI:10033"         | chebi:10033         | chebi:1003
          tylenol               | Tylenol™            | Tylenoltm
          "eliquis tablets"     | Eliquis® tablets    | Eliquis™ 5 tablets
          tablets -xarelto      | tablets             | Xarelto℠ tablets
          tm                    | TM                  | Tylenol™
          warfarin              | Warfarin¹           | Warfarin1
          11                    | 11                  | 1½
          b12                   | Vitamin B₁₂         | Vitamin B₁
          mg                    | 5㎎                 | 5 kg
          acetylsalicyl         | Acetyl\u00ADsalicyl\u200E | Acetyl\u200Bsalicyl
          as\u2060pirin         | Aspirin             | As pirin
          N,N-dimethyl*amine    | N,N-dimethyltryptamine | N-dimethyltryptamine N
          5'-nucleotid?se       | 5′-nucleotidase     | 3'-nucleotidase 5
          drug–dr?g             | drug-drug           | drug and drug
          2.?mg                 | 2.5mg               | 25mg
          ?,25-dihydroxy*       | 1,25-dihydroxyvitamin | 1,24-dihydroxyvitamin
          阿司?林               | 阿司匹林            | 阿司林
          *匹林                 | 阿司匹林            | 林匹
          阿*林                 | 阿司匹林            | 林司阿
          ビタミ?B1             | ビタミンB1          | ビタミンB2
          ビタミン?1            | ビタミンB1          | ビタミンB12
          ビタ*B1               | ビタミンB1          | ビタミン剤 AB1
          ビタミン*B1           | ビタミンB1          | ビタミンB2
          L?ーパ                | Lドーパ             | Dドーパ
          h?moglobin            | hæmoglobin          | haemoglobin
          stra?e                | Straße              | Strae
          와?린                 | 와파린              | 와파파린
          w\\u0061rf*n          | warfarin            | wu0061rfarin
          hepatitis-b*          | Hepatitis B vaccine | Hepatitis A vaccine, booster
          vitamin-k~            | Vitamine K          | Vitamin D with K
          乙酸*                 | 乙酸                | 水杨酸乙酯
          a AND b OR c          | c                   | a
          a OR b AND c          | a                   | b
          a b AND c             | a                   | c
          a OR NOT b            | c                   | b
          a NOT b OR c          | b c                 | a b
          a OR b NOT c          | a                   | a c
          a NOT b AND c         | a c                 | c
          a AND NOT b           | a                   | a b
          +a b OR c             | a                   | c
          -a b OR c             | c                   | a c
          a AND \\- b           | a b                 | b
          99mtc                 | ⁹⁹ᵐTc               | Tc
          Mg²⁺                  | Mg2+                | Mg³⁺
          m2                    | mg/m²               | mg/m³
          """)
  void findsOneAndNotTheOther(String words, String found, String other) {
    assertTrue(score(words, found) > 0);
    assertEquals(0, score(words, other));
  }

  @Test
  void scoreIsTheShareOfTheLiteralThatMatches() {
    assertEquals(1, score("warfarin~", "Warfarin"));
    assertEquals(0.25, score("warferin~", "Warfarin"));
    assertEquals(8f / 15, score("warfarin", "Warfarin sodium"));
    assertEquals(1, score("warfarin sodium", "Warfarin sodium"));
    assertEquals(8f / 15, score("warfarin sodium", "Warfarin"));
    Scorer scorer = new Scorer(Search.of(Term.string("warfarin sodium")), () -> {});
    assertEquals(14f / 15, scorer.earlierScore(new Slice().set(Term.string("Warfarin sodium"))));
    assertEquals(1, score("warfarin OR aspirin", "Warfarin"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Potassium chloride        | Potassium chloride   | Potassium
          potassium chloride        | Potassium chloride   | Chloride potassium
          potasium~ chloride~       | Potassium chloride   | Chloride
          potass* chlor*            | Potassium chloride   | Potass
          +potassium chloride       | Potassium chloride   | Potassium
          (acute leukemia) OR gout  | Acute leukemia       | Leukemia
          vitamin D vitamin K       | Vitamin D vitamin K  | Vitamin K
          \\(\\+\\)\\-catechin  | (+)-catechin         | Catechin
          "Leukemia, acute"         | Leukemia, acute      | Leukemia acute
          """)
  void theWholeNameScoresAboveAPartOfIt(String words, String whole, String part) {
    assertTrue(score(words, whole) > score(words, part));
    assertTrue(score(words, part) > 0);
  }

  @Test
  void aLoneOperatorIsAWordAndABlankSearchFindsNothing() {
    for (String word : List.of("AND", "OR", "NOT")) {
      assertEquals(1, score(word, word));
    }
    assertEquals(0, score("", "a"));
    assertEquals(0, score(" ", " "));
  }

  @Test
  void taggedWordsKeepToTheirLanguageAndNoneFindAnIri() {
    assertEquals(1, score(Term.language("gift", "de"), Term.language("Gift", "de-CH")));
    assertEquals(0, score(Term.language("gift", "de"), Term.language("gift", "en")));
    assertEquals(0, score(Term.string("*"), Term.iri("urn:gift")));
  }

  @Test
  void phraseIsFoundAcrossThePausesOfALongText() {
    for (int before = 2044; before < 2052; before++) {
      assertTrue(score("\"a b c\"", "x ".repeat(before) + "a b c") > 0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a AND       | 6
          (a b        | 5
          a ) b       | 3
          ab "cd      | 4
          ab cd:e     | 6
          ab /c.*/    | 4
          "a b"~2     | 6
          ab^2        | 3
          ab~1.5 c    | 3
          ab~x c      | 3
          """)
  void badSyntaxIsRefusedWithItsPosition(String words, int position) {
    var refusal = assertThrows(HindsightException.class, () -> Search.of(Term.string(words)));
    assertEquals(ErrorCode.QUERY_SYNTAX, refusal.code());
    assertTrue(refusal.toString().contains("at character " + position + ":"), refusal.toString());
  }

  @Test
  void fortyWildcardsAreAnswered() {
    String words = "*a" + "?".repeat(40);
    assertTrue(score(words, "ba" + "c".repeat(40)) > 0);
    assertEquals(score(words, "other"), score(words, "ba" + "c".repeat(39)));
  }

  @Test
  void whatWouldExplodeIsRefused() {
    for (String words :
        List.of("*a" + "?".repeat(300), "(".repeat(900), "a~ ".repeat(65), "a".repeat(3000))) {
      var refusal = assertThrows(HindsightException.class, () -> Search.of(Term.string(words)));
      assertEquals(ErrorCode.LIMIT_EXCEEDED, refusal.code());
    }
  }

  @Test
  void editDistanceIsThatOfLucenesAutomata() {
    Random random = new Random(1);
    Supplier<String> words =
        () ->
            random
                .ints(1 + random.nextInt(6), 0, 3)
                .mapToObj(List.of("a", "b", "😀")::get)
                .collect(Collectors.joining());
    for (int round = 0; round < 300; round++) {
      String word = words.get();
      int most = round % 3;
      var automaton =
          new CharacterRunAutomaton(new LevenshteinAutomata(word, true).toAutomaton(most));
      EditDistance distance = new EditDistance(word, most);
      for (String other : Stream.generate(words).limit(100).toList()) {
        assertEquals(
            automaton.run(other),
            distance.to(other.toCharArray(), other.length()) <= most,
            word + " " + other);
      }
    }
  }

  @Test
  void everyCharacterFoldsAsItsOtherCasesDo() {
    for (int next = 0; next < 0x20000; next++) {
      String text = Character.toString(next);
      for (String other :
          List.of(
              text.toLowerCase(Locale.ROOT),
              text.toUpperCase(Locale.ROOT),
              Character.toString(Character.toLowerCase(next)),
              Character.toString(Character.toUpperCase(next)))) {
        assertEquals(Folding.fold(text), Folding.fold(other), text);
      }
    }
  }
}
