package dev.hindsight.ledger.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs {@link RaftSender} into Ratis, which makes this class by name. */
public final class RaftOverWire implements RpcType {
  static final String SENDER = "hindsight.sender";

  @Override
  public String name() {
    return RaftOverWire.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    RaftSender sender = parameters.getNonNull(SENDER, RaftSender.class);
    ReadableLog log = new ReadableLog();
    return new ServerFactory() {
      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return sender;
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        sender.leads(state, follower);
        return ServerFactory.super.newLogAppender(log.in(server), state, follower);
      }

      @Override
      public RpcType getRpcType() {
        return RaftOverWire.this;
      }
    };
  }
}
