package winnow.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.net.NettyNetwork;
import winnow.base.net.Secrets;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.raft.RaftLedger;
import winnow.cluster.raft.log.NodePaths;
import winnow.cluster.raft.membership.VoterRecord;

/**
 * Founds, joins or resumes, and never founds twice: two clusters behind one list of addresses would
 * each let the same key win.
 */
final class LedgerStart {
  private static final int FOUNDER = 1;
  private static final long LISTEN_MILLIS = 2000;

  private LedgerStart() {}

  static RaftLedger of(NodeConfig config, Host host, NettyNetwork network) throws IOException {
    FoundingRecord record = new FoundingRecord(config);
    boolean blank = RaftLedger.isBlank(host.disk());
    // The founder may have moved since it wrote the record.
    boolean recorded = record.isOwn() || RaftLedger.memberOn(host.disk()) == FOUNDER;
    List<String> seeds =
        blank || !recorded
            ? config.seedLinks()
            : Stream.concat(config.seedLinks().stream(), record.others().stream()).toList();
    Secrets secrets = config.secrets();
    VoterRecord voters =
        secrets == null
            ? new VoterRecord(voterRecord(config))
            : new VoterRecord(secrets.voterRecords(), secrets::voterRecord);
    RaftLedger ledger =
        RaftLedger.start(
            host,
            new NodePaths(config.folder(), secrets == null ? null : secrets.folder()),
            voters,
            config.place(),
            seeds,
            blank ? founding(config, record, voters, network) : null);
    voters.follow(host, ledger);
    if (secrets != null) {
      secrets.dropFoundingToken();
    }
    if (ledger.self() == FOUNDER || record.isOwn()) {
      ledger
          .replica()
          .subscribeToClusterAndCatalog(
              host.loop("founding-record"), state -> record.note(state.cluster()));
    }
    return ledger;
  }

  /** Of a node without secrets. */
  private static Path voterRecord(NodeConfig config) {
    Path folder = config.folder().toAbsolutePath().normalize();
    return folder.resolveSibling(folder.getFileName() + ".voters");
  }

  private static RaftLedger.@Nullable Founding founding(
      NodeConfig config, FoundingRecord record, VoterRecord voters, NettyNetwork network) {
    if (config.founding().isEmpty()) {
      return null;
    }
    int tolerance = config.founding().getAsInt();
    Secrets secrets = config.secrets();
    String remedy =
        secrets == null
            ? Stream.of(record.file(), voterRecord(config))
                .filter(Files::exists)
                .map(Path::toString)
                .collect(Collectors.joining(" and ", "delete ", ""))
            : "run 'winnow secrets --renew-token " + secrets.folder() + "'";
    if (secrets != null && !secrets.hasFoundingToken()) {
      throw secondCluster(
          "the token in " + secrets.folder() + " has been spent on a cluster", remedy);
    }
    if (record.hasOthers()) {
      throw secondCluster("this node has founded a cluster before", remedy);
    }
    if (voters.tellsOfOthers()) {
      throw secondCluster("this node has been a member of a cluster", remedy);
    }
    if (secrets == null) {
      return new RaftLedger.Founding(tolerance, () -> {});
    }
    // The secrets may have been copied here again, token and all.
    if (network.isSought(LISTEN_MILLIS)) {
      throw secondCluster("a running cluster has a member at this address", "start again");
    }
    return new RaftLedger.Founding(tolerance, secrets::spendFoundingToken);
  }

  private static WinnowException secondCluster(String evidence, String remedy) {
    return new WinnowException(
        SqlState.WRONG_STATE,
        evidence + ", so --found would begin a second one",
        "Use --join instead. To begin anew, stop the other nodes for good, and " + remedy + ".");
  }
}
