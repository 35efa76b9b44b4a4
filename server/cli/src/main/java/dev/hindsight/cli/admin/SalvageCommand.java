package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Folders;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Usage;
import dev.hindsight.replica.salvage.Salvage;
import dev.hindsight.replica.salvage.SavedWrites;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight cluster salvage}. */
@Command(
    name = "salvage",
    description = {
      "Bring back a store that a forced start has fenced.",
      "It exports the store with the writes that were left behind, and replaces the store with that. If that would lose a write, or bring back only part of one, it says which and changes nothing.",
      "Writes that leave service are first saved as a patch, which 'hindsight load' takes.",
      "The store's old files are set aside, and never deleted."
    })
final class SalvageCommand extends ChangeCommand {
  @Parameters(paramLabel = "STORE", description = "The fenced store.")
  String store = "";

  @Option(
      names = "--load",
      description = "Load the export, although that tears or undoes the writes listed.")
  boolean load;

  @Option(
      names = "--discard",
      description = "End the fence without the writes that were left behind.")
  boolean discard;

  @Option(
      names = "--accept-loss",
      description =
          "Go on although disks are gone. The store comes back with what is left, which may be nothing.")
  boolean acceptLoss;

  @Override
  void change(Reconfiguration reconfiguration) throws IOException {
    Usage.require(!(load && discard), "choose one of --load and --discard");
    // It becomes the name of a folder.
    Layout.EMPTY.with(new LayoutChange.AddStore(store, List.of(List.of("trial"))));
    Path exports = Folders.create(reconfiguration.cluster().folder().resolve("salvage"));
    try (FileChannel turn =
            FileChannel.open(
                exports.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock _ = turn.lock()) {
      var config = reconfiguration.cluster().config();
      Salvage salvage =
          new Salvage(
              reconfiguration.operator().network(),
              reconfiguration.operator().ledger(),
              config.namesWith(Role.LEDGER),
              config.namesWith(Role.REPLICA),
              store,
              exports.resolve(store));
      if (salvage.isNeeded()) {
        run(salvage, reconfiguration);
      } else {
        salvage.tidy();
        System.out.println("Store " + store + " is not fenced, so there is nothing to salvage.");
      }
    }
  }

  private void run(Salvage salvage, Reconfiguration reconfiguration) throws IOException {
    Salvage.Findings found = salvage.export();
    System.out.printf("The export of store %s has %,d quads.%n", store, found.quads());
    list("It may be incomplete:", found.losses());
    list(
        "Writes to several stores were left behind. A load brings back only this store's part of:",
        found.torn());
    list("A load undoes these writes to the store, which the export lacks:", found.undone());
    list("These graphs now live in another store, so a load renames them:", found.renamed());
    if (discard) {
      Usage.require(
          found.mayDiscard(),
          "the export of store %s cannot be discarded: %s. You can load it, or drop the store"
              .formatted(store, found.againstDiscard()));
      save(salvage, false);
      salvage.discard();
      if (reconfiguration.operator().layout().store(store) != null) {
        reconfiguration.awaitStore(store);
      }
      System.out.println(
          "The cluster goes on without the writes to " + store + " that were left behind.");
      return;
    }
    requireConsent(found);
    save(salvage, true);
    long version = salvage.load();
    reconfiguration.awaitStore(store);
    System.out.printf("Store %s is back, as of version %d.%n", store, version);
  }

  private void save(Salvage salvage, boolean forLoad) throws IOException {
    SavedWrites saved = salvage.save(forLoad);
    for (SavedWrites.Patch patch : saved.patches()) {
      if (patch.doubtful()) {
        System.out.printf(
            "That side lacks %,d quads of the other. No replica still tells whether it deleted them or the other added them. Their deletions are in a patch of their own; keep only the rows that you want:%n  %s%n",
            patch.deleted(), patch.file().toAbsolutePath());
      } else {
        System.out.printf(
            "The writes that leave service added %,d quads and deleted %,d. They are saved as a patch. To apply them again, run:%n  hindsight load %s%n",
            patch.added(), patch.deleted(), patch.file().toAbsolutePath());
      }
    }
    if (saved.patches().isEmpty() && Files.exists(salvage.patchFolder())) {
      System.out.println("What earlier runs saved is in " + salvage.patchFolder().toAbsolutePath());
    }
    list("Not all that leaves service could be saved:", saved.gaps());
    Usage.require(
        saved.gaps().isEmpty() || acceptLoss,
        "store %s stays fenced. Start all its nodes, or run this again with --accept-loss too."
            .formatted(store));
  }

  private void requireConsent(Salvage.Findings found) {
    boolean lossy = !found.losses().isEmpty();
    Usage.require(
        (load || !found.needsChoice()) && (acceptLoss || !lossy),
        "store %s stays fenced. To replace it with the export, run this again with%s%s.%s%s"
            .formatted(
                store,
                found.needsChoice() ? " --load" : "",
                lossy ? " --accept-loss" : "",
                found.mayDiscard() ? " To end the fence without the export, use --discard." : "",
                found.undone().isEmpty()
                    ? ""
                    : " Both sides may have acknowledged writes. Those that leave service are first saved as a patch: load it afterwards to have both."));
  }

  private static void list(String heading, List<String> lines) {
    if (!lines.isEmpty()) {
      System.out.println(heading);
      lines.forEach(line -> System.out.println("  " + line));
    }
  }
}
