package dev.hindsight.rdf;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
        "30-05-2025-02-30; 31-05-2025-02-30; 01-06-2025-02-30",
        "30_05_2025_18_00; 31_05_2025_09_15; 01_06_2025_18_00",
        "30-May-2025-02-30; 31-May-2025-03-15; 01-Jun-2025-02-30",
        "12-30-2025-02-30; 12-31-2025-02-30; 01-01-2026-02-30",
        "30052025183000; 31052025183000; 01062025183000",
        "300520251830; 310520251830; 010620251830",
        "011_2026-01-05; 019_2026-01-05; 021_2026-01-05",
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
        "12-23_2025; 12-30_2025; 01-06_2026",
        "1223_2025; 1230_2025; 0106_2026",
        "12-29_2005; 12-31_2001",
        "25-12-30-2005; 25-12-31-2001",
        "25-12-30_2031; 25-12-31_2030",
        "Wed Dec 31 13:48:00 2025; Thu Jan  1 09:00:00 2026",
        "Wed Dec 31 13:48:00 UTC 2025; Thu Jan 1 09:00:00 UTC 2026",
        "2025_19May; 2025_02Jun; 2026_01Jan",
        "3005202518; 3105202518; 0106202518",
        "30052025183000123; 31052025183000123; 01062025183000123",
        "site_01_30_12_2025; site_01_02_01_2026",
        "site01_12192025; site01_12262025; site01_01022026",
        "site01_07202025; site01_07212025",
        "v1.2.18072025; v1.2.19072025; v1.2.20072025; v1.2.21072025",
        "1203_19062026; 1204_20062026; 1205_21062026",
        "trial2024_29062025; trial2024_30062025; trial2024_01072025",
        "2025_01022005; 2025_01032001",
        "chembl_33_27-04-2024; chembl_33_27-05-2024; chembl_33_26-06-2024",
        "v10.6.240425; v11.0.240426",
        "v6.7.202401; v7.1.202402",
        "28-03-2025_27-04-2025; 27-04-2025_27-05-2025; 27-05-2025_26-06-2025",
        "19953_delete; 19963_add; 19973_march",
        "v2_1_20240821; v2_135_20240822",
        "25Dec30; 26Jan02",
        "Apr-30; May-02; Jun-01",
        "01-01; 01-02; 02-01; 02-02",
        "0105; 0211; 1005; 1140",
        "1005; 1102",
        "10.11; 11.10",
        "25-11-05; 25-12-01",
        "2026-01-05_10-09; 2026-01-05_11-02",
        "v30.12.2025; v02.01.2026",
        "drugs-15.11.2025; drugs-15.12.2025; drugs-15.1.2026",
        "drugs-13.1.2025; drugs-20.1.2025; drugs-3.2.2025",
        "v2_30.12.2025; v2_2.1.2026",
        "001_12-30; 002_01-02",
        "01_Nov; 02_Dec; 03_Jan",
        "May01_11; May05_10",
        "2026-01-05_12-10AM; 2026-01-05_09-30AM; 2026-01-05_01-15PM",
        "2026-01-05_pm; 2026-01-06_am; 2026-01-12_am",
        "2026-01-05 at 01.15.21; 2026-01-05 at 11.03.20",
        "1.9.20260101; 2.1.20260105",
        "0101_2026-01-05; 0102_2026-03-05; 0201_2026-05-05",
        "0131_2026_prices; 0132_2026_labels; 0201_2026_doses",
        "30-12-2025; 2025-12-31; 02-01-2026",
        "0deb; 0dec; 0ded; 0fea; 0feb",
        "1701202512; 1701209999; 1702191012",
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

      assertTrue(archive.sortLast(names.size()), names::toString);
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
      strings = {
        "01-02-2025; 02-01-2025",
        "01_2026; 03_2025; 07_2026",
        "30-12-24; 02-01-25",
        "301224; 020125",
        "Dec30; Jan02",
        "2025/19-May; 2025/02-Jun",
        "Nov; Dec; Jan",
        "01Dec; 01Jan",
        "30Dec25; 02Jan26",
        "30Apr; 02May; 01Jun",
        "0-base; 30Apr; 02May",
        "jan/1; feb/1",
        "31OctT0341; 02NovT0341",
        "12-30; 01-02",
        "p_30-01_0900; p_02-02_0900",
        "site1_01-05; site1_02-03",
        "1230; 0102",
        "27-4; 2-5",
        "12-26; 1-4",
        "2025/26-11; 2025/02-12",
        "2025_30-12; 2026_15-01; 2026_02-02",
        "v12.6.2025; v12.7.2025; v13.1.2025",
        "drugs-12.6.2025; drugs-13.1.2025",
        "12.6.2025; 12.7.2025; 13.1.2025",
        "1.11; 1.9",
        "10a; 9b",
        "release-12_6_2025; release-13_1_2025",
        "06-15_2024; 06-10_2025",
        "23-06_2025-08-11; 01-07_2025-08-10",
        "31-05-2025-02-10; 01-06-2025-02-09"
      })
  void twoLikelyOrdersAreNone(String series) {
    assertTrue(NameOrder.of(names("", series)).isEmpty());
    assertFalse(NameOrder.areFractions(names("", series)));
  }

  @Test
  void theDateOfAnArchivesFolderSettlesNoDoubt() {
    PatchFiles archive = new PatchFiles();
    List<String> names = names("28Dec2025/", "p_08-06-2025; p_09-05-2025; p_10-05-2025");
    names.forEach(name -> archive.begin(name + ".rdfp"));
    assertFalse(archive.sortLast(names.size()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2025/Jan/01; 2025/Feb/01", "2025-01-05/09-30AM; 2025-01-05/02-15PM"})
  void butItCompletesDatesThatLackAYear(String series) {
    PatchFiles archive = new PatchFiles();
    for (String name : names("", series).reversed()) {
      archive.begin(name);
      archive.nextRow();
    }
    assertTrue(archive.sortLast(2));
    assertEquals(1, archive.places().applyAsLong(0));
  }

  private static final List<String> TIMES =
      List.of(
          "",
          "-HH-mm",
          "_HH_mm",
          ".HH.mm",
          "_HHmm",
          "-HH-mm-ss",
          "_HH-mm",
          "-HH",
          "HH",
          "HHmm",
          "HHmmss",
          "HHmmssSSS",
          "_hh-mma");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "yyyy-MM-dd",
        "yyyyMMdd",
        "yyyy-MMM-dd",
        "'v1.2.'yyyyMMdd",
        "yyyy-DDD",
        "yy-MM-dd"
      })
  void datesThatStartWithTheirYearAlwaysHaveTheirOrder(String date) {
    assertEquals(0, refusalsOfRandomSeries(date));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dd-MM-yyyy",
        "MM-dd-yyyy",
        "dd_MM_yyyy",
        "d.M.yyyy",
        "M-d-yyyy",
        "ddMMyyyy",
        "MMddyyyy",
        "MMdd_yyyy",
        "MM-dd_yyyy",
        "dd-MM_yyyy",
        "ddMMMyyyy",
        "dd-MMM-yyyy",
        "MMM-dd-yyyy",
        "MMMdd_yyyy",
        "MMM d, yyyy",
        "yyyy_ddMMM",
        "EEE MMM d HH:mm:ss yyyy"
      })
  void otherDatesNeverHaveAWrongOrderAndSeldomNone(String date) {
    assertTrue(refusalsOfRandomSeries(date) < TIMES.size() * 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dd-MM-yy",
        "MM-dd-yy",
        "d.M.yy_",
        "ddMMyy",
        "ddMMMyy",
        "dd-MM",
        "MM-dd",
        "MMdd",
        "ddMM",
        "ddMMM",
        "MMM-dd",
        "ddMMM'T'"
      })
  void datesWithoutAWholeYearHaveTheirOrderOrNone(String date) {
    assertTrue(refusalsOfRandomSeries(date) > 0);
  }

  /** Of 20 series for each form of time. A quarter of them start in December. */
  private static int refusalsOfRandomSeries(String date) {
    Random random = new Random(Long.getLong("seed", 1));
    int refusals = 0;
    for (String time : TIMES) {
      DateTimeFormatter format = DateTimeFormatter.ofPattern(date + time, Locale.US);
      for (int series = 0; series < 20; series++) {
        LocalDateTime at =
            LocalDateTime.of(
                2025, series % 4 == 0 ? 12 : random.nextInt(1, 13), random.nextInt(1, 29), 0, 0);
        List<String> names = new ArrayList<>();
        while (names.size() < 4) {
          at = at.plusDays(1).plusSeconds(random.nextInt(8 * 86_400));
          names.add("p_" + format.format(at) + ".rdfp");
        }
        List<String> asText = names.stream().sorted().toList();
        var order = NameOrder.of(asText);
        order.ifPresent(byName -> assertEquals(names, asText.stream().sorted(byName).toList()));
        refusals += order.isEmpty() ? 1 : 0;
      }
    }
    return refusals;
  }
}
