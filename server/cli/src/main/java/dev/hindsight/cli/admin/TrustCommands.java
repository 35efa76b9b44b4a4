package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.Usage;
import dev.hindsight.node.deploy.Deployment;
import dev.hindsight.rdf.TermRules;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change whom gateways trust, and by which certificates they are trusted. */
final class TrustCommands {
  private TrustCommands() {}

  @Command(
      name = "set",
      description = {
        "Change settings. Origins, addresses, proxies, sign-on and clients' limits change at once.",
        "An option takes the place of its former values, and '' clears them."
      })
  static final class Set extends ChangeCommand {
    @Mixin SettingsOptions options = new SettingsOptions();

    @Option(
        names = "--schema",
        paramLabel = "GRAPH",
        description =
            "A graph of the schema for reasoning. Repeatable. With none, every graph counts.")
    @Nullable List<String> schema;

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      LocalCluster cluster = reconfiguration.cluster();
      options.checkStores(cluster);
      Settings former = cluster.config().settings();
      // This also refuses bad options before any is published.
      boolean needRestart = options.needRestart(former);
      List<Term> graphs =
          PolicyOptions.replacing(List.of(), schema).stream().map(TermRules::iri).toList();
      if (schema != null) {
        SchemaGraphs.requireKnown(graphs, reconfiguration.catalog());
        setSchema(reconfiguration.operator().ledger(), graphs);
        System.out.println("Reasoning follows this schema from the next query on.");
      }
      cluster.reconfigure(present -> options.publishedOver(present, reconfiguration));
      Settings next = cluster.config().settings();
      System.out.println(
          "Every gateway has the present origins, addresses, proxies, sign-on and clients' limits.");
      if (!next.balancers().equals(former.balancers()) && !cluster.isLocal()) {
        renew(cluster, cluster.config().namesWith(Role.GATEWAY));
      } else if (needRestart) {
        System.out.println(
            "Nodes read the other settings from " + ClusterConfig.FILE_NAME + " as they start.");
      }
    }
  }

  /** The schema travels with the data, so a standby and a retired primary refuse it. */
  private static void setSchema(LedgerClient ledger, List<Term> graphs) {
    Catalog catalog = Fiber.await(ledger.snapshot());
    String objection = Standby.objection(catalog, null);
    if (objection != null) {
      throw new HindsightException(ErrorCode.STANDBY, objection);
    }
    List<ReadSet.Setting> unretired = List.of(ReadSet.Setting.in(catalog, Standby.SETTING));
    Fiber.await(ledger.amend(SchemaGraphs.asSetting(graphs).onlyIf(unretired, catalog)));
  }

  @Command(name = "renew", description = "Issue new keys and certificates for nodes.")
  static final class Renew extends ChangeCommand {
    @Parameters(paramLabel = "NAME", description = "Default: every node.")
    List<String> names = List.of();

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      LocalCluster cluster = reconfiguration.cluster();
      Usage.require(!cluster.isLocal(), "a local cluster has no certificates");
      renew(cluster, names.isEmpty() ? cluster.names() : names);
    }
  }

  private static void renew(LocalCluster cluster, List<String> names) throws IOException {
    Deployment.renew(cluster.folder(), cluster.config(), names);
    System.out.printf(
        "Copy authority.pem, certificate.pem and key.pem from %s to each of %s.%n"
            + "Clients see a gateway's within seconds, and other nodes after its next start.%n",
        new Secrets(cluster.folder()).issuedTo("NAME").folder(), String.join(", ", names));
  }
}
