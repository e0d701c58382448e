package winnow.cluster.time;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.TimelineCommand;
import winnow.cluster.overlay.ZoneRule;

/**
 * Moves old stamps from the ledger's state to the voters' disks. The leader drops a page from the
 * state once F + 1 voters have synced it. Each voter goes round its pages, and fetches those that
 * it lacks. A drain ends only once F + 1 voters have every page that the leaving member has. Pages
 * that are older than every row and key are forgotten, and each node then deletes their files.
 */
public final class StampKeeper {
  record Keep(StampPage page) implements Request<Boolean> {}

  record Fetch(long cluster, long page) implements Request<StampPage> {}

  /** Asks a voter whether that member has none of the first so many pages that the voter lacks. */
  record CanSpare(int member, long pages) implements Request<Boolean> {}

  record FetchAny(long cluster, List<Long> pages) implements Request<Found> {}

  /** Fails where the node cannot be sure that it lacks the page. */
  record Search(long cluster, long page) implements Request<Found> {}

  /** Empty only if the node has none of them. */
  record Found(List<StampPage> some) {}

  private static final Logger LOG = LoggerFactory.getLogger(StampKeeper.class);
  private static final long PAUSE_MILLIS = 500;
  private static final long FORGET_MILLIS = 20_000;
  private static final long CALL_MILLIS = 2_000;
  private static final int MOST_FOUND = 16;
  private static final int MOST_ASKED = 16;
  private static final int PAGES_FIRST_TIME = 256;
  private static final int PAGES_FORGOTTEN_AT_ONCE = 1024;

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final StampFiles files;
  private long deletedBefore;
  private long nextChecked;

  /** The pages below it have been looked at since this process became a voter. */
  private long checked;

  /** Those of them that are not here. */
  private final SortedSet<Long> lacked = new TreeSet<>();

  /** Pages that every member has said it lacks. */
  private final Set<Long> lost = new HashSet<>();

  private volatile boolean stocked;

  private StampKeeper(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.files = new StampFiles(host.disk());
    this.loop = host.loop("stamps");
  }

  public static StampKeeper start(Host host, Ledger ledger) {
    StampKeeper keeper = new StampKeeper(host, ledger);
    Loop loop = keeper.loop;
    AgreedTime.serve(host);
    host.network()
        .serve(Keep.class, Runnable::run, (_, keep) -> loop.submit(() -> keeper.write(keep.page)));
    host.network()
        .serve(Fetch.class, Runnable::run, (_, ask) -> loop.submit(() -> keeper.give(ask)));
    host.network()
        .serve(FetchAny.class, Runnable::run, (_, ask) -> loop.submit(() -> keeper.find(ask)));
    host.network()
        .serve(Search.class, Runnable::run, (_, ask) -> loop.submit(() -> keeper.search(ask)));
    host.network().serve(CanSpare.class, loop, (_, ask) -> keeper.canSpare(ask));
    loop.after(PAUSE_MILLIS, keeper::shelve);
    loop.after(FORGET_MILLIS, keeper::forget);
    loop.execute(keeper::check);
    return keeper;
  }

  /** False on a new voter until it has each page that is not lost. Safe from any thread. */
  public boolean hasItsPages() {
    return stocked;
  }

  /** Completes once F + 1 voters have shown that they need no page of a member's, or else fails. */
  public static CompletableFuture<?> spare(Host host, LedgerState state, int member) {
    long pages = state.timeline().pages();
    return pages == state.timeline().firstPage()
        ? CompletableFuture.completedFuture(true)
        : askVoters(host, state.cluster(), new CanSpare(member, pages));
  }

  private CompletableFuture<Boolean> canSpare(CanSpare ask) {
    if (checked < ask.pages || lacked.isEmpty()) {
      return CompletableFuture.completedFuture(checked >= ask.pages);
    }
    FetchAny fetch = new FetchAny(ledger.state().cluster().id(), List.copyOf(lacked));
    return host.network()
        .call(ask.member, fetch, CALL_MILLIS)
        .thenApplyAsync(
            found -> {
              found.some.forEach(this::write);
              return found.some.isEmpty();
            },
            loop);
  }

  private Found find(FetchAny ask) {
    return new Found(
        ask.pages.stream()
            .map(number -> read(ask.cluster, number))
            .filter(Objects::nonNull)
            .limit(MOST_FOUND)
            .toList());
  }

  /** Asks the voters in turn, and then the oldest members, who are the likeliest to have voted. */
  public static CompletableFuture<StampPage> fetch(Host host, Cluster cluster, long page) {
    List<Member> members = new ArrayList<>(cluster.unretired());
    members.removeIf(member -> !member.up());
    members.sort(
        Comparator.comparing((Member member) -> host.network().suspects(member.id()))
            .thenComparing(member -> !member.voter()));
    CompletableFuture<StampPage> found = CompletableFuture.failedFuture(missing(page));
    Fetch fetch = new Fetch(cluster.id(), page);
    for (Member member : members.subList(0, Math.min(MOST_ASKED, members.size()))) {
      found = found.exceptionallyCompose(_ -> host.network().call(member.id(), fetch, CALL_MILLIS));
    }
    return found.exceptionallyCompose(_ -> CompletableFuture.failedFuture(missing(page)));
  }

  /**
   * A page's stamps, or {@link Stamp#LOST_PAGE} if every member has said that it lacks the page.
   * Any member may have voted once, so it fails while one is silent, even one that is marked down.
   */
  public static CompletableFuture<List<Stamp>> salvage(Host host, Cluster cluster, long page) {
    return fetch(host, cluster, page)
        .thenApply(Optional::of)
        .exceptionallyCompose(_ -> searchAll(host, cluster, page))
        .thenApply(found -> found.map(StampPage::stamps).orElse(List.of(Stamp.LOST_PAGE)));
  }

  private static CompletableFuture<Optional<StampPage>> searchAll(
      Host host, Cluster cluster, long page) {
    CompletableFuture<Optional<StampPage>> found = new CompletableFuture<>();
    Search search = new Search(cluster.id(), page);
    CompletableFuture<?>[] answers =
        cluster.counted().stream()
            .map(member -> host.network().call(member.id(), search, CALL_MILLIS))
            .map(
                call ->
                    call.thenAccept(its -> its.some.forEach(p -> found.complete(Optional.of(p)))))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(answers)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                found.complete(Optional.empty());
              } else {
                found.completeExceptionally(
                    new WinnowException(
                        SqlState.UNAVAILABLE,
                        "page " + page + " of the times may be on a node that does not answer",
                        "Try again once every node is retired, or is up and can read "
                            + StampFiles.FOLDER
                            + "."));
              }
            });
    return found;
  }

  /** A node that is behind would disown a page from an entry that it has yet to apply. */
  private Found search(Search ask) {
    if (ledger.state().timeline().pages() <= ask.page) {
      throw missing(ask.page);
    }
    StampPage page = readOrFail(ask.cluster, ask.page);
    return new Found(page == null ? List.of() : List.of(page));
  }

  private static WinnowException missing(long page) {
    return new WinnowException(
        SqlState.UNAVAILABLE, "no node answers with page " + page + " of the times", "Try again.");
  }

  private void shelve() {
    LedgerState state = ledger.state();
    Timeline timeline = state.timeline();
    if (ledger.leads() && lacksFirstStamp(state)) {
      // If it fails, the stamp is still lacking at the next look.
      var _ =
          AgreedTime.ask(host, state.cluster())
              .thenCompose(now -> ledger.propose(new TimelineCommand.Tick(now)));
    }
    if (!ledger.leads() || timeline.recent().size() <= StampPage.MOST_STAMPS) {
      loop.after(PAUSE_MILLIS, this::shelve);
      return;
    }
    StampPage page =
        StampPage.of(
            state.cluster().id(),
            timeline.pages(),
            timeline.recent(),
            ledger.bookmark(state.index()));
    TimelineCommand shelve = new TimelineCommand.Shelve(page.number(), page.steps().size());
    Callbacks.on(
        loop,
        askVoters(host, state.cluster(), new Keep(page)).thenCompose(_ -> ledger.propose(shelve)),
        _ -> shelve(),
        _ -> loop.after(PAUSE_MILLIS, this::shelve));
  }

  private void forget() {
    loop.after(FORGET_MILLIS, this::forget);
    LedgerState state = ledger.state();
    if (ledger.leads() && state.releases().level() >= Timeline.FORGETTING_LEVEL) {
      // If it fails, the pages are still there at the next look.
      unneeded(state).ifPresent(ledger::propose);
    }
    long firstPage = state.timeline().firstPage();
    if (firstPage > deletedBefore) {
      try {
        files.deleteBefore(firstPage);
        deletedBefore = firstPage;
      } catch (UncheckedIOException failure) {
        LOG.warn("Old times stay for now: {}", failure.getMessage());
      }
    }
  }

  /** A page that this node lacks goes with a later one. */
  private Optional<TimelineCommand.Forget> unneeded(LedgerState state) {
    Timeline timeline = state.timeline();
    long neededSeq = TimelineCommand.Forget.firstNeededSeq(state);
    // A backup's folder knows its cluster's history by the stamps of its last run.
    long keptMillis = host.wallMillis() - host.settings().getLong(Setting.EXPIRY_TIMES_MILLIS);
    Optional<TimelineCommand.Forget> found = Optional.empty();
    long end = Math.min(timeline.pages(), timeline.firstPage() + PAGES_FORGOTTEN_AT_ONCE);
    for (long number = timeline.firstPage(); number < end; number++) {
      StampPage page = read(state.cluster().id(), number);
      if (page != null) {
        Stamp last = page.stamps().getLast();
        if (last.endSeq() > neededSeq || last.lastMillis() > keptMillis) {
          break;
        }
        found = Optional.of(new TimelineCommand.Forget(number + 1, last.endSeq()));
      }
    }
    return found;
  }

  /** Times count from the first table, an upgrade or a restore, even if no row follows. */
  private static boolean lacksFirstStamp(LedgerState state) {
    List<Stamp> recent = state.timeline().recent();
    return Restoration.running(state.catalog()) == null
        && (recent.isEmpty()
            ? !state.catalog().tables().isEmpty()
            : recent.getLast().endSeq() < state.order().numbered());
  }

  /**
   * Completes once F + 1 have said yes, in as many zones as the {@link ZoneRule} asks, or else
   * fails.
   */
  private static CompletableFuture<Boolean> askVoters(
      Host host, Cluster cluster, Request<Boolean> request) {
    CompletableFuture<Boolean> kept = new CompletableFuture<>();
    ZoneRule rule = ZoneRule.of(cluster);
    Set<Integer> agreed = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int voter : cluster.voters()) {
      calls.add(
          host.network()
              .call(voter, request, CALL_MILLIS)
              .thenApply(
                  yes -> yes && agreed.add(voter) && rule.isSafeOn(agreed) && kept.complete(true)));
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (_, _) ->
                kept.completeExceptionally(
                    new WinnowException(
                        SqlState.UNAVAILABLE, "too few voters have the pages of times")));
    return kept;
  }

  /** New pages are checked at once, and old ones again at one for each pause. */
  private void check() {
    LedgerState state = ledger.state();
    long pages = state.timeline().pages();
    long firstPage = state.timeline().firstPage();
    if (pages == firstPage || !state.cluster().voters().contains(ledger.self())) {
      checked = firstPage;
      lacked.clear();
      lost.clear();
      stocked = pages == firstPage;
      loop.after(PAUSE_MILLIS, this::check);
      return;
    }
    checked = Math.max(checked, firstPage);
    lacked.headSet(firstPage).clear();
    long cluster = state.cluster().id();
    for (int i = 0;
        i < PAGES_FIRST_TIME && checked < pages && read(cluster, checked) != null;
        i++) {
      checked++;
    }
    boolean first = checked < pages;
    stocked |= !first && lost.containsAll(lacked);
    long number = first ? checked++ : nextToCheck(firstPage, pages);
    CompletableFuture<Boolean> sound = CompletableFuture.completedFuture(true);
    if (read(cluster, number) != null && isOnDisk(cluster, number)) {
      lacked.remove(number);
    } else {
      lacked.add(number);
      sound =
          fetch(host, state.cluster(), number)
              .exceptionallyComposeAsync(failure -> searchFor(number, failure), loop)
              .thenApplyAsync(this::write, loop);
    }
    Callbacks.on(
        loop,
        sound,
        _ -> loop.after(first ? 1 : PAUSE_MILLIS, this::check),
        failure -> {
          LOG.warn("Page {} of {} is lacking: {}", number, StampFiles.FOLDER, failure.getMessage());
          nextChecked = first ? Math.min(nextChecked, number - firstPage) : nextChecked;
          loop.after(PAUSE_MILLIS, this::check);
        });
  }

  /** A new voter goes round only the pages that it still waits for. */
  private long nextToCheck(long firstPage, long pages) {
    List<Long> awaited =
        stocked ? List.of() : lacked.stream().filter(page -> !lost.contains(page)).toList();
    long turn = nextChecked++;
    return awaited.isEmpty()
        ? firstPage + turn % (pages - firstPage)
        : awaited.get(Math.floorMod(turn, awaited.size()));
  }

  /** A new voter does not wait for a page that is lost, which takes every member's word. */
  private CompletableFuture<StampPage> searchFor(long number, Throwable unfetched) {
    Cluster cluster = ledger.state().cluster();
    if (stocked || lost.contains(number) || !cluster.missing().isEmpty()) {
      return CompletableFuture.failedFuture(unfetched);
    }
    return searchAll(host, cluster, number)
        .thenApplyAsync(
            found -> {
              if (found.isEmpty()) {
                lost.add(number);
              }
              return found.orElseThrow(() -> missing(number));
            },
            loop);
  }

  private StampPage give(Fetch ask) {
    StampPage page = read(ask.cluster, ask.page);
    if (page == null) {
      throw missing(ask.page);
    }
    return page;
  }

  private @Nullable StampPage read(long cluster, long number) {
    try {
      return readOrFail(cluster, number);
    } catch (UncheckedIOException | WinnowException unreadable) {
      return null;
    }
  }

  private boolean isOnDisk(long cluster, long number) {
    try {
      return files.readUncached(cluster, number, this::isOfThisHistory) != null;
    } catch (UncheckedIOException | WinnowException unreadable) {
      return false;
    }
  }

  private @Nullable StampPage readOrFail(long cluster, long number) {
    return files.read(cluster, number, this::isOfThisHistory);
  }

  private boolean isOfThisHistory(StampPage page) {
    return ledger.includes(page.source());
  }

  private boolean write(StampPage page) {
    files.write(page, ledger.state().releases().level() < Timeline.FORGETTING_LEVEL);
    lacked.remove(page.number());
    return true;
  }
}
