package winnow.verdict.round;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.round.credit.Pace;

/**
 * From the leader to a node with key shards: a round that it means to propose, and that node's
 * share of its keys. The shards say which rows would lose, and change nothing. So one entry can
 * carry both the numbers and the verdicts. It may end the round early, after any of the keys.
 *
 * @param id tells it from every other, since a round that is not committed may be made anew
 * @param keys that tile the slices
 * @param eager whether any of its writes is {@link EagerWait eager}
 */
public record Preview(
    long id, long round, long mapVersion, List<Round.Slice> slices, List<Keys> keys, boolean eager)
    implements Message {
  private static final int LEVEL = 4;

  /**
   * The keys of rows {@code [from, to)} of an extent, as if their numbers were their offsets.
   *
   * @param packs for the ranges of the key map with this version
   */
  public record Keys(long extent, int from, int to, long mapVersion, List<Pack> packs) {
    public int rows() {
      return to - from;
    }

    public long sizeBytes() {
      long bytes = 64;
      for (Pack pack : packs) {
        bytes += 64 + pack.bytes.length;
      }
      return bytes;
    }
  }

  /**
   * Keys for ranges that have the same copies. The leader never opens it.
   *
   * @param range the position of one of those in the key map
   */
  public record Pack(int range, byte[] bytes, int[] sums) {}

  /**
   * From a writer to the leader: the keys of an append that is on its way to its holders. Its rows
   * may be previewed meanwhile, but are numbered only after their report.
   *
   * @param eager how many of its writes are {@link EagerWait eager}
   * @param report only from 0.8.0-SNAPSHOT, which offered keys together with their report
   */
  public record Offer(Keys keys, int eager, Report.@Nullable Durable report) implements Message {
    public Offer(Keys keys, int eager) {
      this(keys, eager, null);
    }
  }

  /** From a node to the leader: what its copies would answer, if the round were committed. */
  public record Answer(long id, List<Report.Verdict> verdicts) implements Message {}

  /** The most rows in a previewed round, or 0 if this cluster previews none. */
  public static long mostRows(LedgerState state, Settings settings) {
    return ClusterLevel.current() < LEVEL
            || state.releases().level() < LEVEL
            || Pace.isLarge(state.cluster())
        ? 0
        : settings.getLong(Setting.ORDER_PREVIEW_ROWS);
  }
}
