package dev.hindsight.conformance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;

/** nginx or HAProxy on a loopback port, with the release's configuration. */
public final class Balancer implements AutoCloseable {
  private final Process process;

  /** {@code edit} puts the test's gateways and files into the configuration. */
  public Balancer(String program, Path folder, int port, UnaryOperator<String> edit)
      throws IOException {
    Programs.require(program);
    boolean nginx = program.equals("nginx");
    Path supplied = Path.of("../../packaging/balancers", nginx ? "nginx.conf" : "haproxy.cfg");
    String text =
        edit.apply(Files.readString(supplied))
            .replaceFirst("(listen |bind ):?443", "$1" + "127.0.0.1:" + port)
            .replace("/run/haproxy", folder.toString());
    String file =
        Files.writeString(
                folder.resolve(program + ".conf"),
                nginx
                    ? "daemon off; master_process off; pid pid; events {} http { access_log off; %s }"
                        .formatted(text)
                    : text)
            .toString();
    process =
        new ProcessBuilder(
                nginx
                    ? List.of("nginx", "-p", folder.toString(), "-e", "stderr", "-c", file)
                    : List.of("haproxy", "-f", file))
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(program + ".log").toFile())
            .start();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
