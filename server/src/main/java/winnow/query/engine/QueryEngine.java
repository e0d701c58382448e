package winnow.query.engine;

import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.RunningReads;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.query.coordination.QueryContext;
import winnow.query.exec.memory.Reservation;
import winnow.query.rewrite.KeptWinners;
import winnow.query.rewrite.TableTail;
import winnow.query.rewrite.TypedCalls;
import winnow.query.schedule.Priority;

/**
 * Runs SELECT, VALUES, WITH and EXPLAIN for the front doors. Calls block, so they belong on a
 * connection's own (virtual) thread; interrupting that thread cancels the query.
 */
public interface QueryEngine {

  /** A checked and planned query. Immutable, and shared between connections. */
  interface Prepared {
    /** The types of $1, $2 and so on. */
    List<Type> parameters();

    /** By their indexes, the array types as which it reads undeclared parameters of text. */
    default Map<Integer, Type> arrayParameters() {
      return Map.of();
    }

    /** The indexes of the parameters that reach a key, and so must be read exactly. */
    default Set<Integer> exactParameters() {
      return Set.of();
    }

    /**
     * If it fills keys, the indexes of the parameters that are outputs before anything gives them a
     * type, by their places.
     */
    default Map<Integer, Integer> bareParameters() {
      return Map.of();
    }

    List<Field> fields();

    /** The catalog it was planned for. Prepare it again when that has changed. */
    long catalogVersion();

    /** False when it reads at no watermark, as for {@code SELECT 1} or sys.nodes. */
    boolean needsWatermark();

    /** Whether it shows the watermark, or the time of a row, whatever tables it reads. */
    default boolean showsWatermark() {
      return needsWatermark();
    }

    /** Whether it reads sys.tables, which outside a block needs no watermark. */
    default boolean listsTables() {
      return false;
    }

    /** Whether it lists objects, and so needs a linearizable read, if not a watermark. */
    default boolean listsNames() {
      return false;
    }

    /** The ids of the tables that it scans. */
    Set<Long> tables();

    /** Those from which its rows may come. Others only rule rows out. */
    default Set<Long> rowSources() {
      return tables();
    }

    /** Null unless it gives all of one table's rows from some number on. */
    default @Nullable TableTail tail() {
      return null;
    }

    /** It is known only for a query that was prepared to fill keys. */
    default KeptWinners keptWinners() {
      return KeptWinners.NONE;
    }

    /** The tables and views that its user must have the right to read. */
    default Set<String> relations() {
      return Set.of();
    }

    /** Those, and all that its views read. */
    default Set<String> reached() {
      return relations();
    }

    /** Whether an error could come from a view's own expression. */
    default boolean viewsMayFail() {
      return false;
    }
  }

  /**
   * Plans one statement, behind a cache.
   *
   * @param parameters the types that the client declared; null or absent ones are inferred
   */
  default Prepared prepare(Catalog catalog, String sql, List<@Nullable Type> parameters) {
    return prepare(catalog, sql, parameters, Set.of());
  }

  /** Plans a query whose outputs at these places fill key columns, and so are read exactly. */
  Prepared prepare(Catalog catalog, String sql, List<@Nullable Type> parameters, Set<Integer> keys);

  /** Whether a query reads the values of the column at this position in a table. */
  boolean readsColumn(Catalog catalog, String sql, long table, int column);

  /** The calls in a query that could give other values if its columns had wider types. */
  Multiset<TypedCalls.Call> typedCalls(Catalog catalog, String sql);

  /**
   * The same query for a user who may not read all that its views do. Whether it fails tells of no
   * particular row that they hide.
   */
  Prepared forOutsider(Catalog catalog, Prepared query);

  /**
   * Starts a query. Its rows are computed as they are pulled.
   *
   * @param arguments one row, with a column for each parameter
   */
  Batches execute(Prepared query, Batch arguments, QueryContext context);

  /**
   * How much of the queries' memory may be rows that wait for their clients. The operators of those
   * paused queries may hold as much again.
   */
  static long unreadBytes(Host host) {
    return host.settings().getLong(Setting.CLIENT_UNREAD_BYTES, HeapShare.QUERIES.of(host) / 2) / 2;
  }

  /** Each query is among these from its first pull until it is closed. */
  RunningReads runningReads();

  /** An empty share of the queries' memory, which the caller closes. */
  Reservation reserve();

  /** Has one of the threads that scan run a short step, in its turn. The step must not throw. */
  void runAsReader(Priority priority, Runnable step);
}
