package dev.hindsight.cli.client;

import java.io.IOException;
import java.net.http.HttpRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hindsight shapes}. */
@Command(name = "shapes", description = "See and steer what has been learned about query shapes.")
public final class ShapesCommand {
  @Command(name = "list", description = "List the shapes, with their traffic and plans.")
  void list(@Mixin GatewayOptions gateway, @Mixin JsonPrinter outline) throws IOException {
    outline.print(gateway.ask(client -> client.request("/shapes")));
  }

  @Command(name = "show", description = "Show a shape's plans, evidence and changes of plan.")
  void show(
      @Mixin GatewayOptions gateway,
      @Mixin JsonPrinter outline,
      @Parameters(paramLabel = "ID") String id)
      throws IOException {
    outline.print(gateway.ask(client -> client.request(path(id))));
  }

  @Command(name = "pin", description = "Have a shape always run one plan, or its baseline.")
  void pin(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "ID") String id,
      @Parameters(paramLabel = "PLAN", description = "A plan's id, or 'baseline'.") String plan,
      @Option(
              names = "--class",
              paramLabel = "CLASS",
              description = "Only this class of the shape.")
          @Nullable String only)
      throws IOException {
    gateway.ask(client -> post(client.request(path(id) + "/pin", "plan", plan, "class", only)));
  }

  @Command(name = "unpin", description = "Let a shape's plan change again.")
  void unpin(
      @Mixin GatewayOptions gateway,
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--class",
              paramLabel = "CLASS",
              description = "Only this class of the shape.")
          @Nullable String only)
      throws IOException {
    gateway.ask(client -> post(client.request(path(id) + "/unpin", "class", only)));
  }

  @Command(name = "forget", description = "Forget a shape's history and its pin.")
  void forget(@Mixin GatewayOptions gateway, @Parameters(paramLabel = "ID") String id)
      throws IOException {
    gateway.ask(client -> post(client.request(path(id) + "/forget")));
  }

  private static String path(String id) {
    return "/shapes/" + GatewayClient.escape(id);
  }

  private static HttpRequest.Builder post(HttpRequest.Builder request) {
    return request.POST(HttpRequest.BodyPublishers.noBody());
  }
}
