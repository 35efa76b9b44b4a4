package dev.hindsight.cli.client;

import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The SPARQL that a command sends, and how long it may run. */
final class TextOptions {
  @Parameters(arity = "0..1", paramLabel = "TEXT", description = "The SPARQL text.")
  @Nullable String text;

  @Option(names = "--file", paramLabel = "F", description = "Read it from a file, or - for input.")
  @Nullable Path file;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Fail if it takes longer.")
  @Nullable String timeout;

  HttpRequest.BodyPublisher body() throws IOException {
    if (text != null && file == null) {
      return HttpRequest.BodyPublishers.ofString(text);
    }
    if (text != null || file == null) {
      throw Usage.error("give the SPARQL either as TEXT or with --file");
    }
    return file.toString().equals("-")
        ? HttpRequest.BodyPublishers.ofByteArray(System.in.readAllBytes())
        : HttpRequest.BodyPublishers.ofString(TextFiles.read(file));
  }
}
