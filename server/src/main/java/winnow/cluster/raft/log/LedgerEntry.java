package winnow.cluster.raft.log;

import org.jspecify.annotations.Nullable;
import winnow.base.wire.Codec;
import winnow.base.wire.Envelope;
import winnow.base.wire.Holds;

/**
 * A committed entry of the Raft log.
 *
 * @param bytes an {@link Envelope} around the leader's leadership and a {@link Proposal}; empty for
 *     Raft's own entries, which only use up an index
 */
public record LedgerEntry(long term, long index, byte[] bytes) {
  record Content(Leadership leadership, @Holds(Proposal.class) byte[] proposal) {
    Proposal decode() {
      return Codec.decode(Proposal.class, proposal);
    }
  }

  private static final Envelope<Content> FORMAT = new Envelope<>("ledger entry", 2, Content.class);

  public static byte[] seal(Leadership leadership, byte[] proposal) {
    return FORMAT.seal(new Content(leadership, proposal));
  }

  static Content open(byte[] bytes) {
    return FORMAT.open(bytes);
  }

  /**
   * Null if it changes nothing, as when its leadership had ended by the time it reached the log.
   */
  @Nullable Content content() {
    if (bytes.length == 0) {
      return null;
    }
    Content content = open(bytes);
    return content.leadership().term() == term ? content : null;
  }
}
