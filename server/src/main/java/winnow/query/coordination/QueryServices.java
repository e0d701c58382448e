package winnow.query.coordination;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.host.Network;
import winnow.base.row.Field;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.RunningReads;
import winnow.query.exec.Workspace;
import winnow.query.projection.KeeperCalls;
import winnow.query.projection.Projections;
import winnow.query.projection.learn.Learning;
import winnow.query.read.ReadService;
import winnow.query.sql.catalog.SystemTable;
import winnow.verdict.shard.KeyLookup;

/** What all of a node's queries use. System tables are named {@code schema.name}. */
public record QueryServices(
    Network network,
    Ledger ledger,
    Workspace workspace,
    ReadService reads,
    RunningReads running,
    KeyLookup keys,
    Shuffling shuffling,
    AggregateCache aggregates,
    Projections views,
    Learning learning,
    KeeperCalls keepers,
    RowFinder indexes,
    TopGroups.Hints hints,
    ReadCosts costs,
    EqualQueries equalQueries,
    QueryMeters meters,
    PlanningTurns planning,
    MemoryPool unreadRoom,
    Map<String, SystemTable> systemTables) {
  public @Nullable List<Field> systemFields(String schema, String name) {
    SystemTable table = systemTables.get(schema + "." + name);
    return table == null ? null : table.fields();
  }
}
