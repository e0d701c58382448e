package winnow.query.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.pcollections.TreePMap;
import winnow.base.row.Effort;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;

/** The shape of plans, and the limits. Answers are compared with PostgreSQL's in the lab. */
class PlannerTest {
  private static final Table TRADES =
      new Table(
          1,
          "trades",
          List.of(
              new Field("id", Type.TEXT, true),
              new Field("time", Type.TIMESTAMP, false),
              new Field("account", Type.TEXT, false),
              new Field("amount", Type.numeric(18, 2), false)),
          List.of(0));
  private static final Table ACCOUNTS =
      new Table(
          2,
          "accounts",
          List.of(new Field("account", Type.TEXT, true), new Field("desk", Type.INT4, false)),
          List.of(0));
  private static final Schemas SCHEMAS =
      new Schemas(
          new Catalog(
              1, TreePMap.from(Map.of("trades", TRADES, "accounts", ACCOUNTS)), TreePMap.empty()),
          (_, _) -> null,
          table -> table == TRADES ? 100_000_000 : 50_000);

  private static Planned plan(String sql, Type... declared) {
    return Planner.plan(SCHEMAS, sql, Arrays.asList(declared));
  }

  private static List<String> steps(String sql) {
    return PlanText.lines(plan(sql).plan()).stream()
        .map(line -> line.replaceFirst("^ *-> +", ""))
        .toList();
  }

  private static List<String> columns(String sql) {
    return plan(sql).fields().stream().map(Field::name).toList();
  }

  @Test
  void bindingATextThatStandsForAHugeTreeCanBeCanceled() {
    class Canceled extends Effort {
      Planned run(String sql) {
        return asCurrent(() -> plan(sql));
      }

      @Override
      protected void checkpoint() {
        throw canceled();
      }

      @Override
      protected void excuse(long nanos) {}

      @Override
      protected void makeRoom(long bytes) {}
    }
    String nested = "select " + "(".repeat(19) + "true" + " between false and true)".repeat(19);
    assertThatThrownBy(() -> new Canceled().run(nested)).hasMessage("canceling statement");
  }

  @Test
  void aReportIsOneAggregateOverAScanOfOnlyItsColumns() {
    assertThat(
            steps(
                "select a, sum(x) from (select account a, -amount x, id from trades) s where id = $1 group by a"))
        .containsExactly(
            "Aggregate sum(-amount) by account",
            "Scan trades (id, account, amount) where (id = $1)");
  }

  @Test
  void anOuterConditionOrLimitGoesBeforeASubquery() {
    String last =
        "(select amount from trades t where t.account = a.account and t.amount < a.desk order by time limit 1)";
    assertThat(steps("select l.* from accounts a, lateral " + last + " l where desk = 7"))
        .filteredOn(step -> step.startsWith("Scan accounts"))
        .isNotEmpty()
        .allMatch(step -> step.endsWith("(desk = 7)"));
    assertThat(steps("select " + last + " from accounts a order by desk limit 2"))
        .containsSequence("Limit 2::bigint", "Sort by desk", "Scan accounts (account, desk)");
  }

  @Test
  void anAsOfSubqueryIsAJoinOnEachRowsSpan() {
    assertThat(
            steps(
                "select l.* from trades a, lateral (select amount from trades b where b.account = a.account and b.time <= a.time order by time desc limit 1) l"))
        .filteredOn(step -> step.startsWith("Window"))
        .containsExactly("Window lag(time, 1, NULL) partition by account order by time desc");
  }

  @Test
  void aCrossJoinInASubqueryIsOrderedWithTheJoinsAroundIt() {
    assertThat(
            steps(
                "with pairs as (select a.desk, b.account from accounts a, accounts b) select count(*) from pairs p, trades t where t.amount = p.desk and t.account = p.account"))
        .noneMatch(step -> step.startsWith("Loop"));
  }

  @Test
  void joinsOntoAKeyGoBeforeOneThatMultiplies() {
    assertThat(
            steps(
                "select count(*) from accounts a, accounts b, trades t where a.desk = b.desk and t.account = a.account and t.id = b.account"))
        .filteredOn(step -> step.startsWith("Hash"))
        .hasSize(2)
        .allMatch(step -> step.contains("account"));
  }

  @Test
  void whatEachArmOfAnOrAsksOfATableFiltersItsScan() {
    assertThat(
            steps(
                "select 1 from trades t join accounts a using (account) where desk = 1 and amount > 5 or desk = 2 and amount < 0"))
        .contains("Scan accounts (account, desk) where ((desk = 1) or (desk = 2))");
  }

  @Test
  void anAsOfSubqueryOfFewOuterRowsSortsOnlyTheLastRowOfEachGap() {
    assertThat(
            steps(
                "select l.* from accounts a, lateral (select id from trades b where b.account = a.account and b.amount <= a.desk order by amount desc limit 1) l"))
        .anyMatch(step -> step.startsWith("Aggregate max(amount)"))
        .anyMatch(step -> step.startsWith("Hash semi join"));
  }

  @Test
  void hiddenColumnsShowOnlyInRawAndExcludedRows() {
    assertThat(columns("select * from accounts where _seq > 0")).containsExactly("account", "desk");
    assertThat(columns("select * from raw.accounts")).endsWith("desk", "_seq", "_excluded");
    assertThat(columns("select * from excluded.accounts"))
        .endsWith("_seq", "_winner_seq", "_differs");
  }

  @Test
  void rawRowsAreNotTakenToBeUniqueByKey() {
    assertThat(columns("select desk from accounts group by account")).containsExactly("desk");
    assertRefused("select desk from raw.accounts group by account", "42803");
  }

  @Test
  void parametersTakeTheirTypesFromTheirUse() {
    String sql =
        "select $5, $6 + 1 from trades where ($1 is null or time > $1) and amount in ($2, $3) limit $4";
    assertThat(plan(sql, null, null, Type.INT2).parameters())
        .containsExactly(Type.TIMESTAMP, Type.NUMERIC, Type.INT2, Type.INT8, Type.TEXT, Type.INT4);
  }

  @Test
  void theSmallerTableIsHashedAndAKeyReachesBothSides() {
    assertThat(
            steps(
                "select desk from accounts a, trades t where t.account = a.account and a.account = 'x'"))
        .filteredOn(step -> step.startsWith("Scan"))
        .containsExactly(
            "Scan trades (account) where (account = 'x')",
            "Scan accounts (account, desk) where (account = 'x')");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          select 1 from trades t where not exists (select from accounts a where a.account = t.account)
          select (select sum(amount) from trades t where t.account = a.account) from accounts a
          select (select id from trades t where t.account = a.account order by time limit 1) from accounts a
          select 1 from accounts where account not in (select id from trades)
          select account from trades except select account from accounts
          select 1 from trades t, accounts a where (a.account = t.account and desk = 1) or (a.account = t.account and amount > 0)
          """)
  void subqueriesBecomeHashJoinsThatReadEachTableOnce(String sql) {
    assertThat(steps(sql))
        .filteredOn(step -> step.contains(" join"))
        .singleElement()
        .asString()
        .startsWith("Hash");
    assertThat(steps(sql)).filteredOn(step -> step.startsWith("Scan")).hasSize(2);
  }

  @Test
  void aWithEntryIsComputedOnceOnlyIfItsUsesCouldDisagree() {
    String twice = " select * from w a join w b using (id)";
    assertThat(steps("with w as (select id from trades limit 9)" + twice)).contains("Shared");
    assertThat(steps("with w as (select id from trades)" + twice)).doesNotContain("Shared");
    assertThat(steps("with w as (select id from trades limit 9) table w")).doesNotContain("Shared");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          with recursive r as (select 1 union all select 1 from r limit 1) table r | recursive
          select array_agg(id) from trades order by 1 | array
          select id::jsonb from trades | jsonb
          select * from trades for update | locking
          select id collate "en_US" from trades | en_US
          select (array[1, 2])[1:2] | slice
          select * from rows from (generate_series(1, 2)) | ROWS FROM
          select concat(variadic array['a']) | VARIADIC
          select '1'::interval day | qualifier
          select * from trades tablesample system (1) | TABLESAMPLE
          with recursive a as (table trades), trades as (select 1) table a | a later one
          select floor(random() * 2) = any (array[n, n + 1]) from (values (0)) v (n) | a random value
          select random() < all (array[0.3, 0.7]) | a random value
          """)
  void whatIsNotSupportedIsNamed(String sql, String name) {
    assertRefused(sql, "0A000");
    assertThatThrownBy(() -> plan(sql)).hasMessageContaining(name);
  }

  @Test
  void longQueriesThatAreFlatArePlanned() {
    assertThat(
            steps(
                "select 1 from trades where id in ("
                    + repeat(100_000, ",", i -> "'" + i + "'")
                    + ")"))
        .last()
        .asString()
        .contains("100000 values");
    assertThat(
            columns("select id from trades where " + repeat(10_000, " or ", i -> "amount = " + i)))
        .hasSize(1);
    String large = "select amount in (" + "1,".repeat(20_000) + "1) x from trades";
    assertThat(steps("select 1 from (" + large + ") s where x" + " or x".repeat(20_000)))
        .hasSizeLessThan(6);
    assertThat(columns(repeat(2000, " union all ", i -> "select " + i))).hasSize(1);
    assertThat(columns("select " + repeat(300, " + ", _ -> "amount") + " from trades")).hasSize(1);
  }

  @Test
  void queriesThatNestOrMultiplyBeyondTheLimitsAreRefused() {
    List<String> queries =
        List.of(
            "select " + "(".repeat(100_000) + "1" + ")".repeat(100_000),
            "select 1" + " + 1".repeat(100_000),
            "select " + "not ".repeat(100_000) + "true",
            "select * from " + "(select * from ".repeat(5000) + "trades" + ") x".repeat(5000),
            "select 1 from " + repeat(1000, ",", i -> "accounts a" + i),
            "select 1" + " except select 1".repeat(5000),
            "select " + "(".repeat(60) + "true" + " between false and true)".repeat(60),
            "with c0 as (select 1 x), "
                + repeat(
                    60, ",", i -> "c%d as (table c%d union all table c%2$d)".formatted(i + 1, i))
                + " table c60",
            "with c0 as (select 1 x), "
                + repeat(5000, ",", i -> "c%d as (table c%d)".formatted(i + 1, i))
                + " table c5000",
            "select 1 from trades group by cube(" + repeat(40, ",", i -> "amount + " + i) + ")",
            "select (select "
                + "(".repeat(60)
                + "true"
                + " between false and true)".repeat(60)
                + ")",
            "select 1 in (" + "1,".repeat(50_000) + "1) order by 1" + ",1".repeat(50_000),
            "select 1 in (" + "1,".repeat(300_000) + "1)");
    queries.forEach(sql -> assertRefused(sql, "54001"));
  }

  @Test
  void mangledQueriesGetAPlanOrACodedError() {
    List<String> words =
        List.of(
            """
            with w as ( select distinct on ( account ) * from trades order by account , time desc )
            select a . desk , sum ( amount ) filter ( where id like E'x\\\\%' ) , rank ( ) over ( order by 1 rows 2 preceding ) ,
            case when $1 then 1.5e3 else - 1 end :: numeric ( 9 , 2 ) from w left join accounts a using ( account )
            where exists ( select from unnest ( array [ 1 ] ) u where u < a . desk ) and ( id , 1 ) not in ( values ( 'a' , 2 ) )
            group by rollup ( 1 ) having count ( * ) > all ( select 1 ) union all select 1 , 2 , 3 , 4 limit 5"""
                .split("\\s+"));
    SplittableRandom random = new SplittableRandom(1);
    int planned = 0;
    for (int round = 0; round < 20_000; round++) {
      List<String> mangled = new ArrayList<>(words);
      for (int changes = random.nextInt(1, 3); changes > 0; changes--) {
        int at = random.nextInt(mangled.size());
        mangled.set(at, random.nextBoolean() ? "" : words.get(random.nextInt(words.size())));
      }
      String sql = String.join(" ", mangled);
      try {
        plan(sql);
        planned++;
      } catch (WinnowException refused) {
        assertThat(refused.state().code()).as(sql).doesNotStartWith("XX");
      } catch (RuntimeException crash) {
        throw new AssertionError(sql, crash);
      }
    }
    assertThat(planned).isGreaterThan(100);
  }

  private static String repeat(int times, String between, IntFunction<String> part) {
    return IntStream.range(0, times).mapToObj(part).collect(joining(between));
  }

  private static void assertRefused(String sql, String state) {
    assertThatThrownBy(() -> plan(sql), sql.substring(0, Math.min(60, sql.length())))
        .isInstanceOfSatisfying(
            WinnowException.class, error -> assertThat(error.state().code()).isEqualTo(state));
  }
}
