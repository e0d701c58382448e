package winnow.node;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.session.LoneNode;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Bindings;
import winnow.query.plan.Datum;
import winnow.query.plan.Plan;
import winnow.query.sql.Planner;
import winnow.query.sql.Schemas;
import winnow.query.sql.catalog.SystemRows;
import winnow.query.sql.catalog.SystemTable;

class CatalogQueriesTest {

  /** The oid of t7 is 16440. */
  private static final LedgerState MANY =
      withTables(IntStream.rangeClosed(1, 3000).mapToObj(i -> "t" + i).toList());

  private static LoneNode node;
  private static Map<String, SystemTable> tables;
  private static Workspace workspace;

  private int listedTables;
  private int largestBatchRows;

  @BeforeAll
  static void start(@TempDir Path folder) {
    node = new LoneNode(folder, Map.of(), null);
    workspace = new Workspace(node.host());
    tables =
        Stream.of(
                SysTables.all(node, new Health(node.host(), node, null, null), null),
                DefinitionTables.all(),
                CatalogTables.all())
            .flatMap(List::stream)
            .collect(toMap(table -> table.schema() + "." + table.name(), table -> table));
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  private static LedgerState withTables(List<String> names) {
    List<Field> fields =
        List.of(new Field("id", Type.INT8, true), new Field("note", Type.TEXT, false));
    Catalog catalog = LedgerState.EMPTY.catalog();
    for (int i = 0; i < names.size(); i++) {
      catalog = catalog.with(new Table(i + 1, names.get(i), fields, List.of(0)), 1);
    }
    return LedgerState.EMPTY.with(catalog);
  }

  private List<String> rows(LedgerState state, String sql, boolean narrowed) {
    Schemas schemas =
        new Schemas(
            state.catalog(),
            (schema, name) ->
                tables.containsKey(schema + "." + name)
                    ? tables.get(schema + "." + name).fields()
                    : null,
            _ -> 1);
    SystemRows system = new SystemRows(tables, state, this::counted, _ -> true, schemas);
    List<String> rows = new ArrayList<>();
    try (Execution execution = workspace.open(Bindings.NONE, schemas)) {
      Plan plan = execution.bind(Planner.plan(schemas, sql, List.of()).plan());
      Streams.drain(
          execution.run(
              narrowed ? system.narrowed(plan, execution) : plan,
              leaf -> system.open((Plan.SystemScan) leaf)),
          batch -> add(batch, rows));
    }
    return rows.stream().sorted().toList();
  }

  private Catalog counted(Catalog listed) {
    listedTables += listed.tables().size();
    return listed;
  }

  private void add(Batch batch, List<String> rows) {
    largestBatchRows = Math.max(largestBatchRows, batch.rows());
    IntStream.range(0, batch.rows())
        .forEach(
            row ->
                rows.add(
                    Lists.transform(batch.columns(), column -> Datum.of(column, row)).toString()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM information_schema.columns WHERE table_schema = 'public' AND table_name = 't7'",
        "SELECT * FROM information_schema.tables WHERE table_name IN ('t7', 't8')",
        """
    SELECT column_name FROM information_schema.table_constraints c
    JOIN information_schema.key_column_usage USING (constraint_name) WHERE c.table_name = 't7'""",
        "SELECT oid, pg_get_userbyid(relowner) FROM pg_class WHERE relname ~ '^(t7)$'",
        """
    SELECT c.relkind FROM pg_class c LEFT JOIN pg_class toast ON c.reltoastrelid = toast.oid
    WHERE c.oid = '16440'""",
        """
    SELECT k.relname, pg_get_indexdef(indexrelid, 0, true), pg_get_constraintdef(p.oid, true)
    FROM pg_class c, pg_class k, pg_index LEFT JOIN pg_constraint p ON conindid = indexrelid
    WHERE c.oid = '16440' AND c.oid = indrelid AND indexrelid = k.oid""",
        """
    SELECT attname, row_number() OVER (PARTITION BY attrelid ORDER BY attnum)
    FROM pg_namespace n JOIN pg_class c ON relnamespace = n.oid JOIN pg_attribute ON attrelid = c.oid
    WHERE nspname LIKE 'public' AND relname LIKE 't777%'""",
        "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'raw.t7'::regclass",
        "SELECT * FROM pg_indexes WHERE indexname = 't7_pkey'",
        "SELECT * FROM sys.columns JOIN sys.tables t ON t.name = table_name WHERE t.name = 't7'"
      })
  void aQueryAboutOneTableListsFewOfThousands(String sql) {
    assertThat(rows(MANY, sql, true)).isNotEmpty();
    assertThat(listedTables).isLessThan(30);
  }

  @Test
  void theWholeCatalogComesInSmallBatches() {
    assertThat(rows(MANY, "TABLE sys.columns", true)).hasSize(6000);
    assertThat(largestBatchRows).isLessThanOrEqualTo(1024);
  }

  @Test
  void narrowingChangesNoAnswer() {
    LedgerState state =
        withTables(List.of("a", "a_pkey", "a_p", "ab", "A", "raw.a", "16392", "a%", "b"));
    List<String> conditions =
        """
        relname = 'a'; relname = 'a_pkey'; relname IN ('16392', 'raw.a', NULL); relname = 'a '::char(2)
        relname LIKE 'a_p%'; relname LIKE 'a\\_pk%'; relname LIKE 'a\\%'; relname LIKE 'a!%' ESCAPE '!'
        relname ~ '^(a_.*)$'; relname ~ '^(a|b)$'; upper(relname) = 'A'; relname = 'a' OR oid > 16420
        oid = 16393; oid = 16392.0; oid = 16392::float8; oid = '"raw"."raw.a"'::regclass; relname IS NULL"""
            .lines()
            .flatMap(line -> Stream.of(line.split("; ")))
            .toList();
    List<String> shapes =
        new ArrayList<>(
            List.of(
                "SELECT attrelid FROM pg_attribute WHERE attrelid IN (SELECT oid FROM pg_class WHERE %s)",
                "SELECT attrelid FROM pg_attribute WHERE attrelid NOT IN (SELECT oid FROM pg_class WHERE %s)",
                "SELECT oid FROM pg_class WHERE (%s) AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = oid)",
                "SELECT (SELECT count(*) FROM pg_attribute WHERE attrelid = oid + 8) FROM pg_class WHERE %s",
                "SELECT * FROM (SELECT oid, relname, rank() OVER (ORDER BY oid) FROM pg_class) c WHERE %s",
                "SELECT * FROM (SELECT oid, relname FROM pg_class ORDER BY oid DESC LIMIT 9) c WHERE %s",
                "SELECT * FROM (SELECT max(oid) AS oid, relname FROM pg_class GROUP BY 2) c WHERE %s",
                "WITH c AS (TABLE pg_class) SELECT oid FROM c WHERE %s UNION ALL SELECT oid FROM c"));
    for (String kind : List.of("INNER", "LEFT", "RIGHT", "FULL")) {
      String join = "SELECT oid, indrelid FROM pg_index " + kind + " JOIN ";
      shapes.add(join + "pg_class ON oid = indrelid WHERE %s");
      shapes.add(join + "(SELECT * FROM pg_class WHERE %s) c ON oid = indrelid");
    }
    for (List<String> pair : Lists.cartesianProduct(List.of(shapes, conditions))) {
      String sql = pair.getFirst().formatted(pair.getLast());
      assertThat(rows(state, sql, true)).as(sql).isEqualTo(rows(state, sql, false));
    }
  }
}
