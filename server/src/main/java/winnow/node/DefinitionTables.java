package winnow.node;

import static winnow.query.sql.RelationOids.id;

import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Field;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.View;
import winnow.door.session.role.Access;
import winnow.query.sql.Schemas;
import winnow.query.sql.ViewText;
import winnow.query.sql.catalog.SystemTable;

/** The tables of the sys schema that list views, grants and the changes to definitions. */
final class DefinitionTables {
  private record ViewColumn(View view, int index) {
    Field field() {
      return view.fields().get(index);
    }
  }

  record ShownView(View view, String definition) {}

  private record ViewRead(View view, String relation) {}

  private DefinitionTables() {}

  static List<SystemTable> all() {
    return List.of(
        views("sys.views", listing -> listing.number("id", shown -> id(shown.view))),
        Listing.streaming("sys.view_reads", DefinitionTables::reads)
            .number("view_id", read -> id(read.view))
            .relation("view_name", read -> read.view.name())
            .text("relation", ViewRead::relation),
        Listing.streaming("sys.view_columns", (state, _) -> columns(state))
            .number("view_id", column -> id(column.view))
            .relation("view_name", column -> column.view.name())
            .number("position", column -> column.index + 1)
            .text("name", column -> column.field().name())
            .number("type_oid", column -> column.field().type().oid())
            .number("precision", column -> column.field().type().precision())
            .number("scale", column -> column.field().type().scale()),
        privileges("grants", Access::grants),
        privileges("privileges", Access::held),
        new Listing<>("changes", state -> ChangeLog.lines(state.catalog()))
            .number("number", ChangeLog.Line::number)
            .time("at", line -> line.millis() * 1000)
            .text("role", ChangeLog.Line::role)
            .text("statement", ChangeLog.Line::statement));
  }

  private static SystemTable privileges(
      String name, Function<Catalog, Stream<Access.Granted>> rows) {
    return Listing.streaming("sys." + name, (state, _) -> rows.apply(state.catalog()))
        .relation("relation", Access.Granted::relation)
        .text("role", Access.Granted::role)
        .text("privilege", Access.Granted::privilege);
  }

  /** A listing of views, whose first column the caller adds. */
  static SystemTable views(String qualifiedName, UnaryOperator<Listing<ShownView>> withNumber) {
    return withNumber
        .apply(Listing.streaming(qualifiedName, DefinitionTables::shown))
        .relation("name", shown -> shown.view.name())
        .text("definition", ShownView::definition)
        .flag("materialized", shown -> shown.view.materialized());
  }

  private static Stream<ShownView> shown(LedgerState state, Schemas whole) {
    return state.catalog().views().all().stream()
        .map(view -> new ShownView(view, ViewText.current(state.catalog(), whole, view)));
  }

  private static Stream<ViewColumn> columns(LedgerState state) {
    return state.catalog().views().all().stream()
        .flatMap(
            view ->
                IntStream.range(0, view.fields().size()).mapToObj(i -> new ViewColumn(view, i)));
  }

  private static Stream<ViewRead> reads(LedgerState state, Schemas whole) {
    return state.catalog().views().all().stream()
        .flatMap(
            view ->
                view.reads().values().stream()
                    .map(source -> new ViewRead(view, source.name(whole.catalog()))));
  }
}
