package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.HeldKeys;
import winnow.verdict.index.KeyPack;
import winnow.verdict.index.KeySums;
import winnow.verdict.index.Sought;
import winnow.verdict.index.Stretch;
import winnow.verdict.index.Supersessions;

/** What the judging parts of different nodes say to each other. */
final class Messages {
  private Messages() {}

  /**
   * Keys for the ranges of one {@link KeyLayout.Crew}.
   *
   * @param copies a bit for each node of its consignment that is in the crew
   * @param pack a {@link KeyPack} whose labels are positions in the round's key map. Those who pass
   *     it on never open it.
   * @param sums of each of its sections, as {@link KeySums} takes them. 0.7.0 sends none.
   */
  record Part(long copies, byte[] pack, int @Nullable [] sums) {
    Part to(long otherCopies) {
      return new Part(otherCopies, pack, sums);
    }
  }

  /**
   * All the keys of one slice for every range that this node is a copy of in the round. So it also
   * says which of those ranges have none.
   *
   * @param slice its position in the round
   * @param withheld whether it only says that the keys are too many to send, and must be asked for
   */
  record Delivery(long round, int slice, List<Part> parts, boolean withheld) {
    long sizeBytes() {
      long bytes = 64;
      for (Part part : parts) {
        bytes += 32 + part.pack.length;
      }
      return bytes;
    }

    /** Passes each range's keys, with its position in the round's key map. */
    void open(Round of, ObjIntConsumer<HeldKeys> sections) {
      Round.Slice rows = of.slices().get(slice);
      long seqBase = rows.firstSeq() - rows.from();
      for (Part part : parts) {
        KeyPack.open(part.pack, part.sums, rows.table(), rows.extent(), seqBase, sections);
      }
    }
  }

  /** The deliveries of one slice for up to 64 nodes of one column, with each key once. */
  record Consignment(int[] nodes, long round, int slice, List<Part> parts, boolean withheld) {
    Delivery toDelivery() {
      return new Delivery(round, slice, parts, withheld);
    }

    long sizeBytes() {
      return toDelivery().sizeBytes();
    }

    List<Consignment> byNode() {
      List<Consignment> each = new ArrayList<>(nodes.length);
      for (int node : nodes) {
        each.add(new Consignment(new int[] {node}, round, slice, new ArrayList<>(), withheld));
      }
      for (Part part : parts) {
        Part own = part.to(1);
        for (long left = part.copies; left != 0; left &= left - 1) {
          each.get(Long.numberOfTrailingZeros(left)).parts.add(own);
        }
      }
      return each;
    }
  }

  /** Keys for the node that gets them, or for it to pass on. */
  record Parcel(List<Consignment> consignments) implements Message {
    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  /**
   * Asks a node which keys it has had.
   *
   * @param goesStraight whether it follows the asker's parcels, and not the overlay
   */
  record AskReceipt(boolean goesStraight) implements Request<KeyReceipt> {
    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  /**
   * @param firstRound with {@code nextRound}, the rounds that its ledger shows as uncovered
   * @param heldRound the first of which it has keys that it has not passed on yet
   * @param slices by round, a bit for each slice that has come
   */
  record KeyReceipt(long firstRound, long nextRound, long heldRound, Map<Long, byte[]> slices) {
    boolean lacks(long round, int slice) {
      return round >= firstRound
          && !BitSet.valueOf(slices.getOrDefault(round, new byte[0])).get(slice);
    }

    boolean passedOn(long round) {
      return round < heldRound;
    }
  }

  /**
   * An extent's raw rows with numbers in {@code [firstSeq, endSeq)}.
   *
   * @param key positions of the key's columns
   * @param versioned whether the last of them is a version
   */
  record Span(
      long table, long extent, List<Integer> key, boolean versioned, long firstSeq, long endSeq) {
    Span from(long seq) {
      return new Span(table, extent, key, versioned, seq, endSeq);
    }
  }

  /**
   * Asks a holder for the keys of a span that fall in a range.
   *
   * @param ledgerIndex an entry by which the span was numbered
   * @param maxBytes about where the answer may stop short; {@link #WHOLE} for an overdue slice
   * @param stepBytes if not 0, about where the answer for an overdue slice may stop short
   */
  record ReadKeys(long ledgerIndex, Span span, HashRange range, long maxBytes, long stepBytes)
      implements Request<Stretch> {
    static final long WHOLE = Long.MAX_VALUE;

    @Override
    public Lane lane() {
      return maxBytes == WHOLE ? Lane.INGEST : Lane.BULK;
    }

    @Override
    public boolean goesStraight() {
      return false;
    }
  }

  /** Asks a node for the winners of a range, from any shard of its own that has them. */
  record ReadWinners(HashRange range, long fromSeq, long untilSeq, long maxBytes)
      implements Request<Donation> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Winners in the history up to that entry, without those of tables that were dropped by then. */
  record Donation(Bookmark source, Stretch stretch) {}

  /** It may lack those of the rows below {@code spentSeq}. See {@link SpentKeys#endSeq}. */
  record SupersessionPart(Supersessions found, long spentSeq) {}

  /** Asks a node for supersessions in some ranges, up to about {@code most} of them. */
  record ReadSupersessions(List<HashRange> ranges, Supersessions.Selector wanted, int most)
      implements Request<SupersessionPart> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * Looks up keys that all fall in one range.
   *
   * @param other what is sought, if not the winners
   */
  record FindWinners(
      HashRange range, long watermark, long table, BytesColumn keys, @Nullable Sought other)
      implements Request<KeyLookup.Winners> {
    @Override
    public Lane lane() {
      return keys.sizeBytes() < 16 << 10 ? Lane.CONTROL : Lane.BULK;
    }
  }

  /** Tells the leader that a copy cannot catch up, since some keys of a table are lost. */
  record StuckOnLoss(HashRange range, long table) implements Message {}

  /**
   * Tells the leader what a node's shards need of it.
   *
   * @param learned ranges that it is a learner of, and has caught up with
   * @param large ranges whose key logs are large enough to split
   * @param struggling whether one of its copies stays behind
   */
  record Progress(List<HashRange> learned, List<HashRange> large, boolean struggling)
      implements Message {}
}
