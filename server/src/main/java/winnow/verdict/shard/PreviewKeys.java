package winnow.verdict.shard;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Network;
import winnow.base.row.BytesColumn;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.store.LogBlock;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeySums;
import winnow.verdict.round.Preview;
import winnow.verdict.shard.Messages.Part;
import winnow.verdict.shard.SharedKeys.Chunk;

/**
 * Gives the leader the keys of a writer's small appends, to {@link Preview}. They are taken from
 * the blocks while those are being synced. For the writer's loop.
 */
final class PreviewKeys {
  private static final Logger LOG = LoggerFactory.getLogger(PreviewKeys.class);

  /** An append may fill this part of a previewed round. */
  private static final int APPENDS_PER_ROUND = 4;

  private static final long MOST_BYTES = 256 << 10;

  private final ShardContext context;

  private @Nullable KeyLayout layout;

  PreviewKeys(ShardContext context) {
    this.context = context;
  }

  /** See {@link winnow.verdict.round.Reports#appended}. Returns whether it has sent the keys. */
  boolean offer(long id, int from, int to, List<byte[]> blocks, int eager) {
    LedgerState state = context.ledger().state();
    Extent extent = state.extents().unfrozen().get(id);
    int leader = context.ledger().leader();
    if (extent == null || !isOfUse(state, extent, to - from) || !reaches(state, leader)) {
      return false;
    }
    Preview.Keys keys = read(state, extent, from, to, blocks);
    if (keys != null) {
      context.network().send(leader, new Preview.Offer(keys, eager));
    }
    return keys != null;
  }

  /** The most rows in an append whose keys are offered. */
  long mostRows(LedgerState state) {
    return Math.ceilDiv(Preview.mostRows(state, context.host().settings()), APPENDS_PER_ROUND);
  }

  /** While many rows await their verdicts, the leader would have no use for the keys. */
  private boolean isOfUse(LedgerState state, Extent extent, int rows) {
    long roundRows = Preview.mostRows(state, context.host().settings());
    return rows <= mostRows(state)
        && !extent.versioned()
        && state.order().numbered() - state.watermark() <= roundRows / 2
        && !state.keyMap().ranges().isEmpty();
  }

  private boolean reaches(LedgerState state, int leader) {
    return leader != Network.NOBODY
        && context.routes().isDirect()
        && context.seemsUp(state, leader);
  }

  /** Null if they are too long, or cannot be read. */
  private Preview.@Nullable Keys read(
      LedgerState state, Extent extent, int from, int to, List<byte[]> blocks) {
    if (layout == null || layout.map().version() != state.keyMap().version()) {
      layout = new KeyLayout(state.keyMap());
    }
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    int[] columns = Ints.toArray(extent.key());
    List<List<Part>> byCrew = new ArrayList<>();
    layout.crews().forEach(_ -> byCrew.add(new ArrayList<>(1)));
    long bytes = 0;
    int row = from;
    try {
      for (byte[] encoded : blocks) {
        LogBlock block = new LogBlock(encoded, 0);
        BytesColumn keys = KeyReader.keys(block.read(extent.id(), columns), false);
        BytesColumn again = KeyReader.keys(block.read(extent.id(), columns), false);
        Chunk chunk = KeyReader.chunk(hash, extent.table(), extent.id(), row, keys, again);
        bytes += layout.pack(chunk, KeySums.origin(extent.id(), 0), byCrew);
        if (bytes > MOST_BYTES) {
          return null;
        }
        row = chunk.end();
      }
    } catch (WinnowException failure) {
      LOG.warn("extent {} is reported without keys: {}", extent.id(), failure.toString());
      return null;
    }
    List<Preview.Pack> packs = new ArrayList<>();
    for (int crew = 0; crew < byCrew.size(); crew++) {
      int range = layout.crews().get(crew).ranges()[0];
      for (Part part : byCrew.get(crew)) {
        packs.add(new Preview.Pack(range, part.pack(), requireNonNull(part.sums())));
      }
    }
    return new Preview.Keys(extent.id(), from, to, state.keyMap().version(), packs);
  }
}
