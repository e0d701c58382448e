package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Hedge;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.PackedKeys;
import winnow.verdict.index.Sought;
import winnow.verdict.index.Winner;
import winnow.verdict.shard.KeyLookup.Winners;
import winnow.verdict.shard.Messages.FindWinners;

/** Both ends of a look-up by key, on threads of their own so that neither waits for judging. */
final class Lookups {
  private static final int MAX_REQUEST_KEYS = 4096;
  private static final long HEDGE_MILLIS = 50;
  private static final int HEDGE_KEYS_PER_MILLI = 8;

  private final ShardContext context;
  private final Hedge hedge = new Hedge();
  private final Shards shards;
  private final Loop loop;
  private final Loop bulk;
  private final OwnAnswers own;

  Lookups(ShardContext context, Shards shards) {
    this.context = context;
    this.shards = shards;
    this.loop = context.host().loop("judge-lookup");
    this.bulk = context.host().loop("judge-lookup-bulk");
    this.own = new OwnAnswers(context, "judge-lookup-races");
  }

  void start() {
    context.network().serve(FindWinners.class, loop, (_, request) -> answerSoon(request));
  }

  /** See {@link KeyLookup#find}. */
  CompletableFuture<Winners> find(
      LedgerState state, long watermark, long table, BytesColumn encoded, Sought sought) {
    Table schema = state.catalog().table(table);
    BytesColumn keys = PackedKeys.of(encoded, schema != null && schema.isVersioned());
    Sought other = sought == Sought.WINNER ? null : sought;
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    KeyMap map = state.keyMap();
    Map<Integer, IntStream.Builder> rowsByRange = new TreeMap<>();
    for (int row = 0; row < keys.size(); row++) {
      // No row has a longer key, and one that is sent may not fit a smaller node's heap.
      if (encoded.length(row) <= KeyEncoding.MAX_KEY_BYTES) {
        int range = map.indexAt(hash.place(table, keys, row));
        rowsByRange.computeIfAbsent(range, _ -> IntStream.builder()).add(row);
      }
    }
    Winners all = none(keys.size(), sought);
    List<CompletableFuture<?>> ranges = new ArrayList<>();
    rowsByRange.forEach(
        (position, builder) -> {
          KeyMap.Range range = map.ranges().get(position);
          HashRange bounds = new HashRange(range.from(), range.to());
          int[] rows = builder.build().toArray();
          CompletableFuture<?> done = CompletableFuture.completedFuture(all);
          for (int from = 0; from < rows.length; from += MAX_REQUEST_KEYS) {
            int[] some =
                Arrays.copyOfRange(rows, from, Math.min(rows.length, from + MAX_REQUEST_KEYS));
            done =
                done.thenCompose(
                        _ ->
                            ask(
                                new FindWinners(
                                    bounds,
                                    watermark,
                                    table,
                                    keys.gather(some, some.length),
                                    other)))
                    .thenAccept(found -> scatter(found, some, all));
          }
          ranges.add(done);
        });
    return CompletableFuture.allOf(ranges.toArray(CompletableFuture[]::new)).thenApply(_ -> all);
  }

  /** A join's keys may take seconds to read from a cold disk, so they have their own thread. */
  private CompletableFuture<Winners> answerSoon(FindWinners request) {
    return CompletableFuture.supplyAsync(
        () -> answer(request), request.keys().size() <= KeyIndex.FEW_KEYS ? loop : bulk);
  }

  /**
   * A winner is final wherever it is found, so a copy that is behind the watermark fails only if it
   * lacks a key, or is asked for the latest. One that is ahead may know a winner that the reader
   * must not see yet.
   */
  private Winners answer(FindWinners request) {
    KeyIndex index = shards.furthest(request.range());
    if (index == null) {
      throw new WinnowException(SqlState.UNAVAILABLE, "this node has no copy of the key's shard");
    }
    boolean behind = index.judged() < request.watermark();
    Sought sought = Objects.requireNonNullElse(request.other(), Sought.WINNER);
    Winners found = none(request.keys().size(), sought);
    List<@Nullable Winner> winners =
        index.find(
            request.table(), request.keys(), 0, request.keys().size(), sought, request.watermark());
    for (int row = 0; row < winners.size(); row++) {
      Winner winner = winners.get(row);
      if (behind && (winner == null || sought == Sought.LATEST)) {
        throw new WinnowException(SqlState.UNAVAILABLE, "the key's shard is behind the watermark");
      }
      if (winner != null && winner.seq() < request.watermark()) {
        found.seqs()[row] = winner.seq();
        found.extents()[row] = winner.extent();
        found.offsets()[row] = winner.offset();
        if (sought == Sought.SUPERSEDED) {
          found.versions()[row] = winner.version();
        }
      }
    }
    LedgerState state = context.ledger().state();
    ExpiryBound floor = state.catalog().floorOf(request.table());
    if (!floor.isWholeAt(request.watermark())
        && SpentKeys.isAnyOf(state, request.table(), request.keys())) {
      throw floor.refusal(request.watermark());
    }
    Shards.requireIndexed(state, request.table());
    return found;
  }

  private static Winners none(int keys, Sought sought) {
    long[] seqs = new long[keys];
    Arrays.fill(seqs, KeyLookup.ABSENT);
    return new Winners(
        seqs, new long[keys], new int[keys], new long[sought == Sought.SUPERSEDED ? keys : 0]);
  }

  private static void scatter(Winners found, int[] rows, Winners into) {
    for (int i = 0; i < rows.length; i++) {
      into.seqs()[rows[i]] = found.seqs()[i];
      into.extents()[rows[i]] = found.extents()[i];
      into.offsets()[rows[i]] = found.offsets()[i];
    }
    for (int i = 0; i < found.versions().length; i++) {
      into.versions()[rows[i]] = found.versions()[i];
    }
  }

  private CompletableFuture<Winners> ask(FindWinners request) {
    int keys = request.keys().size();
    boolean small = keys <= KeyIndex.FEW_KEYS && request.lane() == Request.Lane.CONTROL;
    return new CopyRace<>(
            context,
            own,
            request.range().from(),
            request,
            () -> answerSoon(request),
            small ? hedge::millisAfter : _ -> HEDGE_MILLIS + keys / HEDGE_KEYS_PER_MILLI,
            small ? hedge::note : _ -> {})
        .start();
  }
}
