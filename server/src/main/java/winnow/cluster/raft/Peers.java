package winnow.cluster.raft;

import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;

/** Ratis knows a member by its id in decimal, and by no address: the network finds it. */
final class Peers {
  private Peers() {}

  static RaftPeerId id(int member) {
    return RaftPeerId.valueOf(Integer.toString(member));
  }

  static RaftPeer peer(int member) {
    return RaftPeer.newBuilder().setId(id(member)).build();
  }

  static int member(RaftPeerId id) {
    return Integer.parseInt(id.toString());
  }

  static Voters voters(RaftConfiguration configuration) {
    return new Voters(
        members(configuration.getCurrentPeers()), members(configuration.getPreviousPeers()));
  }

  static Voters voters(RaftConfigurationProto configuration) {
    return new Voters(
        members(ProtoUtils.toRaftPeers(configuration.getPeersList())),
        members(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
  }

  private static List<Integer> members(Collection<RaftPeer> peers) {
    return peers.stream().map(peer -> member(peer.getId())).sorted().toList();
  }
}
