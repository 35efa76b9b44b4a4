package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowingBackupTest extends OnTwoClusters {
  /** Files come and go meanwhile. */
  private static Stream<String> namesIn(File path) {
    File[] children = path.listFiles();
    return children == null
        ? Stream.of(path.getName())
        : Stream.of(children).flatMap(FollowingBackupTest::namesIn);
  }

  private List<String> marks() {
    return namesIn(folder.resolve("first").toFile())
        .filter(name -> name.startsWith("backup-"))
        .toList();
  }

  @Test
  void replicasHearHowFarItHasCome() {
    long version = version(write(primary, 1));
    save();
    save();
    assertEquals(List.of(), marks(), "a single run may never come again");
    follow(primary, "backup");
    SmallCluster.await(
        () -> marks().stream().filter(name -> name.endsWith("-" + version)).count() >= 2);
  }

  @Test
  void aReaderOfSomeStoresLeavesNoMark() {
    Client root = first.gateway("root", List.of(), List.of()).token("root");
    write(root, 1).ok();
    Client reader =
        new Client(root.url(), List.of()).token(root.issue("{\"name\": \"r\", \"read\": [\"a\"]}"));

    reader.with("Hindsight-Backup", "1".repeat(16)).get("/changes?since=0").ok();
    root.with("Hindsight-Backup", "2".repeat(16)).get("/changes?since=0").ok();
    SmallCluster.await(() -> marks().stream().filter(name -> name.contains("2222")).count() >= 2);

    assertEquals(List.of(), marks().stream().filter(name -> name.contains("1111")).toList());
  }

  @Test
  void aMalformedNameIsRefused() {
    assertEquals(400, primary.with("Hindsight-Backup", "../x").get("/changes?since=0").status());
  }
}
