package winnow.verdict.shard;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.KeyMap;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.Supersessions;
import winnow.verdict.index.Supersessions.Selector;
import winnow.verdict.shard.Messages.ReadSupersessions;
import winnow.verdict.shard.Messages.SupersessionPart;

/** Both ends of a read of supersessions. Ranges that have the same copies are asked as one. */
final class SupersessionReads {
  /** The answers that one read awaits at a time have about so many in all. */
  private static final int MOST_UNDER_WAY = 1 << 16;

  private static final int LEAST_PER_ANSWER = 1 << 10;
  private static final long HEDGE_MILLIS = 100;
  private static final long LEDGER_LAG_MILLIS = 4000;

  /** Longer stretches have their own thread, so that they hold up no live read. */
  private static final long SHORT_STRETCH = 1 << 21;

  private final ShardContext context;
  private final Shards shards;
  private final Loop loop;
  private final Loop bulk;
  private final OwnAnswers own;
  private volatile @Nullable KeyLayout layout;

  private SupersessionReads(ShardContext context, Shards shards) {
    this.context = context;
    this.shards = shards;
    this.loop = context.host().loop("supersessions");
    this.bulk = context.host().loop("supersessions-bulk");
    this.own = new OwnAnswers(context, "supersessions-races");
  }

  static SupersessionReads start(ShardContext context, Shards shards) {
    SupersessionReads reads = new SupersessionReads(context, shards);
    context.network().serve(ReadSupersessions.class, reads.loop, (_, ask) -> reads.answerSoon(ask));
    return reads;
  }

  /** See {@link KeyLookup#supersessions}. */
  CompletableFuture<?> read(Selector wanted, Executor executor, Consumer<Supersessions> parts) {
    KeyMap map = context.ledger().state().keyMap();
    KeyLayout known = layout;
    known = known != null && known.map().version() == map.version() ? known : new KeyLayout(map);
    layout = known;
    int most = Math.max(LEAST_PER_ANSWER, MOST_UNDER_WAY / known.crews().size());
    return CompletableFuture.allOf(
        known.crews().stream()
            .map(
                crew ->
                    readOn(
                        new ReadSupersessions(rangesOf(crew, map), wanted, most), executor, parts))
            .toArray(CompletableFuture[]::new));
  }

  private static List<HashRange> rangesOf(KeyLayout.Crew crew, KeyMap map) {
    return Arrays.stream(crew.ranges())
        .mapToObj(map.ranges()::get)
        .map(range -> new HashRange(range.from(), range.to()))
        .toList();
  }

  private CompletableFuture<Boolean> readOn(
      ReadSupersessions ask, Executor executor, Consumer<Supersessions> parts) {
    long place = ask.ranges().getFirst().from();
    return new CopyRace<>(
            context, own, place, ask, () -> answerSoon(ask), _ -> HEDGE_MILLIS, _ -> {})
        .start()
        .thenCompose(part -> onceKnown(part, ask.wanted().table()))
        .thenComposeAsync(
            part -> {
              parts.accept(part);
              Selector rest = ask.wanted().between(part.endSeq(), ask.wanted().untilSeq());
              return rest.fromSeq() == rest.untilSeq()
                  ? CompletableFuture.completedFuture(true)
                  : readOn(new ReadSupersessions(ask.ranges(), rest, ask.most()), executor, parts);
            },
            executor);
  }

  /** This node must know that keys are spent before it uses an answer that lacks them. */
  private CompletableFuture<Supersessions> onceKnown(SupersessionPart part, long table) {
    return context
        .ledger()
        .await(state -> SpentKeys.endSeq(state, table) >= part.spentSeq(), LEDGER_LAG_MILLIS)
        .thenApply(_ -> part.found());
  }

  private CompletableFuture<SupersessionPart> answerSoon(ReadSupersessions ask) {
    boolean isShort = ask.wanted().untilSeq() - ask.wanted().fromSeq() <= SHORT_STRETCH;
    return CompletableFuture.supplyAsync(() -> answer(ask), isShort ? loop : bulk);
  }

  /** A shard of a wider range adds those of the rest of it, which are just as true. */
  private SupersessionPart answer(ReadSupersessions ask) {
    Selector wanted = ask.wanted();
    Supersessions.Builder found = new Supersessions.Builder();
    for (HashRange range : ask.ranges()) {
      KeyIndex index = shards.furthest(range);
      if (index == null || index.judged() < wanted.untilSeq()) {
        throw new WinnowException(SqlState.UNAVAILABLE, "a key shard is behind the watermark");
      }
      long endSeq =
          index.supersessions(wanted, Math.ceilDiv(ask.most(), ask.ranges().size()), found);
      wanted = wanted.between(wanted.fromSeq(), endSeq);
    }
    Shards.requireIndexed(context.ledger().state(), wanted.table());
    return new SupersessionPart(
        found.build(wanted.untilSeq()), SpentKeys.endSeq(context.ledger().state(), wanted.table()));
  }
}
