package dev.hindsight.rdf;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameOrderTest {
  private static List<String> names(String folder, String series) {
    return Stream.of(series.split("; ", -1)).map(name -> folder + name + ".rdfp").toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "01_2026-01-05; 02_2025-12-30; 03_2026-01-07",
        "01_20260105; 02_20251230; 04_20260107",
        "001_2026_prices; 002_2025_corrections; 003_2026_labels",
        "01_2026_prices; 02_2025_corrections; 03_2026_labels",
        "1_30-12-2025; 2_15-11-2025; 3_02-01-2026",
        "20260105_1_1930; 20260105_2_1900",
        "2025_1229_2005; 2025_1230_2001",
        "25-12-30_2005; 25-12-31_2001",
        "25-12-30; 25-12-31; 26-01-12",
        "2025 12 29 2005; 2025 12 30 2001",
        "2025-12-29T2005; 2025-12-30T2001",
        "2026-January; 2026-February; 2026-March; 2026-April",
        "30-12-2025; 02-01-2026; 15-01-2026",
        "30-12-2025_2005; 02-01-2026_1900; 02-01-2026_2001",
        "Nov2025; Dec2025; Jan2026",
        "March 2025; Dec 2025; Feb 2026",
        "30Dec2025; 5Jan2026; 12Jan2026",
        "2026Jan15; 2026Feb1",
        "018_2026-01-05; 019_2026-01-06; 020_2026-01-07",
        "0131_2026-01-05; 0132_2026-01-06",
        "0131-2026; 0132-2026",
        "v1.3_2026-01-05; v2.0_2026-01-06",
        "drugs-5.1.10_2023-01-04; drugs-5.2.0_2025-06-01",
        "12-29_0900; 12-29_2000; 12-30_0900",
        "12-29-0900; 12-29-2000; 12-30-0900",
        "2026-W01-3_2000; 2026-W01-4_0900",
        "2026-01-05T10-05-11_2003; 2026-01-05T11-00-00_1000",
        "20260105T090000Z; 20260105T112030Z",
        "2026/01/04_2200; 2026/01/05_1930",
        "111899; 111900; 111901",
        "Dec 30, 2025; Jan 2, 2026; Jan 12, 2026",
        "30th-Dec-2025; 1st-Jan-2026; 22nd-Jan-2026",
        "Mon-29-Dec-2025; Fri-02-Jan-2026; Sat-03-Jan-2026",
        "week-51-2025; week-52-2025; week-1-2026; week-2-2026",
        "Q3-2025; Q4-2025; Q1-2026",
        "112025; 122025; 012026",
        "011999; 012000; 012001",
        "11999; 12000; 21950",
        "0-base; 30-12-2025; 02-01-2026; 15-01-2026",
        "30-12-2025/2; 30-12-2025/10; 02-01-2026/1"
      })
  void aSeriesHasOneOrderInAnyFolderAndArchive(String series) {
    for (String folder : List.of("", "2026-01-20/", "received-20-01-2026/", "May 2026/")) {
      List<String> names = names(folder, series);
      List<String> packed = names.reversed();
      PatchFiles archive = new PatchFiles();
      for (String name : packed) {
        archive.begin(name);
        archive.nextRow();
      }

      assertTrue(archive.sortLast(names.size()), folder);
      assertEquals(names, packed.stream().sorted(NameOrder.of(packed).orElseThrow()).toList());
      assertEquals(
          packed,
          LongStream.range(0, names.size())
              .map(archive.places())
              .mapToObj(place -> names.get((int) place))
              .toList());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"01-02-2025; 02-01-2025", "01_2026; 03_2025; 07_2026", "30-12-24; 02-01-25"})
  void twoLikelyOrdersAreNone(String series) {
    assertTrue(NameOrder.of(names("", series)).isEmpty());
    assertFalse(NameOrder.isOpen(names("", series)));
  }
}
