package winnow.door.session.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.door.copy.CopyOptions;
import winnow.query.sql.syntax.Sql;

/** A parsed statement. Queries stay text, for the query engine. An empty list of columns is all. */
public sealed interface Statement {
  record Empty() implements Statement {}

  record Query(String sql) implements Statement {}

  /**
   * An INSERT.
   *
   * @param source the rows after VALUES if {@code values}, else a query
   * @param parameters the highest parameter number in it
   * @param conflictTarget the columns after ON CONFLICT
   */
  record Insert(
      String table,
      List<String> columns,
      Sql source,
      boolean values,
      int parameters,
      List<String> conflictTarget,
      @Nullable Returning returning)
      implements Statement {}

  /** A select list, over an INSERT's table under this name. */
  record Returning(String list, String alias) {}

  record CopyIn(String table, List<String> columns, CopyOptions options, boolean fromAdbc)
      implements Statement {}

  record CopyOut(String sql, CopyOptions options) implements Statement {}

  /** A change to tables, roles, subscriptions or the cluster. */
  sealed interface Definition extends Statement {}

  /** The options are as they were written, by lower-case name. */
  record CreateTable(
      String name,
      List<Field> fields,
      List<Integer> key,
      Map<String, Cell.Literal> defaults,
      Map<String, String> options,
      boolean ifNotExists)
      implements Definition {}

  /** A definition, and its text for the log of changes, which has no password. */
  record Logged(Definition change, String text) implements Definition {}

  /**
   * CREATE TABLE ... AS.
   *
   * @param columns for the query's first ones
   */
  record CreateTableAs(
      String name,
      List<ColumnDefinition> columns,
      List<String> key,
      Map<String, String> options,
      boolean ifNotExists,
      String query,
      boolean withData)
      implements Definition {}

  /** The type may be left to a query. */
  record ColumnDefinition(String name, @Nullable Type type, boolean notNull) {}

  record CreateView(String name, List<String> columns, String query, boolean replace)
      implements Definition {}

  record CreateMaterializedView(CreateView view, boolean ifNotExists) implements Definition {}

  record RefreshView(String name) implements Definition {}

  /** DROP TABLE, or DROP VIEW. */
  record DropRelations(RelationKind kind, List<String> names, boolean ifExists, boolean cascade)
      implements Definition {}

  /** ALTER TABLE or ALTER VIEW ... RENAME, of one column if that is given. */
  record Rename(
      RelationKind kind, String relation, boolean ifExists, @Nullable String column, String to)
      implements Definition {}

  /** ALTER ROLE ... SET or RESET. A null value removes the setting, and a null variable all. */
  record SetForRole(String role, @Nullable String variable, @Nullable String value)
      implements Definition {}

  /**
   * GRANT or REVOKE ... ON.
   *
   * @param privileges in upper case; none for ALL
   * @param relations null for all that exist
   */
  record GrantOn(
      List<String> privileges,
      @Nullable List<String> relations,
      List<String> roles,
      boolean granted)
      implements Definition {}

  /** Its cut-off is a time if it is quoted, and otherwise a watermark. */
  record Expire(String table, boolean ifExists, String before, boolean quoted)
      implements Definition {}

  record ClosePeriod(String table, boolean ifExists, String column, String before)
      implements Definition {}

  record AlterColumns(String table, boolean ifExists, List<ColumnChange> changes)
      implements Definition {}

  /** ALTER TABLE ... SET or RESET, of options by lower-case name. */
  record AlterOptions(String table, boolean ifExists, Map<String, String> set, List<String> reset)
      implements Definition {}

  /** ALTER TABLE ... ADD PRIMARY KEY. See {@link FlywayHistory}. */
  record AddKey(String table, List<String> key) implements Definition {}

  record CreateIndex(@Nullable String name, boolean ifNotExists, String table, List<String> columns)
      implements Definition {}

  record DropIndexes(List<String> names, boolean ifExists) implements Definition {}

  /** One action of an ALTER TABLE. */
  sealed interface ColumnChange {}

  record NewColumn(Field field, boolean ifNotExists) implements ColumnChange {}

  record DropColumn(String column, boolean ifExists, boolean cascade) implements ColumnChange {}

  record SetType(String column, Type type) implements ColumnChange {}

  record SetNotNull(String column, boolean notNull) implements ColumnChange {}

  /** A null value removes the default. */
  record SetDefault(String column, Cell.@Nullable Literal value) implements ColumnChange {}

  record CreateRole(RoleOptions options, List<String> rights) implements Definition {}

  /** What CREATE or ALTER ROLE says of a role's logins. It does not mention what is null. */
  record RoleOptions(
      String name,
      @Nullable SetPassword password,
      @Nullable Integer connectionLimit,
      @Nullable Boolean login,
      @Nullable String validUntil)
      implements Definition {}

  /** With no other option, which a role may do for itself. */
  record SetPassword(String name, @Nullable String password) implements Definition {}

  record DropRoles(List<String> names, boolean ifExists) implements Definition {}

  /** GRANT, or REVOKE when not {@code granted}. */
  record Grant(List<String> rights, List<String> roles, boolean granted) implements Definition {}

  /** ALTER CLUSTER DRAIN NODE, or RETIRE NODE when {@code retire}. */
  record RemoveNode(int node, boolean retire, boolean acceptsDamage) implements Definition {}

  /** Options are by lower-case name. */
  record CreateSubscription(
      String name,
      String brokers,
      String topic,
      String table,
      List<String> columns,
      Map<String, String> options)
      implements Definition {}

  /** ALTER SUBSCRIPTION ... SET or RESET, of options by lower-case name. */
  record AlterSubscription(String name, Map<String, String> set, List<String> reset)
      implements Definition {}

  record EnableSubscription(String name, boolean enabled) implements Definition {}

  record RetryRejected(String name) implements Definition {}

  record DropSubscription(String name, boolean ifExists) implements Definition {}

  /** A change to a sink, with its text for the log of changes. */
  record OfSink(SinkChange change, String text) implements Definition {}

  /** It is never part of a transaction. */
  sealed interface SinkChange {
    String name();

    default String tag() {
      return switch (this) {
        case CreateSink _ -> "CREATE SINK";
        case EnableSink _ -> "ALTER SINK";
        case DropSink _ -> "DROP SINK";
      };
    }
  }

  /**
   * Options are by lower-case name.
   *
   * @param place Kafka's brokers, or without a topic the URL of an Iceberg table
   */
  record CreateSink(
      String name,
      boolean ifNotExists,
      String table,
      String place,
      @Nullable String topic,
      Map<String, String> options)
      implements SinkChange {
    @Override
    public String toString() {
      return tag();
    }
  }

  record EnableSink(String name, boolean enabled) implements SinkChange {}

  record DropSink(String name, boolean ifExists) implements SinkChange {}

  record Tolerate(int nodes) implements Definition {}

  /** ALTER CLUSTER FINALIZE UPGRADE. */
  record FinalizeUpgrade() implements Definition {}

  /** ALTER CLUSTER SET STORAGE. */
  record SetStorage(String url, Map<String, String> options) implements Definition {
    @Override
    public String toString() {
      return "SET STORAGE";
    }
  }

  /** ALTER CLUSTER RESET STORAGE. */
  record ResetStorage() implements Definition {}

  /** ALTER CLUSTER CONFIRM TIME. */
  record ConfirmTime() implements Definition {}

  /** A statement about the transaction. */
  sealed interface Control extends Statement {}

  record Begin(String tag, @Nullable Boolean readOnly) implements Control {}

  /** COMMIT, or ROLLBACK when not {@code commit}. */
  record End(boolean commit, boolean chain) implements Control {}

  record Savepoint(String name) implements Control {}

  record Release(String name) implements Control {}

  record RollbackTo(String name) implements Control {}

  /** SET or RESET. A null value is the default, and a null name is every setting. */
  record Assign(String tag, @Nullable String name, @Nullable String value, boolean local)
      implements Statement {}

  /** LOCK TABLE ... IN ACCESS SHARE MODE. */
  record Lock(List<String> relations) implements Statement {}

  record Show(String name) implements Statement {}

  record Declare(String name, boolean binary, boolean hold, String sql) implements Statement {}

  /** FETCH, or MOVE when {@code skip}. */
  record Fetch(String name, long count, boolean skip) implements Statement {}

  /** Closes a cursor, or all when the name is null. */
  record Close(@Nullable String name) implements Statement {}

  /** Forgets a prepared statement, or all when the name is null. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** CALL of a procedure in the schema sys, with literal arguments. */
  record Call(String name, List<String> arguments) implements Statement {}

  record DiscardAll() implements Statement {}

  /** Has nothing to undo, since LISTEN is refused. Pools send it. */
  record Unlisten() implements Statement {}
}
