package winnow.query.engine.kept;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.query.plan.Expr;
import winnow.query.read.Fragment;

/** What a coordinator asks of a node that keeps an aggregate's groups. */
public final class GroupMessages {
  /** The state with which a keeper refuses to open what it is making, or about to. */
  static final SqlState BEING_MADE = SqlState.WRONG_STATE;

  private GroupMessages() {}

  /**
   * Starts a read. A keeper that cannot answer at this watermark refuses.
   *
   * @param name as {@link KeptLayout#name} gives it
   * @param wanted null only from an earlier release, whose groups have other names
   * @param onKeys a condition that all wanted groups pass
   * @param page is run on the merged rows of each page. Its bindings have the watermark.
   * @param roomBytes more rows do not come with the answer, so that the asker can make room first
   */
  public record Open(
      String name, @Nullable WantedGroups wanted, Expr onKeys, Fragment page, int roomBytes)
      implements Request<Opened> {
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
  public record Opened(List<Batch> rows, long read, long[] pageEnds) {}

  /** Asks for the groups at positions {@code [from, to)}. */
  public record Fetch(long read, long from, long to) implements Request<Fetched> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }

    @Override
    public boolean goesStraight() {
      return true;
    }
  }

  public record Fetched(List<Batch> rows) {}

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
   * @param begun a run of which the asker has the rows before {@code position}
   */
  public record Copy(
      String name,
      long ledgerIndex,
      List<GroupRun.Span> had,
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

  /**
   * The first of those runs, from the oldest on. Only the last piece may end before its run does.
   *
   * @param ledgerIndex an entry that all their bookmarks lie before
   * @param merged large runs that are not sent, since the asker has their parts
   * @param isCutShort whether more is lacking
   * @param isSound false if the giver's last work on the slice has failed
   */
  public record Copied(
      long ledgerIndex,
      List<Piece> pieces,
      List<GroupRun.Span> merged,
      boolean isCutShort,
      boolean isSound) {}

  /** A run's rows at positions {@code [from, to)}. */
  public record Piece(GroupRun.Span span, boolean durable, long from, long to, List<Batch> rows) {}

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
   */
  public record ViewCopy(
      long view,
      int node,
      long watermark,
      long storedRows,
      long bytes,
      String error,
      int slice,
      long cpuMicros) {}
}
