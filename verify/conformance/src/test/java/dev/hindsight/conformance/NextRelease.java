package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;

/**
 * A build with one more level, made by compiling a few patched sources onto the front of the class
 * path. At that level commands travel under a tag that this build does not know, the ledger refuses
 * to split a shard, and keepers' notes have a new format.
 */
record NextRelease(Path classes) {
  static final String RULE = "level 5 splits no shard";
  static final String MESSAGE_SEEN = "a command of level 5 has come";

  /** Texts and their replacements, in turn. */
  private record Patch(String module, String type, List<String> edits) {
    String applyIn(Path folder) throws IOException {
      Path original = Path.of("../..", module, "src/main/java/dev/hindsight", type + ".java");
      String source = Files.readString(original);
      for (int i = 0; i < edits.size(); i += 2) {
        assertTrue(source.contains(edits.get(i)), type + " no longer has " + edits.get(i));
        source = source.replace(edits.get(i), edits.get(i + 1));
      }
      return Files.writeString(folder.resolve(original.getFileName()), source).toString();
    }
  }

  private static final List<Patch> PATCHES =
      List.of(
          new Patch("base/core", "core/Release", List.of("LATEST_LEVEL = 4", "LATEST_LEVEL = 5")),
          new Patch(
              "store/ledger",
              "ledger/client/RemoteLedger",
              List.of(
                  "private volatile boolean closed;",
                      "private volatile boolean closed; Network wire;",
                  "quickestFirst = new", "wire = network; quickestFirst = new",
                  "Codec.command(new Encoder(),",
                      "Codec.command(wire.level() >= 5 ? new Encoder().number(120) : new Encoder(),")),
          new Patch(
              "store/ledger",
              "ledger/state/Codec",
              List.of(
                  "private Codec() {}",
                  "static boolean seen;",
                  "case 5 -> new Command.Tick();",
                  """
          case 5 -> new Command.Tick();
          case 120 -> {
            if (!seen) System.out.println("%s");
            seen = true;
            yield command(in);
          }
          """
                      .formatted(MESSAGE_SEEN))),
          new Patch(
              "store/ledger",
              "ledger/state/WriteRules",
              List.of(
                  "Change change = amend.change();",
                  """
          Change change = amend.change();
            if (tables.catalog.level() >= 5 && change instanceof LayoutChange.SplitShard) {
              return Refused.invalid("%s");
            }
          """
                      .formatted(RULE))),
          new Patch(
              "store/ledger",
              "ledger/keeper/Keeper",
              List.of(
                  "open = new KeeperLog(folder);",
                  "open = new KeeperLog(folder); open.wire = network;")),
          new Patch(
              "store/ledger",
              "ledger/keeper/KeeperLog",
              List.of(
                  "private long number;",
                  """
          private long number;
          dev.hindsight.wire.Network wire;
          static final SealedFile NEXT = new SealedFile("hindsight-keeper", 2);
          static Optional<Decoder> either(Path file) throws IOException {
            Optional<Decoder> next = NEXT.readIfIntact(file);
            return next.isPresent() ? next : NOTES.readIfIntact(file);
          }
          """,
                  "NOTES.readIfIntact(notesFile",
                  "either(notesFile",
                  "NOTES.write(",
                  "(wire.level() >= 5 ? NEXT : NOTES).write(")));

  static NextRelease buildIn(Path folder) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                folder.toString()));
    for (Patch patch : PATCHES) {
      arguments.add(patch.applyIn(folder));
    }
    assertEquals(
        0,
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new)));
    return new NextRelease(folder);
  }

  /** Runs its {@code hindsight cluster}. The nodes which that starts are of this build too. */
  Shell run(TestCluster cluster, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../../server/cli/src/main/resources/jvm.options",
                "-XX:TieredStopAtLevel=1",
                Main.class.getName(),
                "cluster"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--dir", cluster.local().folder().toString()));
    Path out = classes.resolve("out");
    Path error = classes.resolve("error");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(error.toFile());
    builder
        .environment()
        .put("CLASSPATH", classes + File.pathSeparator + System.getProperty("java.class.path"));
    int status = builder.start().onExit().join().exitValue();
    return new Shell(status, Files.readString(out), Files.readString(error));
  }

  String succeeds(TestCluster cluster, String... arguments) throws IOException {
    Shell shell = run(cluster, arguments);
    assertEquals(0, shell.status(), shell.error());
    return shell.out();
  }
}
