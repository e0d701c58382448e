package winnow.node;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Effort;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.HolderSet;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Markers;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Segments;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.cluster.ledger.catalog.UnsavedKeys;
import winnow.door.message.TimeSpelling;
import winnow.door.session.upgraded.OldTables;
import winnow.node.Health.Coverage;
import winnow.query.sql.catalog.SystemTable;

/** The sys schema: the ledger's state as this node has it. Only names need a majority. */
final class SysTables {
  /** A table's segments are fetched together, and each takes about this much. */
  private static final long SEGMENT_BYTES = 256;

  private record ExtentRow(
      long id,
      String table,
      String state,
      long rows,
      long excluded,
      List<Integer> holders,
      boolean archived) {}

  private record OptionRow(String table, String name, String value) {
    static Stream<OptionRow> of(Table table) {
      return table.shownOptions().entrySet().stream()
          .map(option -> new OptionRow(table.name(), option.getKey(), option.getValue()));
    }
  }

  private record TableRow(
      Table table,
      long namedSince,
      long watermark,
      long extents,
      long covered,
      long excluded,
      ExpiryBound floor,
      long expired,
      long forgotten,
      ClosedPeriod closed,
      long cold) {
    boolean isOpen() {
      return closed.closings().isEmpty();
    }
  }

  private record NodeRow(Member member, long extents, long rows, long keyRanges) {}

  private record ColumnRow(Table table, int index) {
    Field field() {
      return table.fields().get(index);
    }
  }

  private SysTables() {}

  static List<SystemTable> all(Ledger ledger, Health health, Volumes volumes) {
    return List.of(
        new Listing<>("nodes", _ -> nodes(health.look().state()))
            .forEveryone()
            .number("id", n -> n.member.id())
            .text("sql", n -> n.member.place().sql())
            .text("http", n -> n.member.place().http())
            .text("zone", n -> n.member.place().zone())
            .text("phase", n -> n.member.phase().name().toLowerCase(Locale.ROOT))
            .flag("up", n -> n.member.up())
            .flag("writable", n -> n.member.writable())
            .flag("voter", n -> n.member.voter())
            .flag("leader", n -> n.member.up() && n.member.id() == ledger.leader())
            .flag("self", n -> n.member.id() == ledger.self())
            .number("extents", NodeRow::extents)
            .number("rows_held", NodeRow::rows)
            .number("key_ranges", NodeRow::keyRanges)
            .text(
                "local_name",
                n ->
                    LocalNames.of(
                        n.member, requireNonNull(ledger.state().cluster().member(ledger.self()))))
            .text("release", n -> ledger.state().releases().of(n.member.id()).name())
            .number("level", n -> ledger.state().releases().of(n.member.id()).level())
            .text(
                "lagging",
                n -> n.member.up() && n.member.slowness() != null ? n.member.slowness().word() : "")
            .flag("restarting", n -> n.member.restarting()),
        new Listing<>("stops", _ -> health.stops())
            .number("node", StopCheck.Answer::node)
            .text("zone", StopCheck.Answer::zone)
            .flag("may_stop", answer -> answer.obstacle().isEmpty())
            .text("obstacle", StopCheck.Answer::obstacle),
        new Listing<Coverage>("coverage", shown -> List.of(health.coverage(shown.catalog())))
            .number("watermark", o -> o.state().watermark())
            .number("numbered", o -> o.state().order().numbered())
            .number("age_ms", _ -> health.watermarkAgeMillis())
            .number("winners", o -> winners(o.state()))
            .number("excluded", o -> o.state().order().excluded())
            .number("ledger_index", o -> o.state().index())
            .number("cluster_id", o -> o.state().cluster().id())
            .number("tolerance", o -> o.state().cluster().tolerance())
            .number("may_lose", Coverage::mayLose)
            .number(
                "repairing",
                o -> o.outlook().serves() ? health.redundancy(o.state()).repairing() : 0)
            .number("copies", o -> o.state().cluster().copies())
            .number("missing_copies", o -> o.census().missingCopies())
            .flag("settled", Coverage::isSettled)
            .text("held_back_by", o -> health.heldBackBy(o.outlook()))
            .text("alarms", health::alarms)
            .number("level", o -> o.state().releases().level()),
        Listing.streaming("sys.tables", (state, _) -> tables(state))
            .relation("name", t -> t.table.name())
            .text(
                "key_columns",
                t ->
                    t.table.key().stream()
                        .map(i -> Identifiers.quote(t.table.fields().get(i).name()))
                        .collect(joining(", ")))
            .number("watermark", TableRow::watermark)
            .number("raw_rows", TableRow::covered)
            .number("winners", t -> t.covered() - t.excluded())
            .number("excluded", TableRow::excluded)
            .number("extents", TableRow::extents)
            .number("named_since", TableRow::namedSince)
            .number("floor", t -> t.floor.seq())
            .number("expired_rows", TableRow::expired)
            .number("forgotten_rows", TableRow::forgotten)
            .text(
                "closed_column",
                t -> t.isOpen() ? "" : t.table.fields().get(t.closed.column()).name())
            .text("closed_before", t -> t.isOpen() ? "" : t.closed.text(t.table, t.closed.bound()))
            .number("cold_before", TableRow::cold),
        health.tableSizes(),
        Listing.streaming("sys.extents", (state, _) -> extents(state, volumes))
            .number("id", ExtentRow::id)
            .relation("table_name", ExtentRow::table)
            .text("state", ExtentRow::state)
            .number("raw_rows", ExtentRow::rows)
            .number("excluded", ExtentRow::excluded)
            .text("holders", e -> list(e.holders))
            .flag("archived", ExtentRow::archived),
        Listing.streaming(
                "sys.table_options",
                (state, _) -> state.catalog().tables().values().stream().flatMap(OptionRow::of))
            .relation("table_name", OptionRow::table)
            .text("name", OptionRow::name)
            .text("value", OptionRow::value),
        Listing.streaming("sys.columns", (state, _) -> columns(state))
            .number("table_id", c -> c.table.id())
            .relation("table_name", c -> c.table.name())
            .number("position", c -> c.index + 1)
            .text("name", c -> c.field().name())
            .text("type", c -> c.field().type().toString())
            .number("type_oid", c -> c.field().type().oid())
            .number("precision", c -> c.field().type().precision())
            .number("scale", c -> c.field().type().scale())
            .flag("not_null", c -> c.field().notNull() || c.table.key().contains(c.index))
            .number("key_position", c -> c.table.key().indexOf(c.index) + 1)
            .text(
                "time_of_day",
                c ->
                    c.table.key().contains(c.index)
                        ? TimeSpelling.of(new OldTables(ledger.state()).withSpelling(c.table))
                            .word()
                        : "")
            .textOrNull("default_value", c -> c.field().defaultValue()),
        new Listing<>("roles", state -> state.catalog().roles().all())
            .text("name", StoredRole::name)
            .text(
                "rights",
                role -> role.rights().stream().map(Right::word).collect(Collectors.joining(",")))
            .number("connection_limit", StoredRole::connectionLimit)
            .flag("login", role -> !role.barred())
            .time(
                "valid_until",
                role -> Objects.requireNonNullElse(role.validUntilMicros(), Long.MAX_VALUE)),
        new Listing<KeyMap.Range>("key_ranges", s -> s.keyMap().ranges())
            .forEveryone()
            .number("hash_from", KeyMap.Range::from)
            .number("hash_to", KeyMap.Range::to)
            .text("copies", r -> list(r.copies())));
  }

  private static long winners(LedgerState state) {
    return state.watermark()
        - state.order().excluded()
        - Restoration.unusedNumbers(state.catalog())
        + Markers.uncovered(state);
  }

  private static Stream<ColumnRow> columns(LedgerState state) {
    return state.catalog().tables().values().stream()
        .map(Table::visible)
        .flatMap(t -> IntStream.range(0, t.fields().size()).mapToObj(i -> new ColumnRow(t, i)));
  }

  private static List<NodeRow> nodes(LedgerState state) {
    Map<Integer, long[]> held = new HashMap<>();
    for (HolderSet set : state.extents().holderSets()) {
      addHeld(held, set.holders(), set.sums().segments(), set.sums().rows());
    }
    for (Extent log : state.extents().unfrozen().values()) {
      addHeld(held, log.holders(), 1, log.rows());
    }
    for (KeyMap.Range range : state.keyMap().ranges()) {
      range.copies().forEach(node -> held.computeIfAbsent(node, _ -> new long[3])[2]++);
    }
    List<NodeRow> rows = new ArrayList<>();
    for (Member member : state.cluster().unretired()) {
      long[] totals = held.getOrDefault(member.id(), new long[3]);
      rows.add(new NodeRow(member, totals[0], totals[1], totals[2]));
    }
    return rows;
  }

  private static void addHeld(
      Map<Integer, long[]> held, List<Integer> holders, int extents, long rows) {
    for (int holder : holders) {
      long[] totals = held.computeIfAbsent(holder, _ -> new long[3]);
      totals[0] += extents;
      totals[1] += rows;
    }
  }

  private static Stream<TableRow> tables(LedgerState state) {
    var logsByTable = Multimaps.index(state.extents().unfrozen().values(), Extent::table);
    return state.catalog().tables().values().stream()
        .map(table -> totals(state, table, logsByTable.get(table.id())));
  }

  private static TableRow totals(LedgerState state, Table table, List<Extent> logs) {
    Segments.Sums frozen = state.extents().everOf(table.id());
    Segments.Sums kept =
        ForgottenStubs.freedAt(state, table.id(), state.watermark()).extents().sumsOf(table.id());
    ExpiryBound floor = state.catalog().floorOf(table.id());
    long unsaved = UnsavedKeys.of(state.catalog().properties(), table.id()).rows();
    return new TableRow(
        table,
        PastNames.namedSince(state.catalog(), table.name()),
        state.watermark(),
        kept.segments() + logs.size(),
        frozen.rows()
            - floor.expired().rows()
            + logs.stream().mapToLong(log -> log.seqs().rowsBelow(state.watermark())).sum(),
        frozen.losers()
            + logs.stream().mapToLong(log -> log.losers().getCardinality()).sum()
            - floor.expired().losers(),
        floor,
        floor.expired().rows() + unsaved,
        frozen.rows() - kept.rows() + unsaved,
        state.catalog().closedOf(table.id()),
        Storage.coldIn(state, table.id()));
  }

  private static Stream<ExtentRow> extents(LedgerState state, Volumes volumes) {
    var logsByTable = Multimaps.index(state.extents().unfrozen().values(), Extent::table);
    return state.catalog().tables().values().stream()
        .flatMap(
            table ->
                Stream.concat(
                    segments(state, volumes, table),
                    logsByTable.get(table.id()).stream().map(log -> logRow(table, log))));
  }

  private static Stream<ExtentRow> segments(LedgerState state, Volumes volumes, Table table) {
    Effort.allocating(SEGMENT_BYTES * state.extents().sumsOf(table.id()).segments());
    return WinnowException.await(volumes.overlapping(state, table.id(), 0, Long.MAX_VALUE)).stream()
        .map(
            f ->
                new ExtentRow(
                    f.id(),
                    table.name(),
                    "frozen",
                    f.rows(),
                    f.losers(),
                    f.holders(),
                    state.extents().mayHaveArchived(table.id(), f.id())));
  }

  private static ExtentRow logRow(Table table, Extent log) {
    String form = log.closed() ? "closed" : "open";
    return new ExtentRow(
        log.id(),
        table.name(),
        form,
        log.rows(),
        log.losers().getCardinality(),
        log.holders(),
        false);
  }

  private static String list(List<Integer> members) {
    return members.stream().map(String::valueOf).collect(joining(","));
  }
}
