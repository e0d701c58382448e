package winnow.door.session;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.door.copy.ByteSource;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.Target;
import winnow.door.session.backend.Cancellation;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.door.session.transaction.PendingRows;
import winnow.door.session.transaction.Transaction;

/** The statements that add rows to a session's transaction. */
public final class Writes {
  private final Sessions node;
  private final Session session;

  public Writes(Sessions node, Session session) {
    this.node = node;
    this.session = session;
  }

  static Target target(Session session, Statement.Insert insert) {
    Target target = session.target("INSERT", insert.table(), insert.columns());
    if (insert.columns().isEmpty()) {
      requireSamePlaces(session.transaction(), target);
    }
    if (!insert.conflictTarget().isEmpty()) {
      Table table = target.table();
      Set<String> key =
          table.key().stream().map(at -> table.fields().get(at).name()).collect(Collectors.toSet());
      if (!key.equals(Set.copyOf(insert.conflictTarget()))) {
        throw new WinnowException(
            new SqlState("42P10"), "the ON CONFLICT columns are not the table's primary key");
      }
    }
    return target;
  }

  /**
   * For a statement that names no columns. Its values would move up if another connection has
   * dropped a column that the transaction has had, in a read or in an earlier write, or has swapped
   * the table.
   */
  private static void requireSamePlaces(Transaction transaction, Target target) {
    Table table = target.table();
    if (transaction.hasReadOtherColumns(table)) {
      throw Conflicts.conflict("\"" + table.name() + "\" has been replaced since it was read");
    }
    for (int at = 0; at < target.position(target.width() - 1); at++) {
      Field field = table.fields().get(at);
      if (field.isDropped() && transaction.hasLostColumn(table.id(), at)) {
        throw Conflicts.conflict(
            "column \"%s\" of \"%s\" has been dropped".formatted(field.name(), table.name()));
      }
    }
  }

  static void checkWidth(Statement.Insert insert, Target target, int values) {
    if (values > target.width() || (values < target.width() && !insert.columns().isEmpty())) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR,
          values > target.width()
              ? "INSERT has more expressions than target columns"
              : "INSERT has more target columns than expressions");
    }
  }

  public Prepared prepare(Statement.Insert insert, List<@Nullable Type> declared) {
    if (insert.values()) {
      PreparedValues values = new PreparedValues(node, session, insert, declared);
      return prepared(
          insert,
          values.parameters(),
          Map.of(),
          arguments -> {
            long rows = values.typedFor(arguments).run(arguments);
            session.transaction().noteStored();
            return rows;
          });
    }
    SessionQuery query = new SessionQuery(node, session, Script.query(insert.source()), declared);
    return prepared(
        insert,
        query.parameters(),
        query.arrayOids(),
        arguments -> insertSelected(insert, query, arguments));
  }

  private Prepared prepared(
      Statement.Insert insert,
      List<Type> parameters,
      Map<Integer, Integer> arrayOids,
      ToLongFunction<List<Argument>> addRows) {
    ReturnedWinners winners =
        insert.returning() == null
            ? null
            : new ReturnedWinners(node, session, insert.table(), insert.returning());
    return new Prepared(
        insert,
        parameters,
        arrayOids,
        winners == null ? null : winners.fields(),
        arguments -> {
          session.requireFeed(insert.table());
          return winners == null
              ? new Result.Done("INSERT 0 " + addRows.applyAsLong(arguments))
              : winners.of(() -> addRows.applyAsLong(arguments));
        });
  }

  public Result copy(Statement.CopyIn copy) {
    session.requireFeed(copy.table());
    Target target = session.target("COPY", copy.table(), copy.columns());
    if (copy.columns().isEmpty()) {
      requireSamePlaces(session.transaction(), target);
    }
    if (copy.fromAdbc()) {
      refuseDecimals(target);
    }
    return new Result.CopyIn(
        copy.options().format() == CopyOptions.Format.BINARY,
        target.width(),
        source -> load(target.table(), reader(source, target, copy.options())));
  }

  /** ADBC's driver sends 1.25 as a well-formed 125, so no check of the values could tell. */
  private static void refuseDecimals(Target target) {
    for (int column = 0; column < target.width(); column++) {
      if (target.field(column).type().kind() == Kind.NUMERIC) {
        throw new WinnowException(
            SqlState.NOT_SUPPORTED,
            "adbc_ingest cannot fill the numeric column \""
                + target.field(column).name()
                + "\", since its driver changes decimals",
            "Save the table with pyarrow.parquet.write_table, and use winnow load.");
      }
    }
  }

  private Batches reader(ByteSource source, Target target, CopyOptions options) {
    return new CopyReader(source, target, options, session.variables().zone(), node.memory());
  }

  /** Adds checked batches as one statement, and closes them. */
  long load(Table table, Batches batches) {
    long[] count = {0};
    try (batches) {
      PendingRows pending = session.transaction().rows();
      Consumer<PendingRows.Part> receiver =
          part -> {
            pending.add(table, part);
            if (count[0] > 0) {
              Cancellation.checkAndYield();
            }
            count[0] += part.rows().rows();
          };
      if (batches instanceof CopyReader reader) {
        reader.readAll(batch -> PendingRows.Part.of(table, batch), receiver);
      } else {
        batches.forEach(batch -> receiver.accept(PendingRows.Part.of(table, batch)));
      }
      pending.endStatement(table);
      session.transaction().noteStored();
    }
    return count[0];
  }

  /** A parameter has one type, so a later use may decide what is left of it for a column. */
  private void refuseChangedParameters(
      SessionQuery query, List<Argument> arguments, Target target) {
    query
        .bareParameters()
        .forEach(
            (column, index) -> {
              SentText sent = SentText.of(arguments.get(index), session.variables().zone());
              Type given = query.parameters().get(index);
              Type filled = target.field(column).type();
              if (sent != null
                  && !given.kind().isText()
                  && given.kind() != filled.kind()
                  && sent.isChangedBy(given, filled)) {
                throw InsertParameters.inconsistent(index);
              }
            });
  }

  private long insertSelected(
      Statement.Insert insert, SessionQuery query, List<Argument> arguments) {
    Target target = target(session, insert);
    checkWidth(insert, target, query.fields().size());
    if (query.storeRowsThatItReads()) {
      // The commit may have published or changed the table.
      return insertSelected(insert, query, arguments);
    }
    query.fillKeys(target::isKey);
    try (Batches selected = query.run(arguments)) {
      refuseChangedParameters(query, arguments, target);
      if (insert.columns().isEmpty()) {
        query.requireUnshifted(target.table());
      }
      long rows =
          load(
              target.table(),
              new SelectedRows(selected, query.fields(), target, session.variables().zone()));
      query.noteCopiedTo(target.table(), rows);
      return rows;
    }
  }
}
