package winnow.verdict.shard;

import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.Routes;
import winnow.rows.store.Store;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.Sought;
import winnow.verdict.index.Supersessions;
import winnow.verdict.round.Reports;

/** One node's part in giving every row its verdict. */
public final class Judging implements KeyLookup {
  private final Shards shards;
  private final Lookups lookups;
  private final Reports offers;
  private final SupersessionReads supersessions;

  private Judging(Shards shards, Lookups lookups, SupersessionReads supersessions, Reports offers) {
    this.offers = offers;
    this.supersessions = supersessions;
    this.shards = shards;
    this.lookups = lookups;
  }

  /** Starts the shuffle, this node's key shards and, whenever it leads, their placement. */
  public static Judging start(
      Host host, Ledger ledger, Store store, DiskRoom room, Reports reports) {
    ShardContext context =
        new ShardContext(
            host,
            ledger,
            new Routes(host, ledger),
            reports,
            Tuning.of(host),
            room,
            host.lightLoop("judge"),
            host.loop("judge-small"));
    KeyReader reader = new KeyReader(store);
    Loop sending = host.loop("judge-shuffle");
    Shards shards = new Shards(context);
    Lookups lookups = new Lookups(context, shards);
    Router router = new Router(context, shards::deliver, shards::roundMillis);
    shards.start();
    router.start();
    lookups.start();
    KeySplitter splitter = new KeySplitter(context, reader);
    new Shuffle(context, splitter, router, shards, sending).start();
    new KeySupply(context, reader, shards).start();
    new Rechecker(context, shards).start();
    Loop placing = host.loop("judge-placer");
    new Placer(context, placing).start();
    new LostKeys(context).listen(placing);
    Gauge.builder("winnow.judge.keys", shards::keys).register(host.meters());
    return new Judging(
        shards,
        lookups,
        SupersessionReads.start(context, shards),
        new KeyOffers(context, splitter, sending));
  }

  /** The way to the leader for this node's writer, which adds the keys to small reports. */
  public Reports writersReports() {
    return offers;
  }

  /** This node's open ones. */
  public List<KeyIndex> indexes() {
    return shards.indexes();
  }

  /**
   * How many of this node's copies have not reached the watermark since they were opened, or are
   * short of this number.
   */
  public CompletableFuture<Integer> lackedRanges(long seq) {
    return shards.lackedRanges(seq);
  }

  @Override
  public CompletableFuture<Winners> find(
      LedgerState state, long watermark, long table, BytesColumn keys, Sought sought) {
    return lookups.find(state, watermark, table, keys, sought);
  }

  @Override
  public CompletableFuture<?> supersessions(
      Supersessions.Selector wanted, Executor executor, Consumer<Supersessions> parts) {
    return supersessions.read(wanted, executor, parts);
  }
}
