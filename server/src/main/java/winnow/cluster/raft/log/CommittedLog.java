package winnow.cluster.raft.log;

import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/** What a stopped voter's own files show to be committed. Reading it writes nothing. */
public final class CommittedLog {
  private CommittedLog() {}

  /** The state at the {@link CommitMark}, for files that {@link Salvage} has found whole. */
  public static Image replay(RaftFolder folder) {
    History history = new History(0, _ -> {});
    Snapshots snapshots = new Snapshots(folder);
    for (LogEnd end : snapshots.list().reversed()) {
      Snapshots.Content content = snapshots.readIfWhole(end);
      if (content != null) {
        history.install(content.image());
        break;
      }
    }
    long committed = CommitMark.read(folder.disk()).index();
    for (Salvage.Segment segment : Salvage.segments(folder)) {
      if (segment.last() <= history.index()) {
        continue;
      }
      byte[] file = folder.disk().readAll(segment.file());
      for (LogEntryProto entry : SegmentScan.of(file, segment.first(), segment.last()).entries()) {
        if (entry.getIndex() <= committed) {
          byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
          history.offer(new LedgerEntry(entry.getTerm(), entry.getIndex(), bytes));
        }
      }
    }
    return history.image();
  }
}
