package winnow.cluster.time;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.BackgroundFile;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.TimelineCommand;

/**
 * The time of day for stamps: the median of the voters' clocks. Stamps never fall, so one wrong
 * time would stop them until it had come. Therefore a time is taken only from enough answers to
 * outweigh any minority of wrong clocks. Until the next such answers the monotonic clock carries it
 * on, and before the first there is no time.
 */
public final class AgreedTime {

  /** For a voter's own clock. */
  record Ask() implements Request<Long> {}

  /** For the time that a voter carries on, which may be {@link Timeline#UNKNOWN_TIME}. */
  record AskKept() implements Request<Long> {}

  /** Bounds on the time of day less this node's monotonic clock. */
  record Offset(long least, long most) {}

  private static final long POLL_MILLIS = 2_000;
  private static final long SEARCH_MILLIS = 100;
  private static final long CALL_MILLIS = 500;

  private static final Envelope<ShownTimes.Kept> SHOWN =
      new Envelope<>("shown times", 2, ShownTimes.Kept.class);

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final ShownTimes shown = new ShownTimes(POLL_MILLIS + CALL_MILLIS);
  private final BackgroundFile<ShownTimes.Kept> shownFile;
  private Loop.Timer nextPoll = () -> {};
  private Runnable onJump = () -> {};
  private @Nullable Cluster observed;
  private boolean wasWritten = true;

  /** This node's own clock less its monotonic one, at the last poll. */
  private long ownOffsetMillis;

  /** From the monotonic clock, so that a jump between two polls changes nothing. */
  private volatile long offsetMillis = Timeline.UNKNOWN_TIME;

  /** Keeps the time for as long as this node is a voter, and so may come to lead. */
  public AgreedTime(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    shownFile = new BackgroundFile<>(host, "ledger/times", SHOWN);
    shownFile.read().ifPresent(shown::recall);
    host.network()
        .serve(AskKept.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(millis()));
    ledger.replica().subscribe(Runnable::run, this::observe);
  }

  static void serve(Host host) {
    host.network()
        .serve(
            Ask.class,
            Runnable::run,
            (_, _) -> CompletableFuture.completedFuture(host.wallMillis()));
  }

  /** Asks the voters for a time that has come, or {@link Timeline#UNKNOWN_TIME}. It never fails. */
  public static CompletableFuture<Long> ask(Host host, Cluster cluster) {
    return ask(host, cluster, Offset::least);
  }

  /** The same, for the latest time that it can be. */
  public static CompletableFuture<Long> askLatest(Host host, Cluster cluster) {
    return ask(host, cluster, Offset::most);
  }

  private static CompletableFuture<Long> ask(
      Host host, Cluster cluster, ToLongFunction<Offset> bound) {
    if (cluster.voters().isEmpty()) {
      return CompletableFuture.completedFuture(host.wallMillis());
    }
    CompletableFuture<Long> time = new CompletableFuture<>();
    Consumer<Offset> found = offset -> time.complete(host.nowMillis() + bound.applyAsLong(offset));
    var _ =
        search(host, cluster, found, time::isDone)
            .thenRun(() -> time.complete(Timeline.UNKNOWN_TIME));
    return time;
  }

  /** The time of day now, or {@link Timeline#UNKNOWN_TIME}. */
  public long millis() {
    return at(host.nowMillis());
  }

  /** The time of day at a reading of the monotonic clock, or {@link Timeline#UNKNOWN_TIME}. */
  public long at(long nowMillis) {
    long offset = offsetMillis;
    return offset == Timeline.UNKNOWN_TIME ? Timeline.UNKNOWN_TIME : nowMillis + offset;
  }

  public ShownTimes shown() {
    return shown;
  }

  /** Sets what runs on the loop after the agreed time has jumped. */
  void onJump(Runnable action) {
    onJump = action;
  }

  /** For the loop. The median goes back only with some voter's clock, and that one asks at once. */
  void watchOwnClock() {
    if (offsetMillis != Timeline.UNKNOWN_TIME
        && ownOffsetMillis - (host.wallMillis() - host.nowMillis()) > Timeline.GRAIN_MILLIS) {
      poll();
    }
  }

  private void observe(LedgerState state) {
    Cluster before = observed;
    observed = state.cluster();
    if (before == null || (before != observed && !before.voters().equals(observed.voters()))) {
      loop.execute(this::poll);
    }
  }

  private void poll() {
    Cluster cluster = ledger.state().cluster();
    boolean keeps = ledger.leads() || cluster.voters().contains(ledger.self());
    ownOffsetMillis = host.wallMillis() - host.nowMillis();
    nextPoll.cancel();
    nextPoll =
        loop.after(
            keeps && offsetMillis == Timeline.UNKNOWN_TIME ? SEARCH_MILLIS : POLL_MILLIS,
            this::poll);
    if (!keeps) {
      offsetMillis = Timeline.UNKNOWN_TIME;
      return;
    }
    var _ =
        search(host, cluster, this::adopt, () -> offsetMillis != Timeline.UNKNOWN_TIME)
            .thenRunAsync(this::keepIfIdle, loop);
  }

  /** Moves no further than it must, so that a slow answer does not spoil what a quick one told. */
  private synchronized void adopt(Offset bounds) {
    boolean jumped =
        offsetMillis != Timeline.UNKNOWN_TIME && shown.follow(host.nowMillis(), bounds);
    if (offsetMillis == Timeline.UNKNOWN_TIME) {
      shown.begin(host.nowMillis(), bounds);
    }
    long guess =
        offsetMillis == Timeline.UNKNOWN_TIME ? host.wallMillis() - host.nowMillis() : offsetMillis;
    offsetMillis = Math.clamp(guess, bounds.least, bounds.most);
    if (jumped) {
      loop.execute(() -> onJump.run());
    }
  }

  /** While rows arrive, the stamps tell how far the clocks have come. */
  private void keepIfIdle() {
    long millis = millis();
    if (millis != Timeline.UNKNOWN_TIME
        && !shownFile.isWriting()
        && millis - Timeline.GRAIN_MILLIS > ledger.state().timeline().clockMillis()) {
      var _ = shownFile.keep(shown.kept()).thenAcceptAsync(this::kept, loop);
    }
  }

  /**
   * An idle leader whose disk has died would stay in office, and so the first witness of voters for
   * which it cannot vouch. An entry that changes nothing tries its log.
   */
  private void kept(boolean written) {
    if (!written && wasWritten && ledger.leads()) {
      var _ = ledger.propose(new TimelineCommand.Tick(Timeline.UNKNOWN_TIME));
    }
    wasWritten = written;
  }

  /** Asks the voters' clocks, and if the time is still not known, for one that they carry on. */
  private static CompletableFuture<Void> search(
      Host host, Cluster cluster, Consumer<Offset> found, BooleanSupplier known) {
    return askClocks(host, cluster, found)
        .thenCompose(
            _ ->
                known.getAsBoolean()
                    ? CompletableFuture.completedFuture(null)
                    : askEach(host, cluster, new AskKept(), found));
  }

  /** Reports the time after each answer, once they are enough to tell it. */
  private static CompletableFuture<Void> askClocks(
      Host host, Cluster cluster, Consumer<Offset> found) {
    List<Offset> answers = new ArrayList<>();
    int voters = cluster.voters().size();
    return askEach(
        host,
        cluster,
        new Ask(),
        answer -> {
          synchronized (answers) {
            answers.add(answer);
            Offset agreed = agreed(answers, voters / 2);
            if (agreed != null) {
              found.accept(agreed);
            }
          }
        });
  }

  /** One more than {@code wrong} clocks on either side include a right one, which bounds it. */
  private static @Nullable Offset agreed(List<Offset> answers, int wrong) {
    if (answers.size() <= wrong) {
      return null;
    }
    long[] least = answers.stream().mapToLong(Offset::least).sorted().toArray();
    long[] most = answers.stream().mapToLong(Offset::most).sorted().toArray();
    Offset bounds = new Offset(least[least.length - 1 - wrong], most[wrong]);
    long travelMillis = answers.stream().mapToLong(one -> one.most - one.least).max().orElseThrow();
    return bounds.most - bounds.least <= Timeline.GRAIN_MILLIS + travelMillis ? bounds : null;
  }

  /** An answer that this node took too long to see, as across a pause, tells nothing. */
  private static CompletableFuture<Void> askEach(
      Host host, Cluster cluster, Request<Long> request, Consumer<Offset> answered) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int voter : cluster.voters()) {
      long sentMillis = host.nowMillis();
      calls.add(
          host.network()
              .call(voter, request, CALL_MILLIS)
              .thenAccept(
                  millis -> {
                    long now = host.nowMillis();
                    if (millis != Timeline.UNKNOWN_TIME && now - sentMillis <= CALL_MILLIS) {
                      answered.accept(new Offset(millis - now, millis - sentMillis));
                    }
                  }));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }
}
