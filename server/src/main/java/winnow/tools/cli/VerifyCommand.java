package winnow.tools.cli;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.base.host.LocalDisk;
import winnow.base.host.Presence;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.query.exec.function.KeyShares;
import winnow.tools.backup.BackupCrew;
import winnow.tools.cli.VerifyPlan.Subject;
import winnow.tools.cli.VerifySlice.Finding;
import winnow.tools.client.Progress;

/** {@code winnow verify}. */
@Command(
    name = "verify",
    description = "Recomputes every verdict from the raw rows. Exits 0 only if all agree.",
    footer = {
      "%nExamples:",
      "  winnow verify --resume audit.state",
      "  winnow verify --share 1%% trades"
    })
final class VerifyCommand implements Callable<Integer> {
  private static final Envelope<State> FORMAT = new Envelope<>("audit", 2, State.class);

  /** Every node works on each slice, so a second only fills the pauses of the first. */
  private static final int SLICES_AT_ONCE = 2;

  /** What {@code --resume} keeps. */
  record State(
      List<String> names, String share, VerifyPlan plan, Map<VerifySlice, Finding> found) {}

  private record Task(VerifySlice slice, long watermark) {}

  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin Endpoint endpoint = new Endpoint();

  @Option(
      names = "--share",
      paramLabel = "P%%|I/N",
      description = "Only some keys: a random P percent, or the Ith of N equal shares.")
  String share = "100%";

  @Option(
      names = "--resume",
      paramLabel = "FILE",
      description = "Keeps what is done in this file until the end, and goes on from it.")
  @Nullable Path resume;

  @Option(names = "--spill", hidden = true, description = "Has no effect: the nodes spill.")
  String spill = "";

  @Parameters(paramLabel = "TABLE", description = "Default: all tables.")
  List<String> tables = new ArrayList<>();

  private final Map<VerifySlice, Finding> found = new ConcurrentHashMap<>();
  private Map<String, ListedTable> listed = Map.of();

  @Override
  public Integer call() throws SQLException, IOException {
    VerifyPlan.Share shares = VerifyPlan.Share.parse(share);
    boolean agree = true;
    try (BackupCrew crew = new BackupCrew(endpoint::connect, endpoint::connect, SLICES_AT_ONCE)) {
      VerifyPlan plan = plan(crew, shares);
      List<Task> all =
          plan.tables().stream()
              .flatMap(table -> table.slices().stream().map(s -> new Task(s, table.watermark())))
              .toList();
      crew.run(
          all.stream().filter(task -> !found.containsKey(task.slice)).toList(),
          (open, task) -> audit(plan, open, task),
          new Progress(spec.commandLine().getErr()),
          () -> found.values().stream().mapToLong(Finding::rows).sum());
      for (Subject table : plan.tables()) {
        agree &= report(crew, plan, table, spec.commandLine().getOut());
      }
    }
    if (resume != null) {
      Files.deleteIfExists(resume);
    }
    return agree ? 0 : 1;
  }

  /** Plans again if a table was renamed meanwhile, so that each name stands for a known one. */
  private VerifyPlan plan(BackupCrew crew, VerifyPlan.Share shares)
      throws IOException, SQLException {
    while (true) {
      Map<String, ListedTable> before = crew.ask(ListedTable::all);
      VerifyPlan plan = resumed(crew, crew.ask(open -> VerifyPlan.of(open, tables, shares)));
      listed = Maps.difference(before, crew.ask(ListedTable::all)).entriesInCommon();
      if (plan.tables().stream().map(Subject::name).allMatch(listed::containsKey)) {
        return plan;
      }
    }
  }

  private ListedTable listed(String plannedName) {
    return Objects.requireNonNull(listed.get(plannedName));
  }

  private VerifyPlan resumed(BackupCrew crew, VerifyPlan fresh) throws IOException, SQLException {
    if (resume == null || !Presence.exists(resume)) {
      save(fresh);
      return fresh;
    }
    State state = FORMAT.open(Files.readAllBytes(resume));
    if (state.plan.cluster() != fresh.cluster()
        || !state.names.equals(tables)
        || !state.share.equals(share)) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          resume + " is of another audit",
          "Name the same tables and share, or delete it.");
    }
    VerifyPlan plan = crew.ask(open -> state.plan.updated(open, tables));
    found.putAll(state.found);
    for (Subject table : state.plan.tables()) {
      if (!plan.tables().contains(table)) {
        table.slices().forEach(found::remove);
      }
    }
    return plan;
  }

  private void audit(VerifyPlan plan, Connection open, Task task) throws SQLException {
    found.put(task.slice, task.slice.audit(open, listed(task.slice.table()), task.watermark));
    save(plan);
  }

  private synchronized void save(VerifyPlan plan) {
    if (resume != null) {
      Path file = resume.toAbsolutePath();
      new LocalDisk(Objects.requireNonNull(file.getParent()))
          .replace(
              String.valueOf(file.getFileName()),
              FORMAT.seal(new State(tables, share, plan, Map.copyOf(found))));
    }
  }

  private boolean report(BackupCrew crew, VerifyPlan plan, Subject table, PrintWriter out)
      throws IOException, SQLException {
    Finding all = table.slices().stream().map(found::get).reduce(Finding.NONE, Finding::plus);
    List<String> faults = new ArrayList<>(all.examples());
    if (plan.isWhole()
        && all.rows() != table.rawRows()
        && !crew.ask(open -> table.addsUp(open, listed(table.name()), all.rows()))) {
      faults.add("the ledger numbered %,d rows".formatted(table.rawRows()));
    }
    if (all.served() != all.keys()) {
      faults.add("a read of the table counts %,d rows".formatted(all.served()));
    }
    boolean agree = faults.isEmpty() && all.wrongKeys() == 0;
    out.printf(
        "%s at watermark %,d%s: %,d rows, %,d winners, %,d excluded: %s%n",
        table.name(),
        table.watermark(),
        plan.isWhole()
            ? ""
            : ", shares %s to %s of %s".formatted(plan.from() + 1, plan.to(), KeyShares.SHARES),
        all.rows(),
        all.keys(),
        all.rows() - all.keys(),
        agree ? "all verdicts agree" : "WRONG, for " + all.wrongKeys() + " keys");
    faults.forEach(fault -> out.println("  " + fault));
    out.flush();
    return agree;
  }
}
