package dev.hindsight.cli.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that changes a cluster while it serves. */
abstract class ChangeCommand implements Callable<Integer> {
  @Mixin FolderOption folder = new FolderOption();

  abstract void change(Changer changer) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (Changer changer = new Changer(folder.open())) {
      change(changer);
    }
    return 0;
  }
}
