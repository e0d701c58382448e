package winnow.query.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.View;
import winnow.cluster.overlay.Routes;
import winnow.query.engine.kept.GroupKeepers;
import winnow.query.engine.kept.GroupMessages;
import winnow.query.engine.kept.GroupPositions;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.ViewLayouts;
import winnow.query.engine.kept.WantedGroups;
import winnow.query.exec.Streams;
import winnow.query.exec.Typing;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ReadPlan;

/**
 * What a plan makes of each page of kept groups, on a coordinator. Pages come in the order of their
 * positions. So if a keeper fails, another goes on from the last page, or else the table does.
 */
final class KeptRows implements Batches {
  static final long CALL_TIMEOUT_MILLIS = 60_000;
  static final long LOOK_MILLIS = 250;
  private static final long LEDGER_WAIT_MILLIS = 2000;
  private static final int MAX_PAGES_AHEAD = 8;
  private static final long PAGE_BYTES = 2 << 20;
  private static final long STORED_ROWS_PER_PAGE = 12_000;
  private static final int MAX_REOPENINGS = 2;

  /**
   * What is read.
   *
   * @param onKeys with {@code wanted} and {@code page}, as in {@link GroupMessages.Open}
   */
  record Asked(ViewLayouts.Entry view, Expr onKeys, WantedGroups wanted, Plan page) {
    Asked with(Plan otherPage) {
      return new Asked(view, onKeys, wanted, otherPage);
    }
  }

  private final Query query;
  private final Asked asked;
  private final Network network;
  private final Reservation memory;
  private final ArrayDeque<CompletableFuture<GroupMessages.Fetched>> ahead = new ArrayDeque<>();
  private final List<Integer> keepers;

  private Batches rows = Batches.of(List.of());
  private GroupMessages.@Nullable Opened read;
  private int keeper = Network.NOBODY;
  private int pagesAsked;
  private int pagesAhead = 1;
  private int reopenings;
  private boolean taken;
  private boolean missed;
  private boolean passedOver;

  /** All groups before this position are in {@link #rows}, or were. */
  private long reached;

  KeptRows(Query query, Asked asked) {
    this.query = query;
    this.asked = asked;
    network = query.shared().network();
    memory = query.execution().scratch().reserve();
    keepers = new ArrayList<>(asked.view.keepers());
  }

  /** A state that has reached a watermark which another node has seen. */
  static LedgerState stateAt(Ledger ledger, long watermark) {
    LedgerState state = ledger.state();
    return state.watermark() >= watermark
        ? state
        : WinnowException.await(
            ledger.await(later -> later.watermark() >= watermark, LEDGER_WAIT_MILLIS));
  }

  /** These rows, or the same anew if an operator has them already, as in a recursive query. */
  KeptRows fromStart() {
    if (!taken) {
      taken = true;
      return this;
    }
    return new KeptRows(query, asked);
  }

  Asked asked() {
    return asked;
  }

  /** About how many stored rows are left to read, once it is open. */
  long storedRows() {
    return read == null ? 0 : read.pageEnds().length * STORED_ROWS_PER_PAGE;
  }

  /** Ends a read that is not worth going on with. */
  void passOver() {
    passedOver = true;
    close();
  }

  /** For EXPLAIN. */
  String source() {
    if (passedOver) {
      return "computed from the table, which is cheaper than adding up the groups";
    } else if (missed) {
      return "computed from the table, since no node keeps the groups at this watermark";
    }
    return "kept groups"
        + (keeper == Network.NOBODY ? "" : " on node " + keeper)
        + (KeptPlans.isLookup(asked) ? ", by their first key" : "")
        + ", from "
        + name();
  }

  /** A view that the user may not see goes unnamed. */
  private String name() {
    long id = asked.view.id();
    View view = query.context().shown().apply(query.state().catalog()).views().get(id);
    return view != null
        ? "materialized view " + Identifiers.quote(view.name())
        : asked.view.isLearnt() ? "learnt projection " + -id : "a projection";
  }

  /**
   * Says whether a keeper has the groups.
   *
   * @param mayMove whether the query may go on to a later watermark that the keeper is at
   */
  boolean open(boolean mayMove) {
    ReadPlan.requireReadable(query.state(), query.watermark(), asked.view.layout().shown().table());
    Cluster cluster = query.state().cluster();
    keepers.sort(Comparator.comparing(cluster::lags));
    boolean opened = openAtKeeper(mayMove);
    missed |= !opened;
    return opened;
  }

  private boolean openAtKeeper(boolean mayMove) {
    GroupMessages.Open open =
        new GroupMessages.Open(
            GroupKeepers.nameOf(asked.view.layout(), 0, 1, query.state()),
            mayMove,
            asked.wanted.from(reached),
            asked.onKeys,
            query.fragment(asked.page, List.of()),
            asked.view.id() == ViewLayouts.NO_VIEW ? asked.view.layout().shown() : null);
    try (MemoryPool.Claim room = query.shared().firstPages().claim(0);
        KeeperRace race = new KeeperRace(network, this::seemsUp)) {
      room.resize(GroupMessages.SMALL_PAGE_BYTES);
      KeeperRace.Winner first = race.run(keepers, open);
      if (first == null) {
        return false;
      }
      keeper = first.keeper();
      Collections.rotate(keepers, -keepers.indexOf(keeper));
      GroupMessages.Opened opened = first.opened();
      read = opened;
      pagesAsked = 0;
      if (opened.watermark() == query.watermark() || query.moveTo(opened.watermark())) {
        take(opened.rows(), opened.pageEnds().length == 0 ? GroupPositions.END : reached);
        return true;
      }
    }
    endRead();
    return openAtKeeper(false);
  }

  private void take(List<Batch> page, long end) {
    memory.require(
        ahead.size() * PAGE_BYTES + page.stream().mapToLong(Vectors::heapBytes).sum(),
        "a page of groups");
    rows = Batches.of(page);
    reached = end;
  }

  /** Null if the keeper refuses, fails or seems to be gone. */
  private <T> @Nullable T answer(CompletableFuture<T> call) {
    CompletableFuture<Boolean> ended = call.handle((_, _) -> true);
    while (!ended.isDone() && seemsUp(keeper)) {
      WinnowException.await(
          ended.copy().completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS));
    }
    return call.state() == Future.State.SUCCESS ? call.resultNow() : null;
  }

  private boolean seemsUp(int node) {
    return Routes.seemsUp(query.shared().ledger().state().cluster(), network, node);
  }

  @Override
  public @Nullable Batch next() {
    Batch batch;
    while ((batch = rows.next()) == null && reached < GroupPositions.END) {
      if (read != null) {
        fetch(read);
      } else if (reopenings++ >= MAX_REOPENINGS || !open(false)) {
        computeRest();
      }
    }
    if (batch == null) {
      close();
    }
    return batch;
  }

  private void fetch(GroupMessages.Opened opened) {
    long[] ends = opened.pageEnds();
    memory.require(Math.max(1, ahead.size()) * PAGE_BYTES, "a page of groups");
    while (pagesAsked < ends.length
        && (ahead.isEmpty()
            || (ahead.size() < pagesAhead
                && memory.tryResizeIfPlenty((ahead.size() + 1) * PAGE_BYTES)))) {
      GroupMessages.Fetch page =
          new GroupMessages.Fetch(
              opened.read(), pagesAsked == 0 ? 0 : ends[pagesAsked - 1], ends[pagesAsked]);
      ahead.add(network.call(keeper, page, CALL_TIMEOUT_MILLIS));
      pagesAsked++;
    }
    pagesAhead = Math.min(MAX_PAGES_AHEAD, 2 * pagesAhead);
    long end = ends[pagesAsked - ahead.size()];
    GroupMessages.Fetched page = answer(ahead.remove());
    if (page == null) {
      endRead();
      Collections.rotate(keepers, -1 - keepers.indexOf(keeper));
    } else {
      take(page.rows(), end);
    }
  }

  private void computeRest() {
    missed = true;
    KeptLayout layout = asked.view.layout();
    Batches groups =
        Streams.map(
            GroupChanges.computed(query, layout.stored().narrowed(asked.onKeys)),
            new GroupPositions(layout)::addTo);
    Plan rest =
        new Plan.Filter(
            new Plan.Input(0, layout.types()),
            Typing.call(
                ">=", List.of(new Expr.Ref(0, Type.INT8), Expr.Literal.of(reached, Type.INT8))));
    rows = query.execution().run(asked.page, _ -> query.execution().run(rest, _ -> groups));
    reached = GroupPositions.END;
  }

  private void endRead() {
    if (read != null) {
      KeeperRace.end(network, keeper, read);
    }
    read = null;
    ahead.clear();
  }

  @Override
  public void close() {
    endRead();
    reached = GroupPositions.END;
    memory.close();
    rows.close();
    rows = Batches.of(List.of());
  }
}
