package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;

/**
 * Sorts slices' keys by range: a small slice on the caller's thread, and a large one in parts on
 * several others, since its whole round waits for it. One thread at a time may call it.
 */
final class KeySplitter {
  private static final int PART_ROWS = 2 * KeyReader.CHUNK_ROWS;

  private final KeyReader reader;
  private final List<Loop> helpers = new ArrayList<>();
  private int turn;

  KeySplitter(ShardContext context, KeyReader reader) {
    this.reader = reader;
    int threads = context.tuning().threads();
    int count = Math.clamp(context.host().cores() / 3, Math.ceilDiv(threads, 2), threads);
    for (int i = 0; i < count; i++) {
      helpers.add(context.host().loop("judge-split-" + i));
    }
  }

  /** The keys of a slice, packed for each crew of a layout. */
  CompletableFuture<List<List<byte[]>>> split(
      LedgerState state, Round.Slice slice, Extent extent, KeyLayout layout) {
    if (slice.rows() <= PART_ROWS) {
      return CompletableFuture.supplyAsync(
          () -> reader.split(state, slice, slice.from(), slice.to(), extent, layout),
          Runnable::run);
    }
    int partRows = Math.max(PART_ROWS, Math.ceilDiv(slice.rows(), helpers.size()));
    CompletableFuture<List<List<byte[]>>> whole = null;
    for (int from = slice.from(), to; from < slice.to(); from = to) {
      to = from + Math.min(partRows, slice.to() - from);
      int first = from;
      int end = to;
      turn = (turn + 1) % helpers.size();
      var part =
          helpers.get(turn).submit(() -> reader.split(state, slice, first, end, extent, layout));
      whole = whole == null ? part : whole.thenCombine(part, KeySplitter::join);
    }
    return Objects.requireNonNull(whole);
  }

  private static List<List<byte[]>> join(List<List<byte[]>> earlier, List<List<byte[]>> later) {
    for (int crew = 0; crew < earlier.size(); crew++) {
      earlier.get(crew).addAll(later.get(crew));
    }
    return earlier;
  }
}
