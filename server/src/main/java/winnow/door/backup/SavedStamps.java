package winnow.door.backup;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OldStamp;
import winnow.cluster.ledger.RestorationCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.TimelineCommand;
import winnow.cluster.time.StampKeeper;

/** A stretch of the timeline, by which a time gives the same watermark after a restore. */
public record SavedStamps(List<Stamp> stamps) {
  public static final Envelope<SavedStamps> FORMAT =
      new Envelope<>("backup stamps", 2, SavedStamps.class);
  private static final Envelope<Version1> FORMAT_1 =
      new Envelope<>("backup stamps", 1, Version1.class);
  public static final int MAX_PAGES = 32;

  private static final int STAMPS_AT_ONCE = 1000;
  private static final int MOST_IN_STATE = 5000;
  private static final long SHELVE_MILLIS = 20_000;

  record Version1(List<OldStamp> stamps) {}

  /** The pages {@code [from, to)}, of those that have left the ledger's state. */
  public static CompletableFuture<SavedStamps> of(
      Host host, LedgerState state, long from, long to) {
    if (to > state.timeline().pages() || to - from > MAX_PAGES) {
      throw new WinnowException(SqlState.INVALID_PARAMETER, "these pages of stamps cannot be read");
    }
    List<Stamp> stamps = new ArrayList<>();
    CompletableFuture<?> read = CompletableFuture.completedFuture(true);
    for (long page : LongStream.range(from, to).toArray()) {
      read =
          read.thenCompose(
                  _ ->
                      page < state.timeline().firstPage()
                          ? CompletableFuture.completedFuture(List.of(Stamp.LOST_PAGE))
                          : StampKeeper.salvage(host, state.cluster(), page))
              .thenApply(stamps::addAll);
    }
    return read.thenApply(_ -> new SavedStamps(stamps));
  }

  /** In the oldest format that can hold them, so that earlier releases go on reading it. */
  public byte[] seal() {
    List<OldStamp> old = OldStamp.of(stamps);
    return old == null ? FORMAT.seal(this) : FORMAT_1.seal(new Version1(old));
  }

  public int lostPages() {
    return Collections.frequency(stamps, Stamp.LOST_PAGE);
  }

  /** Adds them after those that the cluster has, as fast as its leader moves them to disk. */
  public void restore(Ledger ledger, String backup) {
    List<Stamp> storable =
        ledger.state().releases().level() < Stamp.TIMED_BLIND_LEVEL
            ? stamps.stream().map(Stamp::withoutTimeIfBlind).toList()
            : stamps;
    for (List<Stamp> some : Lists.partition(storable, STAMPS_AT_ONCE)) {
      WinnowException.await(
          ledger.await(state -> state.timeline().recent().size() <= MOST_IN_STATE, SHELVE_MILLIS));
      var step = new RestorationCommand.Within(backup, new TimelineCommand.Import(some));
      WinnowException.await(CatalogRefill.propose(ledger, step));
    }
  }
}
