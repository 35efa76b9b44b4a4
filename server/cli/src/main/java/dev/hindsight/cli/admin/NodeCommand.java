package dev.hindsight.cli.admin;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import dev.hindsight.node.Node;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hindsight node}. */
@Command(name = "node", description = "Run one node in the foreground.")
public final class NodeCommand implements Callable<Integer> {
  private static final String SOFT_LIMIT = "SoftMaxHeapSize";

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "cluster.json.")
  Path config = Path.of("");

  @Option(names = "--name", required = true, paramLabel = "NAME", description = "Which node.")
  String name = "";

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "All that it keeps.")
  Path data = Path.of("");

  @Option(names = "--loops", paramLabel = "N", description = "Event loops. Default: one a core.")
  int loops;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "The local address to listen on, if not the one by which others reach it.")
  @Nullable String listen;

  @Override
  public Integer call() throws IOException {
    Usage.require(loops >= 0 && loops <= 256, "--loops must be from 1 to 256");
    limitHeapSoftly();
    new Node(config, name, listen).run(data, loops, false);
    return 0;
  }

  /** ZGC fills whatever it is given, which would leave a small machine no room for the data. */
  static void limitHeapSoftly() {
    var machine = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    VMOption.Origin origin = machine.getVMOption(SOFT_LIMIT).getOrigin();
    if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
      machine.setVMOption(SOFT_LIMIT, String.valueOf(Runtime.getRuntime().maxMemory() / 2));
    }
  }
}
