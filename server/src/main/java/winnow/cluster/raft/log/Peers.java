package winnow.cluster.raft.log;

import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;

/** Ratis knows a member by its id in decimal, and by no address: the network finds it. */
public final class Peers {
  private Peers() {}

  public static RaftPeerId id(int member) {
    return RaftPeerId.valueOf(Integer.toString(member));
  }

  public static RaftPeer peer(int member) {
    return RaftPeer.newBuilder().setId(id(member)).build();
  }

  public static int member(RaftPeerId id) {
    return Integer.parseInt(id.toString());
  }

  public static Voters voters(RaftConfiguration configuration) {
    return new Voters(
        members(configuration.getCurrentPeers()), members(configuration.getPreviousPeers()));
  }

  public static Voters voters(RaftConfigurationProto configuration) {
    return new Voters(
        members(ProtoUtils.toRaftPeers(configuration.getPeersList())),
        members(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
  }

  private static List<Integer> members(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> member(peer.getId())).sorted().toList();
  }
}
