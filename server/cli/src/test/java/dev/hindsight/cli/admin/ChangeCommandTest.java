package dev.hindsight.cli.admin;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ChangeCommandTest {
  @Test
  void anAuditedCommandLineHasNoPasswordOrKey() {
    CommandLine command = new CommandLine(new TrustCommands.Set());
    command.parseArgs(
        "--java-options",
        "GATEWAY=-Dpassword=p",
        "--java-options=LEDGER=-Dpassword=q",
        "--allow-address",
        "https://ann:p@lab.example/sparql?key=k",
        "--dir=prod");

    assertEquals(
        "--java-options GATEWAY=[secret] --java-options=LEDGER=[secret]"
            + " --allow-address https://[secret]@lab.example/sparql?[secret] --dir=prod",
        ChangeCommand.lineOf(command.getCommandSpec()));
  }
}
