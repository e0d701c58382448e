package winnow.door.session;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.door.session.syntax.Statement;
import winnow.door.session.transaction.Transaction;
import winnow.query.sql.syntax.Tokens;

/**
 * An INSERT's RETURNING. It commits the rows, and then reads the winners among their sequence
 * numbers as any query would. So it needs no verdict before its time, and never shows a loser.
 */
final class ReturnedWinners {
  private final Session session;
  private final String table;
  private final SessionQuery query;

  ReturnedWinners(Sessions node, Session session, String table, Statement.Returning returning) {
    this.session = session;
    this.table = table;
    String sql =
        "SELECT %s\nFROM public.%s AS %s WHERE %3$s._seq >= $1 AND %3$s._seq < $2 ORDER BY %3$s._seq"
            .formatted(
                returning.list(), Identifiers.quote(table), Identifiers.quote(returning.alias()));
    query = new SessionQuery(node, session, sql, List.of(Type.INT8, Type.INT8));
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
    Batches winners = query.run(List.of(number(stored.endSeq() - rows), number(stored.endSeq())));
    return new Result.Rows("INSERT 0", fields(), ofTable(stored.table(), winners));
  }

  /** Another table that has taken the name has no such rows, as if all had lost. */
  private Batches ofTable(long id, Batches winners) {
    return new Batches() {
      @Override
      public @Nullable Batch next() {
        Batch batch = winners.next();
        if (!query.reads(id)) {
          throw Conflicts.conflict("\"" + table + "\" is not as it was");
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
