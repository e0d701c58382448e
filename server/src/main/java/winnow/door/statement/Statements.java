package winnow.door.statement;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Relations;
import winnow.door.backup.Procedures;
import winnow.door.copy.CopyWriter;
import winnow.door.definition.Definitions;
import winnow.door.session.AsyncpgQuery;
import winnow.door.session.Portal;
import winnow.door.session.Portals;
import winnow.door.session.Prepared;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.SessionQuery;
import winnow.door.session.Sessions;
import winnow.door.session.Writes;
import winnow.door.session.setting.Variable;
import winnow.door.session.setting.Variables;
import winnow.door.session.syntax.FlywayHistory;
import winnow.door.session.syntax.Statement;

/** Says, for each kind of statement, how it is prepared and how it starts. */
public final class Statements {
  private final Sessions node;
  private final Session session;

  private Statements(Sessions node, Session session) {
    this.node = node;
    this.session = session;
  }

  /** The {@link Sessions.Preparer} of all statements. */
  public static Prepared prepare(
      Sessions node, Session session, Statement statement, List<@Nullable Type> declared) {
    return new Statements(node, session).prepare(statement, declared);
  }

  private Prepared prepare(Statement statement, List<@Nullable Type> declared) {
    return switch (statement) {
      case Statement.Query select when SessionCalls.isOne(select) ->
          new SessionCalls(node, session, node.backends().locks()).prepare(select, declared);
      case Statement.Lock lock -> done(lock, () -> lock(lock));
      case Statement.Query select -> {
        AsyncpgQuery known = AsyncpgQuery.of(select.sql());
        SessionQuery query =
            new SessionQuery(
                node, session, known == null ? select.sql() : known.restated(), declared);
        yield new Prepared(
            statement,
            query.parameters(),
            known == null ? query.arrayOids() : known.arrayOids(),
            query.fields(),
            arguments -> new Result.Rows("SELECT", query.fields(), query.start(arguments)));
      }
      case Statement.Insert insert
          when FlywayHistory.lacksTime(insert)
              && FlywayHistory.is(session.table(insert.table()).fields()) ->
          prepare(FlywayHistory.withTime(insert), declared);
      case Statement.Insert insert -> new Writes(node, session).prepare(insert, declared);
      case Statement.CopyIn copy -> plain(copy, () -> new Writes(node, session).copy(copy));
      case Statement.CopyOut copy -> plain(copy, () -> copyOut(copy));
      case Statement.Declare declare -> declare(declare, declared);
      case Statement.Fetch fetch -> plain(fetch, () -> fetch(fetch));
      case Statement.Call call ->
          new Procedures(node, session, call, call.arguments()).prepare(call.name());
      case Statement.Show show -> show(show);
      case Statement.Definition change ->
          done(change, () -> new Definitions(node, session).run(change));
      case Statement.Control control -> done(control, () -> session.transaction().control(control));
      case Statement.Assign assign -> done(assign, () -> assign(assign));
      case Statement.Close close -> done(close, () -> close(close.name()));
      case Statement.Deallocate forget -> done(forget, () -> deallocate(forget.name()));
      case Statement.DiscardAll discard -> done(discard, this::discardAll);
      case Statement.Unlisten unlisten -> done(unlisten, () -> "UNLISTEN");
      case Statement.Empty empty -> done(empty, () -> "");
    };
  }

  private static Prepared plain(Statement statement, Supplier<Result> start) {
    return new Prepared(statement, List.of(), null, arguments -> start.get());
  }

  private static Prepared done(Statement statement, Supplier<String> runForTag) {
    return plain(statement, () -> new Result.Done(runForTag.get()));
  }

  private Result copyOut(Statement.CopyOut copy) {
    SessionQuery query = new SessionQuery(node, session, copy.sql(), List.of());
    CopyWriter writer = new CopyWriter(copy.options(), query.fields(), session.variables().zone());
    return new Result.CopyOut(writer, query.fields().size(), query.start(List.of()));
  }

  private Prepared declare(Statement.Declare declare, List<@Nullable Type> declared) {
    SessionQuery query = new SessionQuery(node, session, declare.sql(), declared);
    return new Prepared(
        declare,
        query.parameters(),
        query.arrayOids(),
        null,
        arguments -> {
          if (!declare.hold()) {
            session.transaction().requireBlock("DECLARE CURSOR");
          }
          Portal cursor =
              new Portal(
                  session,
                  query.fields(),
                  new boolean[] {declare.binary()},
                  () -> new Result.Rows("SELECT", query.fields(), query.start(arguments)));
          Portals.Life life = declare.hold() ? Portals.Life.TO_HOLD : Portals.Life.TRANSACTION;
          session
              .portals()
              .add(declare.name(), cursor, life, node.memory().keep(declare.sql().length()));
          cursor.result();
          return new Result.Done("DECLARE CURSOR");
        });
  }

  private Result fetch(Statement.Fetch fetch) {
    Portal cursor = session.portals().get(fetch.name());
    if (cursor.fields() == null || !(cursor.result() instanceof Result.Rows rows)) {
      throw new WinnowException(SqlState.WRONG_STATE, "\"" + fetch.name() + "\" returns no rows");
    }
    Batches taken = cursor.take(fetch.count());
    if (!fetch.skip()) {
      return new Result.Rows("FETCH", rows.fields(), taken);
    }
    long count = 0;
    for (Batch batch = taken.next(); batch != null; batch = taken.next()) {
      count += batch.rows();
    }
    return new Result.Done("MOVE " + count);
  }

  private Prepared show(Statement.Show show) {
    Variables variables = session.variables();
    boolean all = show.name().equals("all");
    Variable known = Variable.KNOWN.get(show.name());
    List<Field> fields = new ArrayList<>();
    for (String name : all ? List.of("name", "setting") : List.of(show.name())) {
      fields.add(new Field(known == null ? name : known.name(), Type.TEXT, true));
    }
    return new Prepared(
        show,
        List.of(),
        fields,
        arguments -> {
          Batch rows =
              all
                  ? Batch.of(
                      BytesColumn.of(variables.all().keySet().toArray(String[]::new)),
                      BytesColumn.of(variables.all().values().toArray(String[]::new)))
                  : Batch.of(BytesColumn.of(variables.get(show.name())));
          return new Result.Rows("SHOW", fields, Batches.of(List.of(rows)));
        });
  }

  /** Reads need no lock, since they stay at their watermark. This only checks the names. */
  private String lock(Statement.Lock lock) {
    session.transaction().requireBlock("LOCK TABLE");
    lock.relations()
        .forEach(name -> session.withCatalog(catalog -> Relations.require(catalog, name)));
    return "LOCK TABLE";
  }

  private String assign(Statement.Assign assign) {
    if (assign.name() == null) {
      session.variables().resetAll();
    } else {
      session.transaction().set(assign.name(), assign.value(), assign.local());
    }
    return assign.tag();
  }

  private String close(@Nullable String name) {
    if (name == null) {
      session.portals().closeAll();
      return "CLOSE CURSOR ALL";
    }
    session.portals().get(name).close();
    session.portals().close(name);
    return "CLOSE CURSOR";
  }

  private String deallocate(@Nullable String name) {
    if (name == null) {
      session.preparedStatements().clear();
      return "DEALLOCATE ALL";
    }
    session.preparedStatements().get(name);
    session.preparedStatements().remove(name);
    return "DEALLOCATE";
  }

  private String discardAll() {
    session.transaction().refuseBlock("DISCARD ALL");
    session.portals().closeAll();
    session.preparedStatements().clear();
    session.variables().resetAll();
    node.backends().locks().releaseAll(session.id());
    return "DISCARD ALL";
  }
}
