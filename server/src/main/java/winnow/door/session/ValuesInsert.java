package winnow.door.session;

import com.google.common.base.Suppliers;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.ValueReader;
import winnow.door.copy.OpenRows;
import winnow.door.copy.PlainValues;
import winnow.door.copy.Target;
import winnow.door.session.backend.Cancellation;
import winnow.door.session.syntax.Cell;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.door.session.syntax.ValueRows;
import winnow.door.session.transaction.PendingRows;
import winnow.query.exec.function.ColumnCast;
import winnow.query.sql.syntax.Sql;

/** INSERT ... VALUES. Constants and parameters go straight from their bytes into columns. */
final class ValuesInsert {
  private static final int MAX_KEPT_CELLS = 1 << 18;
  private static final int MAX_KEPT_QUERIES = 100;

  /** Fewer rows do not repay setting up {@link PlainValues}. */
  private static final int LEAST_PLAIN_BYTES = 1 << 10;

  private final Sessions node;
  private final Session session;
  private final Statement.Insert insert;

  /** The parsed rows of a statement with parameters. One without is parsed as it runs. */
  private final List<List<Cell>> kept = new ArrayList<>();

  private final List<Type> parameters;
  private final Map<Cell.Expression, List<InsertParameters.Doubt>> doubts;
  private final Map<Cell, SessionQuery> queries = new HashMap<>();
  private final Supplier<Boolean> hasSubquery;
  private Target target;
  private ZoneId zone;
  private Reading[] readings;

  /** How a column's last value was read. The next one almost always comes the same way. */
  private record Reading(Type source, boolean binary, @Nullable Type cast, ValueReader reader) {}

  ValuesInsert(
      Sessions node, Session session, Statement.Insert insert, List<@Nullable Type> declared) {
    this.node = node;
    this.session = session;
    this.insert = insert;
    hasSubquery = Suppliers.memoize(() -> Script.hasSubquery(insert.source()));
    target = Writes.target(session, insert);
    zone = session.variables().zone();
    readings = new Reading[target.width()];
    if (insert.parameters() > 0) {
      ValueRows rows = new ValueRows(insert.source(), target.width());
      for (List<Cell> row = rows.next(); row != null; row = rows.next()) {
        keep(row);
      }
    }
    InsertParameters typing =
        new InsertParameters(
            target,
            declared,
            insert.parameters(),
            (expression, known) ->
                new SessionQuery(node, session, expression.query(), known).parameters());
    parameters = typing.of(kept);
    doubts = typing.doubts();
  }

  List<Type> parameters() {
    return parameters;
  }

  /** False if the table's columns are no longer those by which its parameters were typed. */
  boolean isFor(Table table) {
    return table.fields().equals(target.table().fields());
  }

  private void keep(List<Cell> row) {
    kept.add(row);
    if ((long) kept.size() * row.size() > MAX_KEPT_CELLS) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "an INSERT with parameters may have at most " + MAX_KEPT_CELLS + " values");
    }
  }

  /** Adds the rows to the transaction, and returns how many there are. */
  long run(List<Argument> arguments) {
    if (session.transaction().hasImplicitRows() && hasSubquery.get()) {
      storeRowsThatItReads();
    }
    return session.transaction().atOneWatermark(() -> addRows(arguments));
  }

  /** Comes before its first row, which must not be committed without the others. */
  private void storeRowsThatItReads() {
    Supplier<@Nullable List<Cell>> rows = rows();
    for (List<Cell> row = rows.get(); row != null; row = rows.get()) {
      Cancellation.check();
      for (Cell cell : row) {
        if (cell instanceof Cell.Expression expression) {
          SessionQuery query = query(expression);
          if (query.readsOwnRows() && query.storeRowsThatItReads()) {
            return;
          }
        }
      }
    }
  }

  private long addRows(List<Argument> arguments) {
    if (arguments.size() < insert.parameters()) {
      throw new WinnowException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + insert.parameters());
    }
    if (!session.isCurrent(target, insert.table()) || session.variables().zone() != zone) {
      target = Writes.target(session, insert);
      zone = session.variables().zone();
      readings = new Reading[target.width()];
    }
    Table table = target.table();
    long overheadBytes = target.overheadBytes();
    Sql text = insert.source();
    long count = 0;
    // Its rows make a chunk of their own, and a transaction may have only so many.
    boolean isFirst = session.transaction().written().isEmpty();
    if (kept.isEmpty()
        && text.length() >= (isFirst ? LEAST_PLAIN_BYTES : PendingRows.CHUNK_BYTES)) {
      PlainValues plain = new PlainValues(text.bytes(), text.from(), text.to(), target, zone);
      count = addAll(plain);
      text = new Sql(text.bytes(), plain.position(), text.to());
    }
    Supplier<@Nullable List<Cell>> rows =
        count > 0 ? ValueRows.after(text, target.width())::next : rows();
    for (List<Cell> row = rows.get(); row != null; ) {
      PendingRows pending = session.transaction().rows();
      OpenRows open = pending.open(table);
      int first = open.rows;
      long numberOfRowZero = count + 1 - first;
      for (; row != null && open.bytes < PendingRows.CHUNK_BYTES; row = rows.get()) {
        open.endRow(overheadBytes + add(row, ++count, arguments, open));
      }
      target.check(open.batch(), first, index -> numberOfRowZero + index);
      if (open.bytes >= PendingRows.CHUNK_BYTES) {
        pending.seal(table);
        Cancellation.checkAndYield();
      }
    }
    session.transaction().rows().endStatement(table);
    return count;
  }

  private long addAll(PlainValues plain) {
    long count = 0;
    for (Batch rows = plain.next(); rows != null; rows = plain.next()) {
      session.transaction().rows().add(target.table(), new PendingRows.Part(rows, List.of()));
      if (count > 0) {
        Cancellation.checkAndYield();
      }
      count += rows.rows();
    }
    return count;
  }

  private Supplier<@Nullable List<Cell>> rows() {
    if (kept.isEmpty()) {
      return new ValueRows(insert.source(), target.width())::next;
    }
    Iterator<List<Cell>> rest = kept.iterator();
    return () -> rest.hasNext() ? rest.next() : null;
  }

  /** Returns about how many bytes the row's values take. */
  private long add(List<Cell> row, long number, List<Argument> arguments, OpenRows open) {
    Writes.checkWidth(insert, target, row.size());
    long bytes = 0;
    for (int column = 0; column < row.size(); column++) {
      ColumnBuilder into = open.columns[target.position(column)];
      Cell cell = row.get(column);
      try {
        if (cell instanceof Cell.Literal literal) {
          Sql text = literal.text();
          Type source = literal.type() == null ? Type.TEXT : literal.type();
          reader(column, source, false, null).read(text.bytes(), text.from(), text.to(), into);
          bytes += text.length();
        } else if (cell instanceof Cell.Parameter parameter) {
          Argument argument = arguments.get(parameter.index());
          if (argument.bytes() != null) {
            Type source = parameters.get(parameter.index());
            argument.addTo(into, reader(column, source, argument.binary(), parameter.cast()));
            bytes += argument.to() - argument.from();
          }
        } else if (cell instanceof Cell.Expression expression) {
          bytes += evaluate(expression, arguments, column, into);
        } else if (cell instanceof Cell.Default) {
          target.defaults().addTo(into, target.position(column));
        }
      } catch (WinnowException error) {
        throw target.locate(error, number, target.field(column).name() + shown(cell, arguments));
      }
    }
    target.addDefaults(open, row.size());
    return bytes;
  }

  private static String shown(Cell cell, List<Argument> arguments) {
    if (cell instanceof Cell.Literal(Sql text, Type _)) {
      return ": " + Bytes.quoted(text.bytes(), text.from(), text.to());
    }
    if (cell instanceof Cell.Parameter parameter
        && arguments.get(parameter.index())
            instanceof Argument(byte[] bytes, int from, int to, boolean binary)
        && bytes != null
        && !binary) {
      return ": " + Bytes.quoted(bytes, from, to);
    }
    return "";
  }

  private ValueReader reader(int column, Type source, boolean binary, @Nullable Type cast) {
    Reading last = readings[column];
    if (last != null
        && (last.source() == source || last.source().equals(source))
        && last.binary() == binary
        && Objects.equals(last.cast(), cast)) {
      return last.reader();
    }
    Type type = target.field(column).type();
    ValueReader reader = new CellReaders(type, target.isKey(column), zone).of(source, binary, cast);
    readings[column] = new Reading(source, binary, cast, reader);
    return reader;
  }

  private long evaluate(
      Cell.Expression expression, List<Argument> arguments, int column, ColumnBuilder into) {
    List<Argument> used = expression.parameters().stream().map(arguments::get).toList();
    SessionQuery query = query(expression);
    Column value = valueOf(query, used, column);
    if (target.isKey(column)) {
      query.noteKeyGivenTo(target.table());
    }
    for (InsertParameters.Doubt doubt : doubts.getOrDefault(expression, List.of())) {
      refuseLoss(expression, doubt, used, column, value);
    }
    if (!value.isNull(0)) {
      into.add(value, 0);
    }
    return Batch.of(value).sizeBytes();
  }

  private Column valueOf(SessionQuery query, List<Argument> used, int column) {
    query.fillKeys(_ -> target.isKey(column));
    try (Batches rows = query.run(used)) {
      Column value = Objects.requireNonNull(rows.next()).column(0);
      Type source = query.fields().getFirst().type();
      return value.isNull(0)
          ? value
          : new ColumnCast(source, target.field(column).type(), target.isKey(column), zone)
              .apply(value);
    }
  }

  /** Refuses a value that would be another if the expression had got all that was sent. */
  private void refuseLoss(
      Cell.Expression expression,
      InsertParameters.Doubt doubt,
      List<Argument> used,
      int column,
      Column value) {
    int index = expression.parameters().get(doubt.place());
    SentText sent = SentText.of(used.get(doubt.place()), zone);
    if (sent == null || sent.printsBackAs(parameters.get(index))) {
      return;
    }
    List<@Nullable Type> types = typesOf(expression);
    types.set(doubt.place(), doubt.wider());
    SessionQuery whole;
    try {
      whole = new SessionQuery(node, session, expression.query(), types);
    } catch (WinnowException makesSenseOnlyWithTheColumnsType) {
      return;
    }
    if (!sent.areSame(target.field(column).type(), value, valueOf(whole, used, column))) {
      throw InsertParameters.inconsistent(index);
    }
  }

  private List<@Nullable Type> typesOf(Cell.Expression expression) {
    List<@Nullable Type> types = new ArrayList<>();
    expression.parameters().forEach(index -> types.add(parameters.get(index)));
    return types;
  }

  private SessionQuery query(Cell.Expression expression) {
    if (queries.size() >= MAX_KEPT_QUERIES) {
      queries.clear();
    }
    return queries.computeIfAbsent(
        expression, _ -> new SessionQuery(node, session, expression.query(), typesOf(expression)));
  }
}
