package winnow.door.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.base.bucket.ObjectStore;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.row.Table;
import winnow.cluster.ledger.AwaitedFolder;
import winnow.cluster.ledger.BucketLosses;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StorageCommand;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.door.backup.BackupCut;
import winnow.door.backup.CutPoint;
import winnow.door.backup.SavedStamps;
import winnow.door.bucket.SavedItem.Piece;

/**
 * One try at the next checkpoint. It starts from what the bucket has, so it does not matter how an
 * earlier try ended, or on which node. Each step may be left out or repeated without harm, as long
 * as none begins before the one before has succeeded.
 */
final class CheckpointTry {
  private static final int PAGE_ITEMS = 256;
  private static final int TABLES_AT_ONCE = 1000;

  private final PieceUploads.Context context;
  private final Host host;
  private final Ledger ledger;
  private final Storage storage;
  private final ObjectStore bucket;
  private final CheckpointChain chain;

  CheckpointTry(PieceUploads.Context context, Storage storage, ObjectStore bucket) {
    this.context = context;
    this.storage = storage;
    this.bucket = bucket;
    host = context.host();
    ledger = context.ledger();
    chain = new CheckpointChain(bucket);
  }

  /** A checkpoint that the ledger has recorded, and the state that it was cut from. */
  record Recorded(StoredCheckpoint checkpoint, LedgerState cut) {}

  CompletableFuture<Recorded> run(Supplier<CompletableFuture<?>> settleTimes) {
    return then(
        context.persist(() -> chain.ownEnd(ledger, storage.last().number())),
        end -> {
          Restoration.requireNone(ledger.state().catalog());
          long millis = host.wallMillis();
          CompletableFuture<LedgerState> cut =
              then(settleTimes.get(), _ -> new CutPoint(ledger).betweenTransactionsOf(_ -> true));
          return then(
                  then(cut, state -> save(end, state, millis)),
                  outcome -> publish(outcome, cut.resultNow()))
              .thenApply(checkpoint -> new Recorded(checkpoint, cut.resultNow()));
        });
  }

  private CompletableFuture<CheckpointPlan.Outcome> save(
      CheckpointChain.End end, LedgerState cut, long millis) {
    Restoration.requireNone(cut.catalog());
    CheckpointPlan plan = new CheckpointPlan(end.sound(), cut);
    var occasion = new PieceHolder.Occasion(storage.id(), cut.order().numbered());
    CompletableFuture<List<Piece>> uploaded =
        then(
            plan.wanted(new Volumes(host, ledger)),
            wanted -> PieceUploads.run(context, occasion, wanted, this::isNeeded));
    CompletableFuture<List<SavedItem>> times =
        then(uploaded, _ -> saveTimes(cut, end.sound().cut().stampPages()));
    BucketScrub scrub = new BucketScrub(context, bucket, occasion, cut, this::isNeeded);
    CompletableFuture<String> unscrubbed =
        then(times, _ -> scrub.after(end.sound(), uploaded.resultNow()));
    return then(unscrubbed, _ -> scrub.confirm(uploaded.resultNow()))
        .thenApplyAsync(
            _ ->
                plan.finish(
                    end.number() + 1,
                    ledger.bookmark(cut.index()),
                    millis,
                    uploaded.resultNow(),
                    times.resultNow(),
                    unscrubbed.resultNow(),
                    pageItems()),
            context.loop());
  }

  /** Tests that make volumes small get small pages too. */
  private int pageItems() {
    return Math.min(PAGE_ITEMS, host.settings().getInt(Setting.STORE_VOLUME_SEGMENTS));
  }

  private boolean isNeeded() {
    return ledger.leads() && Storage.idIn(ledger.state()) == storage.id();
  }

  private CompletableFuture<List<SavedItem>> saveTimes(LedgerState cut, long savedPages) {
    List<Long> starts = new ArrayList<>();
    long pages = cut.timeline().pages();
    for (long from = savedPages; from < pages; from += SavedStamps.MAX_PAGES) {
      starts.add(from);
    }
    return inTurn(
        starts,
        from -> {
          long to = Math.min(pages, from + SavedStamps.MAX_PAGES);
          return then(
                  SavedStamps.of(host, cut, from, to),
                  stamps -> write(HashedObjects.TIMES, stamps.seal()))
              .thenApply(hash -> new SavedItem.StampPages(from, to, hash));
        });
  }

  private CompletableFuture<StoredCheckpoint> publish(
      CheckpointPlan.Outcome outcome, LedgerState cut) {
    StoredCheckpoint next = outcome.checkpoint();
    var paged = inTurn(outcome.pages(), page -> write(HashedObjects.PAGES, page));
    var written = then(paged, _ -> context.persist(() -> chain.append(next).thenApply(_ -> next)));
    var recorded =
        then(
            written,
            _ -> ledger.propose(new StorageCommand.NoteCheckpoint(storage.id(), next.summary())));
    return then(recorded, _ -> letRowsExpire(next.cut(), BucketLosses.noneSince(cut.catalog())))
        .thenApply(_ -> next);
  }

  private CompletableFuture<String> write(HashedObjects kind, byte[] content) {
    return context.persist(() -> kind.write(bucket, content));
  }

  /** Only for the tables that wait, so that the others' catalog does not change each minute. */
  private CompletableFuture<?> letRowsExpire(BackupCut cut, Premise isTrusted) {
    Catalog now = ledger.state().catalog();
    List<Long> waiting = new ArrayList<>();
    for (Table saved : cut.tables()) {
      Table table = now.table(saved.id());
      if (table != null
          && TableLifetime.waitsForBackup(table)
          && now.objects().lifetimeOf(table.id()).backedUp() < cut.watermark()) {
        waiting.add(table.id());
      }
    }
    return inTurn(
        Lists.partition(waiting, TABLES_AT_ONCE),
        some -> {
          var note = new LifetimeCommand.NoteBackup(List.copyOf(some), cut.watermark());
          return AwaitedFolder.note(
              ledger, new Command.Provided(List.of(isTrusted), note), AwaitedFolder.BUCKET, false);
        });
  }

  private <T, R> CompletableFuture<List<R>> inTurn(
      List<T> all, Function<T, CompletableFuture<R>> step) {
    List<R> results = new ArrayList<>();
    CompletableFuture<?> done = completedFuture(true);
    for (T one : all) {
      done = then(done, _ -> step.apply(one).thenApply(results::add));
    }
    return done.thenApply(_ -> results);
  }

  /** Futures complete on the ledger's and the links' threads, which must not do this work. */
  private <T, R> CompletableFuture<R> then(
      CompletableFuture<T> first, Function<T, CompletableFuture<R>> next) {
    return first.thenComposeAsync(next, context.loop());
  }
}
