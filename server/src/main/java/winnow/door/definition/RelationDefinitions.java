package winnow.door.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.View;
import winnow.door.session.SelectedRows;
import winnow.door.session.Session;
import winnow.door.session.SessionQuery;
import winnow.door.session.Sessions;
import winnow.door.session.setting.Notice;
import winnow.door.session.syntax.FlywayHistory;
import winnow.door.session.syntax.RelationKind;
import winnow.door.session.syntax.Statement;
import winnow.door.session.syntax.TableShapes;
import winnow.query.engine.QueryEngine;
import winnow.query.projection.Projections;
import winnow.query.sql.syntax.Tokens;

/** The statements that make, change and drop tables and views. Each returns its tag. */
record RelationDefinitions(Sessions node, CatalogEdit edit) {
  private static final SqlState WRONG_KIND = new SqlState("42809");

  /** The level from which what a materialized view keeps can be planned. */
  private static final int MATERIALIZED_LEVEL = 3;

  String createTable(Statement.CreateTable create) {
    String name = create.name();
    if (isFree(name, create.ifNotExists())) {
      Table bare = new ColumnDefinitions(this).of(create);
      Map<String, String> options =
          TableOptionRules.stored(bare, ClosedPeriod.NONE, create.options(), List.of());
      TableOptionRules.requireStorage(edit.state(), options);
      // What the transaction itself has renamed or dropped is not another connection's new table.
      boolean yields =
          create.ifNotExists() && Relations.fields(edit.state().catalog(), name) == null;
      edit.changes()
          .add(
              new CatalogCommand.CreateTable(name, bare.fields(), create.key(), options),
              name,
              yields ? SqlState.DUPLICATE_TABLE : null);
    }
    return "CREATE TABLE";
  }

  private boolean isFree(String name, boolean ifNotExists) {
    boolean free = Relations.fields(edit.catalog(), name) == null;
    // The command that takes a free name checks it again.
    if (!free) {
      edit.relyOnRelation(name);
      edit.skipOrFail(
          ifNotExists, SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
    return free;
  }

  /** See {@link SessionQuery#storeRowsThatItReads}. */
  boolean storeRowsThatItReads(Statement.CreateTableAs create) {
    return create.withData()
        && !edit.session().transaction().written().isEmpty()
        && Relations.fields(edit.catalog(), create.name()) == null
        && new SessionQuery(node, edit.session(), create.query(), List.of()).storeRowsThatItReads();
  }

  String createTableAs(Statement.CreateTableAs create) {
    Session session = edit.session();
    SessionQuery query = new SessionQuery(node, session, create.query(), List.of());
    if (!isFree(create.name(), create.ifNotExists())) {
      return "CREATE TABLE AS";
    }
    query.relations().forEach(edit::relyOnRelation);
    Statement.CreateTable table = TableShapes.table(create, query.fields());
    createTable(table);
    query.fillKeys(table.key()::contains);
    if (!create.withData()) {
      return "CREATE TABLE AS";
    }
    try (Batches selected = query.run(List.of())) {
      long rows =
          session.load(
              "INSERT",
              create.name(),
              List.of(),
              target ->
                  new SelectedRows(selected, query.fields(), target, session.variables().zone()));
      query.noteCopiedTo(session.table(create.name()), rows);
      return "SELECT " + rows;
    }
  }

  String createMaterializedView(Statement.CreateMaterializedView create) {
    if (isFree(create.view().name(), create.ifNotExists())) {
      ClusterLevel.require(MATERIALIZED_LEVEL, "CREATE MATERIALIZED VIEW");
      createView(create.view(), true);
    }
    return "CREATE MATERIALIZED VIEW";
  }

  /** A materialized view is never stale, so only its name is checked. */
  String refresh(Statement.RefreshView refresh) {
    Relations.require(edit.catalog(), refresh.name());
    requireKind(refresh.name(), RelationKind.MATERIALIZED_VIEW);
    return "REFRESH MATERIALIZED VIEW";
  }

  String createView(Statement.CreateView create, boolean materialized) {
    Catalog catalog = edit.catalog();
    QueryEngine.Prepared query = node.engine().prepare(catalog, create.query(), List.of());
    if (!query.parameters().isEmpty()) {
      throw new WinnowException(SqlState.UNDEFINED_PARAMETER, "a view cannot have parameters");
    } else if (create.columns().size() > query.fields().size()) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    } else if (create.replace()) {
      requireKind(create.name(), RelationKind.VIEW);
      edit.relyOnRelation(create.name());
    }
    query.relations().forEach(edit::relyOnRelation);
    List<Field> fields = new ArrayList<>(query.fields());
    for (int i = 0; i < create.columns().size(); i++) {
      fields.set(i, new Field(create.columns().get(i), fields.get(i).type(), false));
    }
    TableShapes.requireDistinct(names(fields));
    Map<String, View.Source> reads = new TreeMap<>();
    query
        .relations()
        .forEach(
            name ->
                reads.put(
                    name,
                    new View.Source(
                        Relations.requireId(catalog, name),
                        names(Relations.require(catalog, name)))));
    String zone = edit.session().variables().zone().getId();
    View old = create.replace() ? catalog.views().get(create.name()) : null;
    long id = old == null ? CatalogEdit.uniqueNumber(node) : old.id();
    View view =
        new View(
            id, create.name(), Revision.NONE, create.query(), fields, reads, zone, materialized);
    if (materialized) {
      Projections.plan(catalog, view);
    }
    // It finds columns by their places, also those that the transaction itself has added.
    List<Premise> sources =
        reads.keySet().stream()
            .map(catalog.tables()::get)
            .filter(Objects::nonNull)
            .map(table -> Premise.table(table, false))
            .toList();
    edit.add(new CatalogCommand.Require(sources), create.name(), null);
    edit.add(new RelationCommand.PutView(view), create.name(), null);
    return "CREATE VIEW";
  }

  private static List<String> names(List<Field> fields) {
    return fields.stream().map(Field::nameInUse).toList();
  }

  String drop(Statement.DropRelations drop) {
    drop.names().forEach(drop.ifExists() ? edit::relyOnRelationOrItsDrop : edit::relyOnRelation);
    List<String> names =
        drop.names().stream().filter(name -> exists(name, drop.kind(), drop.ifExists())).toList();
    names.forEach(name -> requireKind(name, drop.kind()));
    names.forEach(name -> drop(name, drop));
    return "DROP " + drop.kind().keywords();
  }

  /** Drops a view, and those that read it, along with what it depends on. */
  void dropAlong(View view) {
    edit.relyOnRelationOrItsDrop(view.name());
    drop(view.name(), new Statement.DropRelations(RelationKind.VIEW, List.of(), true, true));
  }

  /** The views that read it go first, as far as the statement lets them. */
  private void drop(String name, Statement.DropRelations drop) {
    Long id = Relations.id(edit.catalog(), name);
    if (id == null) {
      return;
    }
    for (View reader : Relations.readers(edit.catalog(), id)) {
      if (drop.cascade() || drop.names().contains(reader.name())) {
        edit.relyOnRelationOrItsDrop(reader.name());
        drop(reader.name(), drop);
      }
    }
    if (edit.catalog().table(id) != null) {
      refuseIfFed(name);
      edit.add(new CatalogCommand.DropTable(id), name, SqlState.UNDEFINED_TABLE);
    } else {
      RelationKind kind = RelationKind.of(Objects.requireNonNull(edit.catalog().views().get(id)));
      edit.add(new RelationCommand.RemoveView(id), name, SqlState.UNDEFINED_TABLE);
      if (!drop.names().contains(name)) {
        edit.session().notify(Notice.note("drop cascades to " + kind.words() + " " + name));
      }
    }
  }

  String rename(Statement.Rename rename) {
    String name = rename.relation();
    edit.relyOnRelation(name);
    if (exists(name, rename.kind(), rename.ifExists())) {
      refuseIfFed(name);
      if (rename.kind() != RelationKind.TABLE) {
        requireKind(name, rename.kind());
      }
      edit.add(
          rename.column() == null
              ? new RelationCommand.SetName(Relations.requireId(edit.catalog(), name), rename.to())
              : new RelationCommand.RenameColumn(table(name).id(), rename.column(), rename.to()),
          name,
          null);
    }
    return "ALTER " + rename.kind().keywords();
  }

  String alterColumns(Statement.AlterColumns alter) {
    edit.relyOnRelation(alter.table());
    if (exists(alter.table(), RelationKind.TABLE, alter.ifExists())) {
      ColumnDefinitions columns = new ColumnDefinitions(this);
      alter.changes().forEach(change -> columns.apply(table(alter.table()), change));
    }
    return "ALTER TABLE";
  }

  String alterOptions(Statement.AlterOptions alter) {
    edit.relyOnRelation(alter.table());
    if (exists(alter.table(), RelationKind.TABLE, alter.ifExists())) {
      Table table = table(alter.table());
      alter.set().keySet().forEach(TableOptionRules::requireChangeable);
      alter.reset().forEach(TableOptionRules::requireChangeable);
      Map<String, String> set =
          TableOptionRules.stored(
              table, edit.catalog().closedOf(table.id()), alter.set(), alter.reset());
      TableOptionRules.requireStorage(edit.state(), set);
      edit.add(new RelationCommand.SetOptions(table.id(), set, alter.reset()), table.name(), null);
      RejectionTables.requireOpen(edit, table.name());
    }
    return "ALTER TABLE";
  }

  String expire(Statement.Expire expire) {
    edit.relyOnRelation(expire.table());
    if (exists(expire.table(), RelationKind.TABLE, expire.ifExists())) {
      new Expiry(node, edit).run(table(expire.table()), expire);
    }
    return "ALTER TABLE";
  }

  String close(Statement.ClosePeriod close) {
    edit.relyOnRelation(close.table());
    if (exists(close.table(), RelationKind.TABLE, close.ifExists())) {
      new PeriodClosing(node, edit).run(table(close.table()), close.column(), close.before());
      RejectionTables.requireOpen(edit, close.table());
    }
    return "ALTER TABLE";
  }

  String addKey(Statement.AddKey add) {
    edit.relyOnRelation(add.table());
    Table table = edit.catalog().tables().get(add.table());
    if (table == null
        || !FlywayHistory.is(table.fields())
        || !add.key().stream().map(table::indexOf).toList().equals(table.key())) {
      throw Tokens.unsupported(
          "ALTER TABLE ... ADD CONSTRAINT", "The primary key is given in CREATE TABLE.");
    }
    return "ALTER TABLE";
  }

  String createIndex(Statement.CreateIndex create) {
    edit.relyOnRelation(create.table());
    Relations.require(edit.catalog(), create.table());
    Table table = table(create.table());
    if (!FlywayHistory.is(table.fields())) {
      new IndexDefinitions(edit).create(table, create);
    }
    return "CREATE INDEX";
  }

  private boolean exists(String name, RelationKind kind, boolean ifExists) {
    boolean found = Relations.fields(edit.catalog(), name) != null;
    if (!found) {
      edit.skipOrFail(
          ifExists, SqlState.UNDEFINED_TABLE, kind.words() + " \"" + name + "\" does not exist");
    }
    return found;
  }

  /** The table of a name that exists. */
  private Table table(String name) {
    requireKind(name, RelationKind.TABLE);
    return Objects.requireNonNull(edit.catalog().tables().get(name));
  }

  private void requireKind(String name, RelationKind kind) {
    Catalog catalog = edit.catalog();
    View view = catalog.views().get(name);
    if (view != null
        ? RelationKind.of(view) != kind
        : kind != RelationKind.TABLE && catalog.tables().containsKey(name)) {
      throw new WinnowException(WRONG_KIND, "\"" + name + "\" is not a " + kind.words());
    }
  }

  private void refuseIfFed(String table) {
    edit.premises().add(Premise.subscriptions(edit.state().catalog()));
    for (Subscription subscription : Subscription.all(edit.catalog())) {
      if (subscription.writesTo(table)) {
        throw new WinnowException(
            Relations.DEPENDED_ON,
            "subscription \"" + subscription.name() + "\" writes to table \"" + table + "\"",
            "Use DROP SUBSCRIPTION first.");
      }
    }
  }
}
