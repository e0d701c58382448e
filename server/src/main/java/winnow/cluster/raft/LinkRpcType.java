package winnow.cluster.raft;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Ratis makes its transport from a class name. This one hands over a {@link LinkRpc}. */
public final class LinkRpcType implements RpcType {
  static final String PARAMETER = "winnow.link";

  private record Factory(LinkRpc rpc) implements ServerFactory {
    @Override
    public RpcType getRpcType() {
      return rpc.getRpcType();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return rpc.newRaftServerRpc(server);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
      return neverSilent(rpc.newLogAppender(server, leader, follower), leader);
    }
  }

  @Override
  public String name() {
    return LinkRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new Factory(parameters.getNonNull(PARAMETER, LinkRpc.class));
  }

  /**
   * Leaves stepping down to the {@link MembershipManager}. Ratis has no setting for that: it steps
   * down after one election timeout without answers, even if it was itself that stood still. So
   * whenever it looks at a follower that votes, it finds an answer of just now.
   */
  private static LogAppender neverSilent(LogAppender appender, LeaderState leader) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          // Ratis removes an appender by either of its two faces.
          if (method.getName().equals("equals") && arguments[0] == proxy) {
            return true;
          }
          if (method.getName().equals("getFollower")
              && !leader.isFollowerBootstrapping(appender.getFollower())) {
            appender.getFollower().updateLastRpcResponseTime();
          }
          try {
            return method.invoke(appender, arguments);
          } catch (InvocationTargetException thrown) {
            throw thrown.getTargetException();
          }
        };
    return (LogAppender)
        Proxy.newProxyInstance(
            LogAppender.class.getClassLoader(), new Class<?>[] {LogAppender.class}, handler);
  }
}
