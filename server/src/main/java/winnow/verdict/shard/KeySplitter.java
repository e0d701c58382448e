package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.shard.Messages.Part;

/**
 * Sorts slices' keys by range: a small slice on the caller's thread, and a large one in parts on
 * several others, since its whole round waits for it. One thread at a time may call it.
 */
final class KeySplitter {
  private static final int PART_ROWS = KeyReader.CHUNK_ROWS;

  /** A slice travels in one message, which must fit in the heap of the smallest node. */
  private static final long MAX_SLICE_BYTES = 10 << 20;

  private final long roundBytes;
  private final KeyReader reader;
  private final List<Loop> helpers = new ArrayList<>();
  private int turn;

  KeySplitter(ShardContext context, KeyReader reader) {
    this.reader = reader;
    this.roundBytes = 2 * context.tuning().inboxBytes();
    int threads = context.tuning().threads();
    int count = Math.clamp(context.host().cores() / 3, Math.ceilDiv(threads, 2), threads);
    for (int i = 0; i < count; i++) {
      helpers.add(context.host().loop("judge-split-" + i));
    }
  }

  /** How many bytes the slices that are sent together may have. */
  AtomicLong newAllowance() {
    return new AtomicLong(roundBytes);
  }

  /** The keys of a slice, packed for each crew of a layout. It fails if they are too many bytes. */
  CompletableFuture<List<List<Part>>> split(
      LedgerState state, Round.Slice slice, Extent extent, KeyLayout layout, AtomicLong allowance) {
    if (allowance.get() < 0) {
      return CompletableFuture.failedFuture(tooLarge());
    }
    AtomicLong sliceBytes = new AtomicLong();
    LongConsumer packed =
        bytes -> {
          if (allowance.addAndGet(-bytes) < 0 || sliceBytes.addAndGet(bytes) > MAX_SLICE_BYTES) {
            throw tooLarge();
          }
        };
    if (slice.rows() <= PART_ROWS) {
      return CompletableFuture.supplyAsync(
          () -> reader.split(state, slice, slice.from(), slice.to(), extent, layout, packed),
          Runnable::run);
    }
    int partRows = Math.max(PART_ROWS, Math.ceilDiv(slice.rows(), helpers.size()));
    CompletableFuture<List<List<Part>>> whole = null;
    for (int from = slice.from(), to; from < slice.to(); from = to) {
      to = from + Math.min(partRows, slice.to() - from);
      int first = from;
      int end = to;
      turn = (turn + 1) % helpers.size();
      var part =
          helpers
              .get(turn)
              .submit(() -> reader.split(state, slice, first, end, extent, layout, packed));
      whole = whole == null ? part : whole.thenCombine(part, KeySplitter::join);
    }
    return Objects.requireNonNull(whole);
  }

  private static WinnowException tooLarge() {
    return new WinnowException(
        SqlState.LIMIT_EXCEEDED, "they are too many, so their shards will ask for them in steps");
  }

  private static List<List<Part>> join(List<List<Part>> earlier, List<List<Part>> later) {
    for (int crew = 0; crew < earlier.size(); crew++) {
      earlier.get(crew).addAll(later.get(crew));
    }
    return earlier;
  }
}
