package winnow.cluster.ledger;

import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.base.bucket.BucketAddress;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/**
 * A standing order to give each winner of a table to another system, once. That system, the target,
 * stores a position with the rows of each commit. The ledger follows it closely enough to hold back
 * expiry, and to notice a target that has lost or gained a commit.
 *
 * @param id tells it from every other sink, also of the same name
 * @param turn counts how often a node has failed at it, and passed it on to the next
 * @param heldSince since when it has kept rows from expiring, by the counted time, or 0
 */
public record StoredSink(
    long id,
    Settings settings,
    boolean enabled,
    Progress progress,
    int turn,
    @Nullable Failure failure,
    long heldSince) {
  public static final int LEVEL = 4;

  /**
   * What CREATE SINK said.
   *
   * @param tableName the name that the table must keep
   * @param holdMillis for how long it may keep rows from expiring
   * @param resumes whether it starts from a position that an earlier sink left in the target
   * @param passwords by the names of their options, which {@code options} then lacks
   */
  public record Settings(
      String name,
      long table,
      String tableName,
      Destination destination,
      long holdMillis,
      boolean resumes,
      Map<String, String> options,
      Map<String, Storage.Keys> passwords) {
    /** Only a start that is to be checked stays among the options. */
    public boolean hasStartToCheck() {
      return options.containsKey("start");
    }
  }

  /** Where the rows go. */
  public sealed interface Destination {
    /** For people. */
    String shown();
  }

  public record Topic(String brokers, String topic) implements Destination {
    @Override
    public String shown() {
      return "kafka://" + brokers + "/" + topic;
    }
  }

  /** An Iceberg table. Without {@link #KEYS}, each node has its keys in its environment. */
  public record Lake(BucketAddress address, long everyMillis, int keptSnapshots)
      implements Destination {
    /** Their name among the passwords. */
    public static final String KEYS = "keys";

    @Override
    public String shown() {
      return address.url();
    }
  }

  /**
   * How far it has come. The target's own position is one of the two here.
   *
   * @param writer the one run of a node's writer whose reports count, or 0
   * @param report numbers that writer's reports, so that none counts after a later one
   * @param position the target has the winners below it
   * @param pending where the commit ends that may have followed
   * @param targetId tells the target from a later one of its name. Empty before the first commit.
   */
  public record Progress(long writer, long report, long position, long pending, String targetId) {
    public static Progress startingAt(long position) {
      return new Progress(0, 0, position, position, "");
    }

    public Progress next(long reached, long attempted, String target) {
      return new Progress(writer, report + 1, reached, attempted, target);
    }
  }

  /** Why it is not moving. */
  public record Failure(String text, Gravity gravity) {}

  public enum Gravity {
    PASSING,
    /** A node has tried for a while. */
    LASTING,
    /** It cannot go on rightly, and no node tries. */
    STOPPING
  }

  public String name() {
    return settings.name;
  }

  public long position() {
    return progress.position;
  }

  /** Why no node tries to go on, whether or not it is enabled. */
  public Optional<String> stoppedBy(LedgerState state) {
    if (state.catalog().table(settings.table) == null) {
      return Optional.of("its table has been dropped");
    }
    long floor = state.catalog().floorOf(settings.table).seq();
    if (floor > position()) {
      return Optional.of(
          "the rows from %d to %d have expired before it wrote them".formatted(position(), floor));
    }
    return Optional.ofNullable(failure)
        .filter(known -> known.gravity == Gravity.STOPPING)
        .map(Failure::text);
  }

  /**
   * Where it ends because its table has been renamed, as a swap does, or else the highest number.
   * The rows of the table that has taken the name follow from there.
   */
  public long lastOfName(LedgerState state) {
    Table table = state.catalog().table(settings.table);
    return table == null || table.name().equals(settings.tableName)
        ? Long.MAX_VALUE
        : Math.min(
            state.order().numbered(),
            state.catalog().objects().past().names().lostAt(settings.tableName, settings.table));
  }

  /** Whether the table has rows that it is yet to write. */
  public boolean hasRowsLeft(LedgerState state, long table) {
    return needsRowsOf(state, table)
        && position() < lastOfName(state)
        && state.extents().hasRowsFrom(table, position());
  }

  /** Throws if rows of the table would go with it that a sink has yet to write. */
  static void requireWritten(LedgerState state, Table table) {
    for (StoredSink sink : state.sinks().values()) {
      if (sink.hasRowsLeft(state, table.id())) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "cannot drop table \"%s\": sink \"%s\" has written only its rows below %d"
                .formatted(table.name(), sink.name(), sink.position()),
            "Rename the table, and drop it once the sink has stopped. Or drop the sink, and do without those rows.");
      }
    }
  }

  /** Whether it has yet to write rows of a table that are all still there. */
  public boolean needsRowsOf(LedgerState state, long table) {
    return settings.table == table && state.catalog().floorOf(table).seq() <= position();
  }

  StoredSink with(Progress changed, @Nullable Failure since) {
    return new StoredSink(id, settings, enabled, changed, turn, since, heldSince);
  }
}
