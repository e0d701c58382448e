package winnow.query.projection;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.cluster.ledger.Bookmark;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;

/** What a coordinator asks of a node that keeps an aggregate's groups. */
public final class GroupMessages {
  /** The state with which a keeper refuses to open what it is making, or about to. */
  static final SqlState BEING_MADE = SqlState.WRONG_STATE;

  /** The same for groups that it will not have for this reader, however often it is asked. */
  static final SqlState NOT_KEPT = new SqlState("55006");

  /** A page's rows take no more, unless those of one group do. */
  public static final long PAGE_BYTES = 2 << 20;

  private static final Set<SqlState> OF_ONE_KEEPER =
      Set.of(
          BEING_MADE,
          NOT_KEPT,
          SqlState.UNAVAILABLE,
          SqlState.CANCELED,
          SqlState.OUT_OF_MEMORY,
          SqlState.DISK_FULL,
          SqlState.IO_ERROR,
          SqlState.DATA_CORRUPTED);

  private GroupMessages() {}

  /** Whether another keeper may succeed. Any other failure lies in the query or in the rows. */
  static boolean isOfOneKeeper(SqlState failure) {
    return OF_ONE_KEEPER.contains(failure);
  }

  /** Whether the same keeper may soon succeed. */
  static boolean mayPass(SqlState failure) {
    return failure.equals(BEING_MADE) || failure.equals(SqlState.UNAVAILABLE);
  }

  /**
   * Starts a read. A keeper that cannot answer at this watermark refuses.
   *
   * @param name as {@link KeptLayout#name} gives it
   * @param wanted null only from an earlier release, whose groups have other names
   * @param onKeys a condition that all wanted groups pass
   * @param page is run on the merged rows of each page. Its bindings have the watermark.
   * @param roomBytes more rows do not come with the answer, so that the asker can make room first
   * @param unchangedSince unless it is 0, no winner from this number up to the watermark is in a
   *     group that passes {@code onKeys}
   * @param read its id, which no other read has; 0 only from an earlier release
   * @param query names the query's memory on its coordinator, if that is the keeper too
   * @param gapCost for how many rows of the reader's own scan it would not have the keeper scan one
   */
  public record Open(
      String name,
      @Nullable WantedGroups wanted,
      Expr onKeys,
      Fragment page,
      int roomBytes,
      long unchangedSince,
      long read,
      long query,
      int gapCost)
      implements Request<Opened> {
    Open numbered(long id) {
      return new Open(name, wanted, onKeys, page, roomBytes, unchangedSince, id, query, gapCost);
    }

    /** The same read of the stored rows as they are, with no long work for this reader. */
    Open plain() {
      Plan stored = page.plan();
      while (!stored.children().isEmpty()) {
        stored = stored.children().getFirst();
      }
      return new Open(
          name,
          wanted,
          onKeys,
          page.part(stored),
          roomBytes,
          unchangedSince,
          read,
          query,
          Integer.MAX_VALUE);
    }

    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * The start of a read: all its rows, or how to ask for them.
   *
   * @param pageEnds the position at which each page ends; none if the rows are here
   */
  public record Opened(List<Batch> rows, long[] pageEnds) {
    public static Opened of(List<Batch> rows) {
      return new Opened(rows, new long[0]);
    }

    public boolean hasPages() {
      return pageEnds.length > 0;
    }
  }

  /**
   * Asks for the groups at positions {@code [from, to)}.
   *
   * @param roomBytes what the asker has reserved; {@link #PAGE_BYTES} at least
   */
  public record Fetch(long read, long from, long to, long roomBytes) implements Request<Fetched> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }

    @Override
    public boolean goesStraight() {
      return true;
    }
  }

  /**
   * The rows of the first of those groups.
   *
   * @param restFrom the position at which they end; 0 if they are of all
   * @param neededBytes unless it is 0 there are no rows, since the first group's take so much
   */
  public record Fetched(List<Batch> rows, long restFrom, long neededBytes) {}

  /** A keeper says this again and again while it does long work that the reader has asked for. */
  public record Busy(long read) implements Message {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** A keeper says this once, if it expects to be slow with a read for no fault of that read. */
  public record Slow(long read) implements Message {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Asks a keeper that is late with a read whether it has that in hand, and is getting on. */
  public record Check(long read) implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Ends a read, however far it has come. */
  public record Close(long read) implements Message {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * Asks another keeper for the runs of a slice that this one lacks.
   *
   * @param ledgerIndex an entry that the giver applies first
   * @param only one of {@link Copied#merged}, if it wants just that
   * @param begun a run of which the asker has the rows before {@code position}
   */
  public record Copy(
      String name,
      long ledgerIndex,
      List<Had> had,
      GroupRun.@Nullable Span only,
      GroupRun.@Nullable Span begun,
      long position)
      implements Request<Copied> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }

    @Override
    public boolean goesStraight() {
      return true;
    }
  }

  public record Had(long from, long to, boolean durable) {}

  /**
   * The first of those runs, from the oldest on. Only the last piece may end before its run does.
   *
   * @param ledgerIndex an entry that all their bookmarks lie before
   * @param merged large runs of which the asker has the parts. It asks for each apart.
   * @param isCutShort whether more is lacking
   * @param isSound false if the giver's last work on the slice has failed
   */
  public record Copied(
      long ledgerIndex,
      List<Piece> pieces,
      List<GroupRun.Span> merged,
      boolean isCutShort,
      boolean isSound) {}

  /** A run's rows at positions {@code [from, to)}, as blocks of a {@link RunFile}. */
  public record Piece(
      GroupRun.Span span, boolean durable, long from, long to, List<byte[]> blocks) {}

  /**
   * Asks any node to make one run of a slice of winners, and to give its rows from a position on.
   * The node goes on for as long as it is asked again.
   *
   * @param hasManyGroups whether merging the holders' pages would leave most of their groups
   */
  public record Make(
      String name, int slice, GroupRun.Span span, boolean hasManyGroups, long position)
      implements Request<Made> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }

    @Override
    public boolean goesStraight() {
      return true;
    }
  }

  /** It has no piece until the run is made. */
  public record Made(@Nullable Piece piece) {}

  /**
   * Asks a standby what a slice of winners gained between each two of some numbers.
   *
   * @param name that of the standby's own slice of the projection
   * @param bookmark an entry at which the watermark had reached them
   * @param roomBytes a larger answer is refused
   */
  public record Split(String name, Bookmark bookmark, long[] cuts, int slice, long roomBytes)
      implements Request<Gained> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Stored rows, in one batch for each interval. */
  public record Gained(List<Batch> groups) {}

  /** Asks what a node keeps of materialized views. */
  public record Measure() implements Request<Measured> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  public record Measured(List<ViewCopy> copies) {}

  /**
   * What one node keeps of a view.
   *
   * @param watermark 0 until the view is made
   * @param error the SQLSTATE of the last step, if that failed. Its message could show a row.
   * @param cpuMicros what this process has spent on its runs, apart from reading them
   * @param failingMillis for how much longer its steps or merges have lately failed than succeeded
   */
  public record ViewCopy(
      long view,
      int node,
      long watermark,
      long storedRows,
      long bytes,
      String error,
      int slice,
      long cpuMicros,
      long failingMillis) {}
}
