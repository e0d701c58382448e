package winnow.verdict.shard;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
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

  /** How many parts may be unfinished for each helper. Early ones leave most room to rounds. */
  private static final int MOST_PARTS = 256;

  private static final int MOST_PARTS_FOR_EARLY = 16;

  private interface Rows {
    void accept(int from, int to);
  }

  private final Ledger ledger;
  private final long roundBytes;
  private final EarlyKeys early;
  private final Counter earlyRows;
  private final KeyReader reader;
  private final List<ReadingQueue> helpers = new ArrayList<>();
  private int turn;

  KeySplitter(ShardContext context, KeyReader reader) {
    this.reader = reader;
    this.ledger = context.ledger();
    this.roundBytes = 2 * context.tuning().inboxBytes();
    this.early = new EarlyKeys(context.tuning().inboxBytes() / 4);
    this.earlyRows = context.host().meters().counter("winnow.judge.rows.early");
    int threads = context.tuning().threads();
    int count = Math.clamp(context.host().cores() / 3, Math.ceilDiv(threads, 2), threads);
    for (int i = 0; i < count; i++) {
      Loop loop = context.host().loop("judge-split-" + i);
      helpers.add(new ReadingQueue(loop, MOST_PARTS, KeySplitter::tooLarge));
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
    List<CompletableFuture<List<List<Part>>>> parts = new ArrayList<>();
    Rows read =
        (from, to) -> {
          if (to - from > PART_ROWS) {
            inParts(
                from,
                to,
                (first, end) ->
                    parts.add(
                        onHelper(
                            extent.id(),
                            end,
                            () -> reader.split(state, slice, first, end, extent, layout, packed))));
          } else {
            parts.add(
                CompletableFuture.supplyAsync(
                    () -> reader.split(state, slice, from, to, extent, layout, packed),
                    Runnable::run));
          }
        };
    int from = slice.from();
    for (EarlyKeys.Reading ready : early.take(slice, layout.map().version())) {
      if (from < ready.from()) {
        read.accept(from, ready.from());
      }
      parts.add(ready.numbered(slice, packed));
      from = ready.to();
      earlyRows.increment(ready.to() - ready.from());
    }
    if (from < slice.to() || parts.isEmpty()) {
      read.accept(from, slice.to());
    }
    return parts.stream()
        .reduce((earlier, later) -> earlier.thenCombine(later, KeySplitter::join))
        .orElseThrow();
  }

  /** Begins on an extent's durable rows {@code [from, to)}, which have no numbers yet. */
  void splitEarly(LedgerState state, Extent extent, int from, int to, KeyLayout layout) {
    if (early.makeRoom(state)
        && helpers.stream().allMatch(helper -> helper.size() < MOST_PARTS_FOR_EARLY)) {
      Round.Slice unnumbered = new Round.Slice(extent.id(), extent.table(), from, to, from);
      inParts(
          from,
          to,
          (first, end) ->
              early.add(
                  extent.id(),
                  first,
                  end,
                  layout.map().version(),
                  packed ->
                      onHelper(
                          extent.id(),
                          end,
                          () ->
                              reader.split(
                                  state, unnumbered, first, end, extent, layout, packed))));
    }
  }

  private void inParts(int from, int to, Rows part) {
    int partRows = Math.max(PART_ROWS, Math.ceilDiv(to - from, helpers.size()));
    for (int first = from, end; first < to; first = end) {
      end = first + Math.min(partRows, to - first);
      part.accept(first, end);
    }
  }

  /** Queues the reading of an extent's rows that end at an offset. */
  private <T> CompletableFuture<T> onHelper(long extent, int end, Supplier<T> reading) {
    turn = (turn + 1) % helpers.size();
    return helpers.get(turn).submit(() -> mayAwaitVerdict(extent, end - 1), reading);
  }

  /** A row beyond the end of a closed extent never gets a number. */
  private boolean mayAwaitVerdict(long id, int row) {
    LedgerState state = ledger.state();
    Extent extent = state.extents().unfrozen().get(id);
    return extent != null
        && row >= extent.seqs().rowsBelow(state.watermark())
        && (!extent.closed() || row < extent.storedRows());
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
