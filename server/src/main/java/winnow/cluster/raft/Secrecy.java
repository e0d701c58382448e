package winnow.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;

/**
 * Which values of the catalog's properties must not stay in a voter's files once the state no
 * longer has them.
 *
 * @param prefix of the properties' names
 */
record Secrecy(String prefix, Predicate<String> isSecret) {
  boolean isIn(LedgerState state) {
    return state
        .catalog()
        .properties()
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .values()
        .stream()
        .anyMatch(isSecret);
  }

  /** Throws UncheckedIOException if Ratis removes or renames a file meanwhile. */
  boolean isIn(RaftFolder folder) {
    Snapshots snapshots = new Snapshots(folder);
    for (LogEnd end : snapshots.list()) {
      if (mayBeIn(folder.disk().readAll(Snapshots.file(end)))) {
        Snapshots.Content content = snapshots.readIfWhole(end);
        if (content == null || isIn(content.image().state())) {
          return true;
        }
      }
    }
    for (Salvage.Segment segment : Salvage.segments(folder)) {
      byte[] bytes = folder.disk().readAll(segment.file());
      if (mayBeIn(bytes)
          && SegmentScan.of(bytes, segment.first(), segment.last()).entries().stream()
              .anyMatch(this::isIn)) {
        return true;
      }
    }
    return false;
  }

  private boolean isIn(LogEntryProto entry) {
    byte[] bytes = entry.getStateMachineLogEntry().getLogData().toByteArray();
    if (!mayBeIn(bytes)
        || !(LedgerEntry.open(bytes).decode() instanceof Proposal.Submission submission)) {
      return false;
    }
    return Codec.decode(Command.class, submission.command())
            instanceof SetProperty(String name, String value)
        && name.startsWith(prefix)
        && value != null
        && isSecret.test(value);
  }

  private boolean mayBeIn(byte[] bytes) {
    return Bytes.indexOf(bytes, prefix.getBytes(UTF_8)) >= 0;
  }
}
