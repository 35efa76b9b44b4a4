package dev.hindsight.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hindsight.gateway.access.TokenSecrets;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Spec;

/** A command that changes a cluster while it serves. */
abstract class ChangeCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;
  @Mixin FolderOption folder = new FolderOption();

  abstract void change(Reconfiguration reconfiguration) throws IOException;

  boolean onlyLooks() {
    return false;
  }

  @Override
  public final Integer call() throws IOException {
    try (Reconfiguration reconfiguration = new Reconfiguration(folder.open())) {
      if (onlyLooks()) {
        change(reconfiguration);
      } else {
        changeOnRecord(reconfiguration, lineOf(requireNonNull(spec)));
      }
    }
    return 0;
  }

  /** The start is noted too, since a command may be killed midway. */
  private void changeOnRecord(Reconfiguration reconfiguration, String line) throws IOException {
    reconfiguration.operator().audit(line, "STARTED");
    String result = "FAILED";
    try {
      change(reconfiguration);
      result = "OK";
    } finally {
      reconfiguration.operator().audit(line, result);
    }
  }

  /** The command line without the parts that may hold a password or a key. */
  static String lineOf(CommandSpec command) {
    OptionSpec javaOptions = command.findOption("--java-options");
    List<String> secret = javaOptions == null ? List.of() : javaOptions.originalStringValues();
    return command.root().commandLine().getParseResult().originalArgs().stream()
        .map(
            word ->
                secret.stream().anyMatch(word::endsWith)
                    ? word.replaceFirst(
                        "(?s)^((?:--[\\w-]+=)?\\w*=?).*", "$1" + TokenSecrets.HIDDEN)
                    : word.replaceAll("(?s)(?<=://)[^/]*(?=@)|(?<=\\?).+", TokenSecrets.HIDDEN))
        .map(TokenSecrets::hiddenIn)
        .collect(Collectors.joining(" "));
  }
}
