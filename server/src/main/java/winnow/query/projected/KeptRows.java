package winnow.query.projected;

import static java.util.stream.Collectors.joining;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.catalog.View;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.Rereadable;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupKeepers;
import winnow.query.projection.GroupMessages;
import winnow.query.projection.GroupPositions;
import winnow.query.projection.KeeperCalls;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;
import winnow.query.projection.SliceRead;
import winnow.query.projection.WantedGroups;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.schedule.QueryTimes;
import winnow.query.sql.PlanText;

/**
 * What a plan makes of each page of a projection's groups, on a coordinator and at its query's
 * watermark. The slices are read side by side. What their keepers stop giving comes from the table.
 */
public final class KeptRows implements Rereadable {
  private static final int FIRST_PAGES_AHEAD = 4;
  private static final int MAX_PAGES_AHEAD = 8;

  private static final long STORED_ROWS_PER_PAGE = 12_000;

  /**
   * What is read.
   *
   * @param onKeys with {@code wanted}, {@code page} and {@code gapCost}, as in {@link
   *     GroupMessages.Open}
   */
  record Asked(Projections.Entry view, Expr onKeys, WantedGroups wanted, Plan page, int gapCost) {
    Asked with(Plan otherPage) {
      return new Asked(view, onKeys, wanted, otherPage, gapCost);
    }
  }

  private final QueryAttempt query;
  private final Asked asked;

  private final List<SliceRead> slices = new ArrayList<>(1);

  /** Those with pages left, in the order in which they give one. */
  private final ArrayDeque<SliceRead> paging = new ArrayDeque<>(0);

  private final List<WantedGroups> missing = new ArrayList<>(0);

  /** The rows that are here. */
  private final ArrayDeque<Batches> arrived = new ArrayDeque<>(1);

  private int pagesAhead = FIRST_PAGES_AHEAD;
  private int pages;
  private boolean started;
  private boolean taken;
  private @Nullable String whyComputed;

  KeptRows(QueryAttempt query, Asked asked) {
    this.query = query;
    this.asked = asked;
  }

  @Override
  public KeptRows fromStart() {
    if (!taken) {
      taken = true;
      return this;
    }
    return new KeptRows(query, asked);
  }

  /**
   * Says whether keepers have all the groups. One slice that is missing costs as much as all, since
   * the table's rows are not divided that way.
   */
  boolean open() {
    boolean opened = openSlices();
    if (query.context().move() != null) {
      query.shared().keepers().noteLiveRead(asked.view, opened);
    }
    return opened;
  }

  private boolean openSlices() {
    started = true;
    KeptLayout layout = asked.view.layout();
    long table = layout.shown().table();
    ReadPlan.requireReadable(query.state(), query.watermark(), table);
    List<WantedGroups> wanted = new ArrayList<>(1);
    for (int slice = 0; slice < asked.view.slices(); slice++) {
      wanted.add(asked.wanted.inSlice(slice, asked.view.slices()));
    }
    wanted.removeIf(WantedGroups::isEmpty);
    KeeperCalls calls = query.shared().keepers();
    Fragment page = query.fragment(asked.page, List.of());
    long since =
        query
            .ticket()
            .times()
            .during(
                QueryTimes.Phase.HOLDERS,
                () ->
                    ClosedDays.unchangedSince(
                        query, layout, asked.onKeys, asked.wanted, wanted.size()));
    try (MemoryPool.Claim room = calls.firstPages(wanted.size())) {
      int roomBytes = (int) (room.heldBytes() / Math.max(1, wanted.size()));
      for (WantedGroups part : wanted) {
        String name = GroupKeepers.nameOf(layout, part.slice(), part.slices(), query.state());
        slices.add(
            new SliceRead(
                calls,
                query.execution(),
                asked.view,
                part,
                left ->
                    new GroupMessages.Open(
                        name,
                        left,
                        asked.onKeys,
                        page,
                        roomBytes,
                        since,
                        0,
                        query.execution().scratch().id(),
                        asked.gapCost)));
      }
      if (!query.ticket().times().during(QueryTimes.Phase.HOLDERS, this::takeFirstRows)) {
        whyComputed = "since no node keeps the groups at this watermark";
        close();
        return false;
      }
      return true;
    }
  }

  private boolean takeFirstRows() {
    for (SliceRead slice : slices) {
      Batches own = slice.open();
      if (own == null) {
        return false;
      }
      arrived.add(own);
      if (slice.pagesLeft() > 0) {
        paging.add(slice);
      }
    }
    return true;
  }

  /** Whether it could not be opened only because its keepers are making it. */
  boolean isBeingMade() {
    return slices.stream().anyMatch(SliceRead::isBeingMade);
  }

  /** About how many stored rows are left to read, once it is open. */
  long storedRows() {
    return STORED_ROWS_PER_PAGE * paging.stream().mapToInt(SliceRead::pagesLeft).sum();
  }

  /** Ends a read whose place a scan takes. */
  void passOver() {
    whyComputed = "which would cost more";
    close();
  }

  @Override
  public @Nullable Batch next() {
    if (!started && !openSlices()) {
      missing.add(asked.wanted);
    }
    while (!arrived.isEmpty() || !paging.isEmpty() || !missing.isEmpty()) {
      if (!arrived.isEmpty()) {
        Batch batch = arrived.element().next();
        if (batch != null) {
          return batch;
        }
        arrived.remove().close();
      } else if (paging.isEmpty()) {
        computeMissing();
      } else {
        fetch();
      }
    }
    close();
    return null;
  }

  private void fetch() {
    askAhead();
    SliceRead slice = paging.remove();
    Batches page = query.ticket().times().during(QueryTimes.Phase.HOLDERS, slice::take);
    if (page == null) {
      missing.add(slice.left());
      return;
    } else if (slice.pagesLeft() > 0) {
      paging.add(slice);
    }
    pages++;
    arrived.add(page);
  }

  /** More pages are asked for as more are taken, and all slices get their share. */
  private void askAhead() {
    paging.element().askNext();
    int ahead = paging.stream().mapToInt(SliceRead::pagesAhead).sum();
    for (int each = 1; each <= pagesAhead; each++) {
      for (SliceRead slice : paging) {
        if (slice.pagesAhead() < each && (each == 1 || ahead < pagesAhead) && slice.tryAskAhead()) {
          ahead++;
        }
      }
    }
    pagesAhead = Math.min(MAX_PAGES_AHEAD, 2 * pagesAhead);
  }

  private void computeMissing() {
    whyComputed = "after its keepers had failed";
    List<WantedGroups> parts = List.copyOf(missing);
    missing.clear();
    KeptLayout layout = asked.view.layout();
    Batches groups =
        Streams.map(
            GroupChanges.computed(query, layout.stored().narrowed(asked.onKeys)),
            new GroupPositions(layout)::addTo);
    Batches wanted =
        Streams.flatMap(
            groups, batch -> Batches.of(parts.stream().map(part -> part.select(batch)).toList()));
    arrived.add(query.execution().run(asked.page, _ -> wanted));
  }

  /** The lines of EXPLAIN. */
  public List<String> explanation() {
    List<String> lines = new ArrayList<>();
    lines.add(
        whyComputed != null
            ? "computed from the table in place of " + name() + ", " + whyComputed
            : "kept groups"
                + (slices.isEmpty() ? "" : " on " + nodes(slices.stream().map(SliceRead::keeper)))
                + (KeptPlans.isLookup(asked) ? ", by their first key" : "")
                + ", from "
                + name());
    PlanText.lines(asked.page).forEach(line -> lines.add("  " + line));
    if (started) {
      lines.add(
          "  Slices: %d of %d, further pages: %d, asked: %s"
              .formatted(
                  slices.size(),
                  asked.view.slices(),
                  pages,
                  nodes(slices.stream().flatMap(slice -> slice.nodesAsked().stream()))));
    }
    return lines;
  }

  private static String nodes(Stream<Integer> ids) {
    String listed = ids.distinct().sorted().map(String::valueOf).collect(joining(", "));
    return listed.isEmpty() ? "no node" : (listed.contains(",") ? "nodes " : "node ") + listed;
  }

  /** A view that the user may not see goes unnamed. */
  private String name() {
    long id = asked.view.id();
    View view = query.context().shown().apply(query.state().catalog()).views().get(id);
    return view != null
        ? "materialized view " + Identifiers.quote(view.name())
        : asked.view.isLearnt() ? "learnt projection " + -id : "a materialized view";
  }

  @Override
  public void close() {
    started = true;
    slices.forEach(SliceRead::close);
    paging.clear();
    missing.clear();
    arrived.forEach(Batches::close);
    arrived.clear();
  }
}
