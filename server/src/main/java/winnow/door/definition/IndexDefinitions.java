package winnow.door.definition;

import com.google.common.base.Utf8;
import java.util.List;
import java.util.Set;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.door.session.syntax.Statement;
import winnow.query.plan.Plan;
import winnow.query.projection.WantedGroups;
import winnow.query.sql.syntax.Tokens;

/** CREATE INDEX and DROP INDEX. */
record IndexDefinitions(CatalogEdit edit) {
  private static final int MOST_COLUMNS = 4;

  /** Two of them, an ending and a number fit in a name. */
  private static final int LONGEST_PART = 26;

  void create(Table table, Statement.CreateIndex create) {
    ClusterLevel.require(WantedGroups.LEVEL, "CREATE INDEX");
    List<Integer> columns = create.columns().stream().map(name -> column(table, name)).toList();
    if (columns.size() > MOST_COLUMNS || Set.copyOf(columns).size() < columns.size()) {
      throw new WinnowException(
          SqlState.TOO_MANY_COLUMNS,
          "an index has at most " + MOST_COLUMNS + " columns, each once");
    }
    for (int at = 0; at < columns.size(); at++) {
      requireKind(create.columns().get(at), columns.get(at), table, at == 0);
    }
    String name = create.name() == null ? freeName(table, create.columns()) : create.name();
    if (Indexes.isFree(edit.catalog(), name)) {
      edit.add(
          new RelationCommand.AddIndex(table.id(), new TableIndex(name, columns)),
          table.name(),
          create.ifNotExists() ? SqlState.DUPLICATE_TABLE : null);
    } else {
      edit.skipOrFail(
          create.ifNotExists(),
          SqlState.DUPLICATE_TABLE,
          "relation \"" + name + "\" already exists");
    }
  }

  private static int column(Table table, String name) {
    if (name.equals("_seq")) {
      return TableIndex.SEQ;
    } else if (table.indexOf(name) < 0) {
      throw new WinnowException(
          SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" does not exist");
    }
    return table.indexOf(name);
  }

  private static void requireKind(String name, int column, Table table, boolean isFirst) {
    Kind kind = Plan.Scan.typeOf(table, column).kind();
    if (isFirst
        && (column == TableIndex.SEQ || kind == Kind.DATE || kind == Kind.BOOL || kind.isFloat())) {
      throw Tokens.unsupported(
          "an index that begins with \"" + name + "\"",
          "Begin with the column that queries compare by =, such as an id. It cannot be _seq, a"
              + " date, a boolean or a float.");
    } else if (!isFirst && !kind.isInteger() && !kind.isTime() && kind != Kind.DATE) {
      throw Tokens.unsupported(
          "\"" + name + "\" as a further column of an index",
          "Those after the first give an order, and must be integers, dates, times or _seq.");
    }
  }

  private String freeName(Table table, List<String> columns) {
    String stem = cut(table.name()) + "_" + cut(String.join("_", columns)) + "_idx";
    String name = stem;
    for (int number = 1; !Indexes.isFree(edit.catalog(), name); number++) {
      name = stem + number;
    }
    return name;
  }

  private static String cut(String part) {
    String rest = part;
    while (Utf8.encodedLength(rest) > LONGEST_PART) {
      rest = rest.substring(0, rest.offsetByCodePoints(rest.length(), -1));
    }
    return rest;
  }

  String drop(Statement.DropIndexes drop) {
    for (String name : drop.names()) {
      Table table = Indexes.tableOf(edit.catalog(), name);
      if (table == null) {
        edit.skipOrFail(
            drop.ifExists(), SqlState.UNDEFINED_OBJECT, "index \"" + name + "\" does not exist");
      } else {
        edit.relyOnRelation(table.name());
        edit.add(new RelationCommand.RemoveIndex(table.id(), name), table.name(), null);
      }
    }
    return "DROP INDEX";
  }
}
