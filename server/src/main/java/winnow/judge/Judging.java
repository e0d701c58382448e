package winnow.judge;

import io.micrometer.core.instrument.Gauge;
import winnow.host.Host;
import winnow.host.Loop;
import winnow.ledger.Ledger;
import winnow.order.Reports;
import winnow.store.Store;

/** One node's part in giving every row its verdict. */
public final class Judging {
  private Judging() {}

  /** Starts the shuffle, this node's key shards and, whenever it leads, their placement. */
  public static KeyLookup start(Host host, Ledger ledger, Store store, Reports reports) {
    Context context = new Context(host, ledger, reports, Tuning.of(host), host.loop("judge"));
    if (Boolean.getBoolean("winnow.judge.trace")) {
      Trace.start(context);
    }
    if (Design.CHOSEN != Design.KEYS) {
      return startRival(context, store);
    }
    KeyReader reader = new KeyReader(store);
    Loop sending = host.loop("judge-shuffle");
    Shards shards = new Shards(context);
    Lookups lookups = new Lookups(context, shards);
    Router router = new Router(context, shards::deliver);
    shards.start();
    router.start();
    lookups.start();
    new Shuffle(context, reader, router, shards, sending).start();
    new Supply(context, reader, shards).start();
    new Placer(context, host.loop("judge-placer")).start();
    Gauge.builder("winnow.judge.keys", shards::keys).register(host.meters());
    return lookups;
  }

  private static KeyLookup startRival(Context context, Store store) {
    RivalReader reader = new RivalReader(store);
    Confirmer confirmer = new Confirmer(context, store);
    RivalShards shards = new RivalShards(context, confirmer);
    RivalLookups lookups = new RivalLookups(context, shards, confirmer);
    Router router = new Router(context, shards::deliver);
    confirmer.start();
    shards.start();
    router.start();
    lookups.start();
    new RivalShuffle(context, reader, router, shards, context.host().loop("judge-shuffle")).start();
    new RivalSupply(context, reader, shards).start();
    new Placer(context, context.host().loop("judge-placer")).start();
    Gauge.builder("winnow.judge.keys", shards::keys).register(context.host().meters());
    return lookups;
  }
}
