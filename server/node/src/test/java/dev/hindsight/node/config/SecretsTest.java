package dev.hindsight.node.config;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretsTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "\n", "\uFEFF \r\n"})
  void anEmptyRootTokenIsRefused(String text, @TempDir Path folder) throws IOException {
    Secrets secrets = new Secrets(folder);
    Files.writeString(secrets.adminToken(), text);
    assertThrows(IOException.class, secrets::rootToken);
  }
}
