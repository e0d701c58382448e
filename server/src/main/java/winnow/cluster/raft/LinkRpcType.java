package winnow.cluster.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Ratis makes its transport from a class name. This one hands over a {@link LinkRpc}. */
public final class LinkRpcType implements RpcType {
  static final String PARAMETER = "winnow.link";

  @Override
  public String name() {
    return LinkRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(PARAMETER, LinkRpc.class);
  }
}
