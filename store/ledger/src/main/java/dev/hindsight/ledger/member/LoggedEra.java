package dev.hindsight.ledger.member;

import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;

/** The {@linkplain Eras era} in which a log ends, before its entries have been applied. */
final class LoggedEra {

  private LoggedEra() {}

  static long of(RaftLog log, RaftMachine machine) throws IOException {
    long applied = machine.getLastAppliedTermIndex().getIndex();
    for (long index = log.getNextIndex() - 1; index > applied; index--) {
      LogEntryProto entry = log.get(index);
      if (entry != null && entry.hasStateMachineLogEntry()) {
        for (Command command : RaftMachine.commandsOf(entry).reversed()) {
          long era = begunBy(command);
          if (era != 0) {
            return era;
          }
        }
      }
    }
    return Eras.of(machine.catalog()).current();
  }

  private static long begunBy(Command command) {
    return switch (command) {
      case Command.Begin begin -> begin.era();
      case Command.Resume resume -> resume.era();
      case Command.RestorePart part when part.last() -> part.nonce();
      default -> 0;
    };
  }
}
