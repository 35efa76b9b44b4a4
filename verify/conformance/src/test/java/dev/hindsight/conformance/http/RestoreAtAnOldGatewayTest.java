package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Shell;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** This release's {@code restore} at a gateway of release 0.4.0. */
class RestoreAtAnOldGatewayTest extends OnTwoClusters {
  @Test
  void itIsRefusedBeforeAnyChange() throws IOException {
    write(primary, 1).ok();
    save();
    try (MockServer earlier = Proxies.ofEarlierRelease(other)) {
      Shell refused = Shell.run("restore", "--url", earlier.address(), saved);

      assertEquals(1, refused.status());
      assertTrue(refused.error().contains("release before 0.5.0"), refused::error);
      assertEquals(List.of(), export(other));
    }
  }
}
