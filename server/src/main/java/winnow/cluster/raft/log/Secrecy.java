package winnow.cluster.raft.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.StoredSubscription;

/**
 * Which values of the catalog's properties must not stay in a voter's files once the state no
 * longer has them. A subscription's password stays one of them if it moves from its property to an
 * object before it is sealed.
 *
 * @param prefix of the properties' names
 */
public record Secrecy(String prefix, Predicate<String> isSecret) {
  public boolean isIn(LedgerState state) {
    return state.catalog().properties(prefix).values().stream().anyMatch(isSecret)
        || state.catalog().subscriptions().all().stream()
            .anyMatch(
                one -> one.settings().options().containsKey(StoredSubscription.CLEAR_PASSWORD));
  }

  /** Throws UncheckedIOException if Ratis removes or renames a file meanwhile. */
  public boolean isIn(RaftFolder folder) {
    Snapshots snapshots = new Snapshots(folder);
    for (LogEnd end : snapshots.list()) {
      byte[] bytes = folder.disk().readAll(Snapshots.file(end));
      if (mayBeIn(bytes) || holds(bytes, StoredSubscription.CLEAR_PASSWORD)) {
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
    return holds(bytes, prefix);
  }

  private static boolean holds(byte[] bytes, String text) {
    return Bytes.indexOf(bytes, text.getBytes(UTF_8)) >= 0;
  }
}
