package winnow.door.session;

import com.google.common.collect.Maps;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.door.session.backend.TransactionStatus;
import winnow.door.session.role.Access;
import winnow.door.session.role.Privilege;
import winnow.door.session.setting.AsOf;
import winnow.door.session.setting.Variables;
import winnow.door.session.transaction.Transaction;
import winnow.door.session.upgraded.OldNames;
import winnow.query.coordination.QueryContext;
import winnow.query.engine.QueryEngine;
import winnow.query.rewrite.TableTail;

/** A session's planned query. */
public final class SessionQuery {
  /** Drivers know this error, and prepare the statement again. */
  public static final String RESULT_CHANGED = "cached plan must not change result type";

  private final Sessions node;
  private final Session session;
  private final String sql;
  private final List<@Nullable Type> declared;
  private final long preparedIn;
  private QueryEngine.Prepared plan;
  private Set<Integer> keys = Set.of();
  private Set<Integer> plannedKeys = keys;
  private long readAt;
  private boolean checksPositions = true;

  /** From which number on its last run gave all rows of its table. */
  private long wholeFrom;

  /** The state in which its last run began, if that filled keys and has yet to be noted. */
  private @Nullable LedgerState readIn;

  public SessionQuery(Sessions node, Session session, String sql, List<@Nullable Type> declared) {
    this.node = node;
    this.session = session;
    this.sql = sql;
    this.declared = declared;
    preparedIn = session.transaction().number();
    AsOf asOf = session.variables().asOf();
    plan = prepare(asOf == null ? session.transaction().moment() : momentOf(asOf));
  }

  private QueryEngine.Prepared prepare(PastNames.Moment moment) {
    return session.withCatalog(
        _ -> node.engine().prepare(seen(moment, node.ledger().state()).catalog(), sql, declared));
  }

  private LedgerState seen(PastNames.Moment moment, LedgerState real) {
    return node.pastCatalogs().at(moment, real, session.transaction().changes());
  }

  private PastNames.Moment momentOf(AsOf asOf) {
    PastNames.Moment moment = node.pastCatalogs().momentOf(asOf);
    if (moment == null && mayNameRelations()) {
      moment = ReadPoint.choose(node, session).moment();
      node.pastCatalogs().note(asOf, moment);
    }
    return moment == null ? PastNames.Moment.NOW : moment;
  }

  /** A query that names none must run without a majority, and whatever {@code as_of} is. */
  private boolean mayNameRelations() {
    try {
      return !prepare(PastNames.Moment.NOW).reached().isEmpty();
    } catch (WinnowException wrongToday) {
      if (wrongToday.state().equals(SqlState.CANCELED)) {
        throw wrongToday;
      }
      return true;
    }
  }

  public List<Type> parameters() {
    return plan.parameters();
  }

  /** See {@link Prepared}. */
  public Map<Integer, Integer> arrayOids() {
    return Maps.transformValues(plan.arrayParameters(), Type::oid);
  }

  /** Known once it has run to fill keys. */
  Map<Integer, Integer> bareParameters() {
    return plan.bareParameters();
  }

  /** The tables and views that it names. */
  public Set<String> relations() {
    return plan.relations();
  }

  public List<Field> fields() {
    return plan.fields();
  }

  /** Says which of its outputs fill key columns in the runs to come. */
  public void fillKeys(IntPredicate isKey) {
    keys =
        IntStream.range(0, fields().size())
            .filter(isKey)
            .boxed()
            .collect(Collectors.toUnmodifiableSet());
  }

  /** For a query whose bounds on {@code _seq} are the server's own, and no job's position. */
  SessionQuery withoutPositions() {
    checksPositions = false;
    return this;
  }

  /** Runs a whole statement's query, which sees what an implicit transaction wrote before it. */
  public Batches start(List<Argument> arguments) {
    storeRowsThatItReads(false);
    return run(arguments);
  }

  /**
   * Commits an implicit transaction so far, if this query of a write must see its rows, and says
   * whether it did. That divides the transaction, so a query of other tables or of the past leaves
   * it as it is, as does one that would be refused.
   */
  public boolean storeRowsThatItReads() {
    return storeRowsThatItReads(true);
  }

  private boolean storeRowsThatItReads(boolean forWrite) {
    boolean must =
        session.transaction().hasImplicitRows()
            && (plan.tables().isEmpty() ? plan.showsWatermark() : readsOwnRows())
            && session.variables().asOf() == null;
    if (must) {
      requireRights(session.transaction().changes().over(node.ledger().state()));
      session.transaction().storeForRead(forWrite);
    }
    return must;
  }

  /**
   * Runs in the middle of a statement, whose rows so far must not be stored. If another connection
   * replaces a table before the first row has come, it starts over with the new one.
   */
  public Batches run(List<Argument> arguments) {
    if (!needsWatermark() || session.transaction().isPinned()) {
      return attempt(arguments, null);
    }
    long step = session.step();
    BooleanSupplier isOnlyReader = () -> session.step() == step;
    return new RestartedRead(
        () -> {
          session.transaction().unpin();
          return attempt(arguments, isOnlyReader);
        },
        isOnlyReader);
  }

  /** What a block learns of its tables must hold for its later reads of them. */
  private boolean needsWatermark() {
    return plan.needsWatermark()
        || (plan.listsTables()
            && session.status() != TransactionStatus.IDLE
            && session.variables().asOf() == null);
  }

  /** With {@code mayMove}, a live read can go on to a later watermark for as long as that holds. */
  private Batches attempt(List<Argument> arguments, @Nullable BooleanSupplier mayMove) {
    Transaction transaction = session.transaction();
    ReadPoint point = needsWatermark() ? ReadPoint.choose(node, session) : null;
    if (point == null && plan.listsNames()) {
      transaction.catchUp();
    }
    LedgerState real = point == null ? node.ledger().state() : point.state();
    long watermark = point == null ? real.watermark() : point.watermark();
    LedgerState state = seen(point == null ? PastNames.Moment.NOW : point.moment(), real);
    planFor(state);
    Access access = requireRights(state);
    if (point != null && point.chosen()) {
      new OldNames(real, node.stamps()).requireKnown(watermark, plan.relations(), plan.reached());
    }
    if (point != null) {
      refuseOwnRows();
      transaction.noteRead(plan.tables(), watermark);
      readAt = watermark;
    }
    Variables variables = session.variables();
    boolean outsider =
        !plan.reached().stream()
            .allMatch(name -> access.has(state.catalog(), Privilege.SELECT, name));
    Batch values = read(arguments, variables.zone());
    Set<Long> read = plan.tables();
    TableTail tail = plan.tail();
    readIn = keys.isEmpty() ? null : real;
    wholeFrom = tail == null ? Long.MAX_VALUE : tail.firstSeq(values);
    Batches rows =
        node.engine()
            .execute(
                outsider ? node.engine().forOutsider(state.catalog(), plan) : plan,
                values,
                new QueryContext(
                    state,
                    watermark,
                    variables.zone(),
                    transaction.nowMicros(),
                    transaction.statementMicros(),
                    settings(variables),
                    point == null || point.chosen()
                        ? access::shown
                        : catalog -> ClosedRows.coveredBy(access.shown(catalog), watermark),
                    table ->
                        (!outsider && read.contains(table))
                            || mayRead(access, state.catalog(), table),
                    mayMove == null || variables.asOf() != null || state != real
                        ? null
                        : (later, to) -> mayMove.getAsBoolean() && move(real, later, to)));
    return outsider && plan.viewsMayFail() ? new ValuelessErrors(rows) : rows;
  }

  private Map<String, String> settings(Variables variables) {
    if (checksPositions) {
      return variables.all();
    }
    Map<String, String> all = new HashMap<>(variables.all());
    all.put(QueryContext.CHECK_POSITIONS, "off");
    return all;
  }

  private void planFor(LedgerState state) {
    if (plan.catalogVersion() != state.catalog().version() || !keys.equals(plannedKeys)) {
      QueryEngine.Prepared fresh = node.engine().prepare(state.catalog(), sql, declared, keys);
      if (!fresh.fields().equals(fields()) || !fresh.parameters().equals(parameters())) {
        // A client that has only just prepared it has done nothing wrong, and need only try again.
        boolean isNew = preparedIn == session.transaction().number();
        throw new WinnowException(
            isNew ? Conflicts.CONFLICT : SqlState.NOT_SUPPORTED, RESULT_CHANGED);
      }
      plan = fresh;
      plannedKeys = keys;
    }
  }

  /** Throws what a live run would now be refused with, for its rights or its columns. */
  void requireRunnable() {
    LedgerState state = session.transaction().changes().over(node.ledger().state());
    planFor(state);
    requireRights(state);
  }

  /** Whether its last run scanned this table. */
  boolean reads(long table) {
    return plan.tables().contains(table);
  }

  private static boolean mayRead(Access access, Catalog catalog, long id) {
    Table table = catalog.table(id);
    return table != null && access.has(catalog, Privilege.SELECT, table.name());
  }

  /** The plan and the rights hold only for the catalog that they were checked against. */
  private boolean move(LedgerState from, LedgerState later, long watermark) {
    if (later.catalog().version() != from.catalog().version()) {
      return false;
    }
    session.transaction().unpin();
    session.transaction().pin(later, watermark);
    return true;
  }

  private Access requireRights(LedgerState state) {
    Access access = session.access();
    for (String relation : plan.relations()) {
      access.require(state.catalog(), Privilege.SELECT, relation);
    }
    return access;
  }

  /** See {@link Transaction#requireUnshifted}. */
  void requireUnshifted(Table copy) {
    session.transaction().requireUnshifted(copy, plan);
  }

  /** Says that the rows of its last run, which were so many, have gone into this table. */
  public void noteCopiedTo(Table table, long rows) {
    LedgerState state = Objects.requireNonNullElse(readIn, node.ledger().state());
    readIn = null;
    session.transaction().noteCopy(table, plan, rows, wholeFrom, readAt, state);
  }

  /** Says that the value of its last run has gone into the key of a row of this table. */
  void noteKeyGivenTo(Table table) {
    readIn = null;
    session.transaction().noteKeyFrom(plan, table, readAt);
  }

  /** Whether it reads a table to which the transaction has added rows. */
  boolean readsOwnRows() {
    return !Collections.disjoint(plan.tables(), session.transaction().written());
  }

  /** Rows have no verdict before they are committed, so such a read would silently lack them. */
  private void refuseOwnRows() {
    if (session.variables().asOf() == null && readsOwnRows()) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "a transaction cannot read a table that holds its own rows before they are committed",
          "COMMIT first, or use autocommit. SET winnow.as_of reads the table without them.");
    }
  }

  private Batch read(List<Argument> arguments, ZoneId zone) {
    List<Type> types = parameters();
    if (arguments.size() < types.size()) {
      throw new WinnowException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + types.size());
    }
    List<Column> columns = new ArrayList<>(types.size());
    for (Type type : types) {
      Argument argument = arguments.get(columns.size());
      ColumnBuilder column = new ColumnBuilder(type.form(), 1);
      boolean exact = plan.exactParameters().contains(columns.size());
      argument.addTo(column, CellReaders.reader(type, argument.binary(), exact, zone));
      columns.add(column.build());
    }
    return new Batch(1, columns);
  }
}
