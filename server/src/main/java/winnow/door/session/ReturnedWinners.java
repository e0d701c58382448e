package winnow.door.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.door.session.transaction.Transaction;
import winnow.query.exec.vector.Streams;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Tokens;

/**
 * An INSERT's RETURNING. It commits the rows, and then reads the winners among their sequence
 * numbers as any query would. So it needs no verdict before its time, and never shows a loser.
 */
final class ReturnedWinners {
  private final Supplier<SessionQuery> preparing;
  private final Sessions node;
  private final Session session;
  private final String table;
  private final SessionQuery query;

  ReturnedWinners(Sessions node, Session session, String table, Statement.Returning returning) {
    this.node = node;
    this.session = session;
    this.table = table;
    String sql =
        "SELECT %s\nFROM public.%s AS %s WHERE %3$s._seq >= $1 AND %3$s._seq < $2 ORDER BY %3$s._seq"
            .formatted(
                returning.list(), Identifiers.quote(table), Identifiers.quote(returning.alias()));
    // The bounds above are no job's position, but a subquery may have one.
    boolean mayFollow = Script.hasSubquery(Sql.of(returning.list()));
    preparing =
        () -> {
          var winners = new SessionQuery(node, session, sql, List.of(Type.INT8, Type.INT8));
          return mayFollow ? winners : winners.withoutPositions();
        };
    query = preparing.get();
  }

  List<Field> fields() {
    return query.fields();
  }

  /** Whatever can be refused is refused before a row is stored. */
  Result of(LongSupplier addRows) {
    Transaction transaction = session.transaction();
    transaction.requireLastOutsideBlock();
    if (session.variables().asOf() != null) {
      throw Tokens.unsupported("INSERT ... RETURNING under winnow.as_of", "RESET winnow.as_of.");
    }
    long id = session.table(table).id();
    query.requireRunnable();
    long rows = addRows.getAsLong();
    if (rows == 0) {
      return new Result.Rows("INSERT 0", fields(), Batches.of(List.of()));
    }
    Transaction.Stored stored = transaction.storeToReturn(id);
    return new Result.Rows(
        "INSERT 0", fields(), winners(stored.table(), stored.endSeq() - rows, stored.endSeq()));
  }

  /**
   * The table's columns may have changed since the statement was prepared. The error for that must
   * not get out, since sessions and drivers answer it by running the statement again.
   */
  private Batches winners(long id, long firstSeq, long endSeq) {
    List<Argument> range = List.of(number(firstSeq), number(endSeq));
    for (SessionQuery current = query; ; current = preparing.get()) {
      int[] described = placesAmong(current.fields());
      try {
        Batches all = ofTable(id, firstSeq, current, current.run(range));
        return current == query ? all : Streams.map(all, batch -> batch.project(described));
      } catch (WinnowException failure) {
        if (!SessionQuery.RESULT_CHANGED.equals(failure.getMessage())) {
          throw failure;
        }
      }
    }
  }

  /** Where the columns that the client was told of are, if others have only been added. */
  private int[] placesAmong(List<Field> today) {
    if (today.equals(fields())) {
      return IntStream.range(0, today.size()).toArray();
    }
    if (!fields().stream().allMatch(field -> Collections.frequency(today, field) == 1)) {
      throw changed();
    }
    return fields().stream().mapToInt(today::indexOf).toArray();
  }

  private WinnowException changed() {
    return Conflicts.conflict("\"" + table + "\" is not as it was");
  }

  /**
   * Another table that has taken the name has no such rows, as if all had lost. Nor has one in
   * which they have expired.
   */
  private Batches ofTable(long id, long firstSeq, SessionQuery reader, Batches winners) {
    return new Batches() {
      @Override
      public @Nullable Batch next() {
        Batch batch = winners.next();
        if (!reader.reads(id)) {
          throw changed();
        }
        if (batch == null && node.ledger().state().catalog().floorOf(id).seq() > firstSeq) {
          throw new WinnowException(ExpiryBound.EXPIRED, "the rows have expired meanwhile");
        }
        return batch;
      }

      @Override
      public long heldBytes() {
        return winners.heldBytes();
      }

      @Override
      public void close() {
        winners.close();
      }
    };
  }

  private static Argument number(long value) {
    byte[] digits = Long.toString(value).getBytes(US_ASCII);
    return new Argument(digits, 0, digits.length, false);
  }
}
