package winnow.judge;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import winnow.host.Loop;
import winnow.index.Piece;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;

/**
 * Sorts slices' keys by range: a small slice on the caller's thread, and a large one in parts on
 * several others, since its whole round waits for it. One thread at a time may call it.
 */
final class RivalSplitter {
  private static final int PART_ROWS = 2 * KeyReader.CHUNK_ROWS;

  private final RivalReader reader;
  private final List<Loop> helpers = new ArrayList<>();
  private int turn;

  RivalSplitter(Context context, RivalReader reader) {
    this.reader = reader;
    for (int i = 0; i < Math.ceilDiv(context.tuning().threads(), 2); i++) {
      helpers.add(context.host().loop("judge-split-" + i));
    }
  }

  /** The keys of a slice, for each range of a layout. */
  CompletableFuture<List<List<Piece>>> split(
      LedgerState state, Round.Slice slice, List<Integer> key, Layout layout) {
    if (slice.rows() <= PART_ROWS) {
      return CompletableFuture.supplyAsync(
          () -> reader.split(state, slice, slice.from(), slice.to(), key, layout), Runnable::run);
    }
    int partRows = Math.max(PART_ROWS, Math.ceilDiv(slice.rows(), helpers.size()));
    CompletableFuture<List<List<Piece>>> whole = null;
    for (int from = slice.from(), to; from < slice.to(); from = to) {
      to = from + Math.min(partRows, slice.to() - from);
      int first = from;
      int end = to;
      turn = (turn + 1) % helpers.size();
      var part =
          helpers.get(turn).submit(() -> reader.split(state, slice, first, end, key, layout));
      whole = whole == null ? part : whole.thenCombine(part, RivalSplitter::join);
    }
    return Objects.requireNonNull(whole);
  }

  private static List<List<Piece>> join(List<List<Piece>> earlier, List<List<Piece>> later) {
    for (int range = 0; range < earlier.size(); range++) {
      earlier.get(range).addAll(later.get(range));
    }
    return earlier;
  }
}
