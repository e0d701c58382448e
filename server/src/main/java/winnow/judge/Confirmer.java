package winnow.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import winnow.host.Loop;
import winnow.host.Request;
import winnow.index.Doubts.Ask;
import winnow.index.Doubts.Keys;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;
import winnow.row.BytesColumn;
import winnow.row.KeyEncoding;
import winnow.row.SqlState;
import winnow.row.WinnowException;
import winnow.store.Copy;
import winnow.store.Store;

/**
 * Both ends of fetching full keys by row id: from this node's raw rows where it has them, and else
 * from a holder, the next one when that fails or is slow. Safe from any thread.
 */
final class Confirmer {
  record ReadRowKeys(long ledgerIndex, List<Ask> asks, boolean withSeqs)
      implements Request<RowKeys> {
    @Override
    public Lane lane() {
      return rows(asks) <= 1024 ? Lane.CONTROL : Lane.INGEST;
    }
  }

  record RowKeys(List<Keys> answers) {}

  private static final long HEDGE_MILLIS = 50;
  private static final int HEDGE_ROWS_PER_MILLI = 8;
  private static final long SHUN_MILLIS = 1000;
  private static final long TIMEOUT_MILLIS = 5000;

  /** Reads of more rows than this are spread over several threads. */
  private static final int FEW_ROWS = 128;

  private static final Keys DROPPED = new Keys(BytesColumn.of(), new long[0]);

  private final Context context;
  private final Store store;
  private final Loop loop;
  private final List<Loop> readers = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();
  private final Map<Integer, Long> shunnedUntilMillis = new ConcurrentHashMap<>();

  Confirmer(Context context, Store store) {
    this.context = context;
    this.store = store;
    this.loop = context.host().loop("judge-confirm");
    for (int i = 0; i < context.tuning().threads(); i++) {
      readers.add(context.host().loop("judge-confirm-" + i));
    }
  }

  void start() {
    context.network().serve(ReadRowKeys.class, loop, (_, request) -> serve(request));
  }

  /** Tries until every ask is answered, or fails once the answers are no longer wanted. */
  CompletableFuture<List<Keys>> keys(List<Ask> asks, boolean withSeqs, BooleanSupplier wanted) {
    Errand errand = new Errand(asks, withSeqs, wanted);
    errand.attempt(0);
    return errand.result;
  }

  private static int rows(List<Ask> asks) {
    int rows = 0;
    for (Ask ask : asks) {
      rows += ask.offsets().length;
    }
    return rows;
  }

  private CompletableFuture<RowKeys> serve(ReadRowKeys request) {
    LedgerState now = context.ledger().state();
    return now.index() >= request.ledgerIndex
        ? read(now, request)
        : context
            .ledger()
            .await(state -> state.index() >= request.ledgerIndex, TIMEOUT_MILLIS)
            .thenComposeAsync(state -> read(state, request), loop);
  }

  private CompletableFuture<RowKeys> read(LedgerState state, ReadRowKeys request) {
    boolean few = rows(request.asks) <= FEW_ROWS;
    List<CompletableFuture<Keys>> reads = new ArrayList<>();
    for (Ask ask : request.asks) {
      reads.add(
          CompletableFuture.supplyAsync(
              () -> read(state, ask, request.withSeqs),
              few
                  ? Runnable::run
                  : readers.get(Math.floorMod(turn.incrementAndGet(), readers.size()))));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApply(_ -> new RowKeys(reads.stream().map(CompletableFuture::resultNow).toList()));
  }

  private Keys read(LedgerState state, Ask ask, boolean withSeqs) {
    Source source = Source.of(state, new Round.Slice(ask.extent(), ask.table(), 0, 0, 0));
    if (source == null) {
      throw new WinnowException(SqlState.UNAVAILABLE, "extent " + ask.extent() + " is unknown");
    }
    int[] columns = new int[source.span().key().size()];
    Arrays.setAll(columns, source.span().key()::get);
    try (Copy copy = store.open(state, ask.table(), ask.extent())) {
      long[] seqs = new long[withSeqs ? ask.offsets().length : 0];
      Arrays.setAll(seqs, row -> copy.seqs().seqAt(ask.offsets()[row]));
      return new Keys(
          KeyEncoding.encode(copy.rows().fetch(columns, ask.offsets(), ask.offsets().length)),
          seqs);
    }
  }

  private final class Errand {
    private final List<Ask> asks;
    private final boolean withSeqs;
    private final BooleanSupplier wanted;
    private final Keys[] answers;
    private final int[] lastAsked;
    private final CompletableFuture<List<Keys>> result = new CompletableFuture<>();
    private int missing;

    Errand(List<Ask> asks, boolean withSeqs, BooleanSupplier wanted) {
      this.asks = asks;
      this.withSeqs = withSeqs;
      this.wanted = wanted;
      answers = new Keys[asks.size()];
      lastAsked = new int[asks.size()];
      missing = asks.size();
      if (missing == 0) {
        result.complete(List.of());
      }
    }

    void attempt(int attempt) {
      if (result.isDone()) {
        return;
      }
      if (!wanted.getAsBoolean()) {
        result.completeExceptionally(
            new WinnowException(SqlState.UNAVAILABLE, "no holder gave the rows' keys"));
        return;
      }
      LedgerState state = context.ledger().state();
      Map<Integer, List<Integer>> byHolder = choose(state, attempt);
      List<Integer> own = byHolder.remove(context.self());
      byHolder.forEach(
          (holder, some) ->
              take(some, context.network().call(holder, request(state, some), TIMEOUT_MILLIS)));
      if (own != null) {
        take(own, read(state, request(state, own)));
      }
      if (!result.isDone()) {
        long waitMillis =
            (HEDGE_MILLIS + rows(asks) / HEDGE_ROWS_PER_MILLI) << Math.min(attempt, 4);
        Loop.Timer timer = loop.after(waitMillis, () -> attempt(attempt + 1));
        result.whenComplete((_, _) -> timer.cancel());
      }
    }

    private synchronized Map<Integer, List<Integer>> choose(LedgerState state, int attempt) {
      Map<Integer, List<Integer>> byHolder = new TreeMap<>();
      for (int i = 0; i < asks.size(); i++) {
        if (answers[i] != null) {
          continue;
        }
        Ask ask = asks.get(i);
        Source source = Source.of(state, new Round.Slice(ask.extent(), ask.table(), 0, 0, 0));
        if (source != null) {
          if (attempt > 0 && lastAsked[i] != context.self()) {
            shunnedUntilMillis.put(lastAsked[i], context.now() + SHUN_MILLIS);
          }
          lastAsked[i] = next(context.byPromise(state, source.holders()), lastAsked[i]);
          byHolder.computeIfAbsent(lastAsked[i], _ -> new ArrayList<>()).add(i);
        } else if (Shards.isDropped(state, ask.table())) {
          put(i, DROPPED);
        }
      }
      return byHolder;
    }

    /** At first the best holder that has not just been slow, and later each in turn. */
    private int next(List<Integer> holders, int last) {
      if (holders.contains(last)) {
        return holders.get((holders.indexOf(last) + 1) % holders.size());
      }
      for (int holder : holders) {
        if (shunnedUntilMillis.getOrDefault(holder, Long.MIN_VALUE) < context.now()) {
          return holder;
        }
      }
      return holders.getFirst();
    }

    private ReadRowKeys request(LedgerState state, List<Integer> some) {
      return new ReadRowKeys(state.index(), some.stream().map(asks::get).toList(), withSeqs);
    }

    private void take(List<Integer> some, CompletableFuture<RowKeys> reply) {
      reply.thenAccept(
          keys -> {
            for (int i = 0; i < some.size(); i++) {
              put(some.get(i), keys.answers.get(i));
            }
          });
    }

    private synchronized void put(int ask, Keys keys) {
      if (answers[ask] == null) {
        answers[ask] = keys;
        if (--missing == 0) {
          result.complete(List.of(answers));
        }
      }
    }
  }
}
