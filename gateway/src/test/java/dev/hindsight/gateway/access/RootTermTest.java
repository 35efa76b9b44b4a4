package dev.hindsight.gateway.access;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RootTermTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aRevocationEndsTheTokenOfAGatewayThatLostItsFolder(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("root-term");
    Catalog catalog = Catalog.of(Layout.EMPTY).apply(RootTerm.next());
    RootTerm first = new RootTerm(file, "hash");
    first.jumped(catalog);
    first.note();

    Files.delete(file);

    assertTrue(new RootTerm(file, "hash").isOver(catalog.apply(RootTerm.next())));
  }
}
