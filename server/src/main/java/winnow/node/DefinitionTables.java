package winnow.node;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import winnow.base.row.Field;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.ChangeLog;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.View;
import winnow.door.session.Access;
import winnow.query.engine.QueryEngine.SystemTable;
import winnow.query.sql.Schemas;
import winnow.query.sql.ViewText;

/** The tables of the sys schema that list views, grants and the changes to definitions. */
final class DefinitionTables {
  private record ViewColumn(View view, int index) {
    Field field() {
      return view.fields().get(index);
    }
  }

  private record ShownView(View view, String definition) {}

  private record ViewRead(View view, String relation) {}

  private DefinitionTables() {}

  static List<SystemTable> all() {
    return List.of(
        Listing.ofTexts("views", DefinitionTables::views)
            .number("id", shown -> id(shown.view))
            .text("name", shown -> shown.view.name())
            .text("definition", ShownView::definition),
        new Listing<>("view_reads", DefinitionTables::reads)
            .number("view_id", read -> id(read.view))
            .text("view_name", read -> read.view.name())
            .text("relation", ViewRead::relation),
        new Listing<>("view_columns", DefinitionTables::columns)
            .number("view_id", column -> id(column.view))
            .text("view_name", column -> column.view.name())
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

  private static SystemTable privileges(String name, Function<Catalog, List<Access.Granted>> rows) {
    return new Listing<>(name, state -> rows.apply(state.catalog()))
        .text("relation", Access.Granted::relation)
        .text("role", Access.Granted::role)
        .text("privilege", Access.Granted::privilege);
  }

  /** Only for pg_catalog, which needs a steady number. */
  private static long id(View view) {
    return Hashing.komihash5_0().hashCharsToLong(view.name()) >>> 1;
  }

  private static List<ShownView> views(LedgerState state, Schemas whole) {
    return View.all(state.catalog()).stream()
        .map(view -> new ShownView(view, ViewText.current(state.catalog(), whole, view)))
        .toList();
  }

  private static List<ViewColumn> columns(LedgerState state) {
    return View.all(state.catalog()).stream()
        .flatMap(
            view -> IntStream.range(0, view.fields().size()).mapToObj(i -> new ViewColumn(view, i)))
        .toList();
  }

  private static List<ViewRead> reads(LedgerState state) {
    return View.all(state.catalog()).stream()
        .flatMap(view -> view.sources().stream().map(name -> new ViewRead(view, name)))
        .toList();
  }
}
