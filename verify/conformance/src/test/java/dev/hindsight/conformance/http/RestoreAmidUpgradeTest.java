package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** This release's {@code restore} at a gateway of release 0.4.0. */
class RestoreAmidUpgradeTest extends OnTwoClusters {
  @Test
  void aClustersOwnBackupIsRestored() throws IOException {
    primary = first.gatewayNotCopying("b");
    write(primary, 1).ok();
    save();
    List<String> before = export(primary);
    primary.update("CLEAR GRAPH <urn:store:b>").ok();
    try (MockServer earlier = Proxies.ofEarlierRelease(primary)) {
      Shell restore = Shell.run("restore", "--store", "b", "--url", earlier.address(), saved);
      assertEquals(0, restore.status(), restore::error);
    }
    write(primary, 1).ok();
    assertEquals(before, export(primary));
  }

  @Test
  void anothersIsRefusedBeforeAnyChangeUnlessItHasNoSettings() throws IOException {
    write(primary, 1).ok();
    insert(primary, "b", "urn:g").ok();
    save();
    try (MockServer earlier = Proxies.ofEarlierRelease(other)) {
      Shell refused = Shell.run("restore", "--url", earlier.address(), saved);
      assertEquals(1, refused.status());
      assertEquals(List.of(), export(other));
      assertTrue(refused.error().contains("release 0.4.0"), refused::error);

      Files.delete(saved.resolve("origin"));
      Shell restore = Shell.run("restore", "--url", earlier.address(), saved);
      assertEquals(0, restore.status(), restore::error);
    }
    write(other, 1).ok();
    assertEquals(export(primary), export(other));
  }
}
