package winnow.sim.age;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.ArchiveCommand;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.ClosingCommand;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.RestorationCommand;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.WatermarkObservation;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.cluster.ledger.catalog.TimeSpan;
import winnow.rows.repair.RepairPlanner;
import winnow.rows.repair.VolumePlan;
import winnow.rows.store.SeatPlan;

/**
 * Lives a {@link Life} on the real ledger state: every change is a real command, and the real
 * planners choose the groups, the volumes and the repairs. No row is stored.
 */
final class Years {
  private record Slow(long extent, int firstDay) {}

  private static final int ZONES = 3;
  private static final int WEEK = 7;

  private final Life life;
  private final SplittableRandom random;
  private final List<Long> tables = new ArrayList<>();
  private final Map<Integer, Slow> slow = new HashMap<>();

  /** What the holders have on their disks. */
  private final Map<Volume, SegmentList> lists = new HashMap<>();

  /** The watermark at the end of each day. */
  private final List<Long> ends = new ArrayList<>();

  private LedgerState state = LedgerState.EMPTY;
  private int day;
  private int turn;
  private int replaced;

  Years(Life life, long seed) {
    this.life = life;
    this.random = new SplittableRandom(seed);
    commit(new MemberCommand.Found(1, seed, Cluster.AUTOMATIC, 0, place(0)));
    for (int node = 1; node < life.nodes(); node++) {
      commit(new MemberCommand.Join(node, place(node)));
    }
    chooseVotersAndSeats();
    commit(new Command.Restore(new RestorationCommand.Skip(life.firstSeq())));
    List<Field> fields =
        List.of(new Field("id", Type.INT8, true), new Field("day", Type.DATE, false));
    for (int table = 0; table < life.tables(); table++) {
      tables.add(
          commit(
              new CatalogCommand.CreateTable(
                  "t" + table, fields, life.closes() ? List.of(0, 1) : List.of(0))));
    }
  }

  LedgerState state() {
    return state;
  }

  int day() {
    return day;
  }

  /** The first day whose rows have not expired. */
  int firstDay() {
    return life.closes() ? Math.max(0, day - Life.KEPT_DAYS) : 0;
  }

  int replaced() {
    return replaced;
  }

  /** Of one heavy table. */
  int heavyExtentsEachDay() {
    return life.heavyWriters() / Life.HEAVY_TABLES * life.extentsEachDay();
  }

  SegmentList list(Volume volume) {
    return requireNonNull(lists.get(volume));
  }

  void liveUntil(int endDay) {
    for (; day < endDay; day++) {
      writeSlowly();
      for (int extent = 0; extent < life.extentsEachDay(); extent++) {
        writeHeavily();
      }
      tables.forEach(this::archive);
      if (life.closes()) {
        closeAndExpire();
      }
      if (day % WEEK == WEEK - 1) {
        replaceNode();
      }
    }
  }

  /** Each writer's extent closes when it is a week old, and theirs do on different days. */
  private void writeSlowly() {
    List<OrderCommand.Length> lengths = new ArrayList<>();
    for (int writer = life.heavyWriters(); writer < life.writers(); writer++) {
      Slow open = slow.computeIfAbsent(writer, one -> new Slow(open(one, one), day));
      lengths.add(
          new OrderCommand.Length(
              open.extent, (day - open.firstDay + 1) * Life.SLOW_ROWS_EACH_DAY));
    }
    numberAndCover(lengths);
    for (int writer = life.heavyWriters(); writer < life.writers(); writer++) {
      if ((day + writer) % WEEK == 0) {
        Slow full = requireNonNull(slow.remove(writer));
        freeze(full.extent, writer, full.firstDay);
      }
    }
  }

  private void writeHeavily() {
    List<OrderCommand.Length> lengths = new ArrayList<>();
    for (int writer = 0; writer < life.heavyWriters(); writer++) {
      lengths.add(new OrderCommand.Length(open(writer, turn + writer), Life.EXTENT_ROWS));
    }
    numberAndCover(lengths);
    lengths.forEach(length -> freeze(length.extent(), turn++, day));
  }

  private long open(int writer, int group) {
    List<Integer> holders = group(group);
    return commit(
        new ExtentCommand.Open(tables.get(life.tableOf(writer)), holders.getFirst(), holders));
  }

  private void numberAndCover(List<OrderCommand.Length> lengths) {
    commit(new OrderCommand.Advance(List.of(), lengths));
    cover(RoaringBitmap.bitmapOf(random.nextInt(Life.SLOW_ROWS_EACH_DAY)));
  }

  private void cover(RoaringBitmap losers) {
    var coverage = new OrderCommand.Coverage(state.order().firstUncoveredRound(), losers);
    commit(new OrderCommand.Advance(List.of(coverage), List.of()));
  }

  private void freeze(long id, int group, int firstDay) {
    commit(new ExtentCommand.Close(id));
    Extent log = requireNonNull(state.extents().unfrozen().get(id));
    long losers = ExtentCommand.Freeze.checksumOf(log.losers());
    var freeze = new ExtentCommand.Freeze(id, group(group), log.rows(), losers, random.nextLong());
    commit(new ExtentCommand.FreezeWithTimes(freeze, new TimeSpan(1, firstDay, day)));
  }

  private void archive(long table) {
    for (VolumePlan plan;
        (plan = VolumePlan.next(state.extents(), table, life.volumeSegments())) != null; ) {
      commit(plan.command(plan.holders()));
      lists.put(state.extents().archiveOf(table).volumes().getLast(), plan.list());
    }
  }

  private void closeAndExpire() {
    ends.add(state.watermark());
    long floor = day < Life.KEPT_DAYS ? 0 : ends.get(day - Life.KEPT_DAYS);
    List<CatalogCommit.Step> steps = new ArrayList<>();
    for (long table : tables) {
      commit(new ClosingCommand.CloseBefore(table, 1, day));
      steps.add(
          new CatalogCommit.Step(
              new LifetimeCommand.Expire(table, floor, ExpiryBound.NONE.expired()), null));
    }
    // One row gives the floors their number.
    long marker = open(0, turn);
    var atomicWrite =
        new OrderCommand.AtomicWrite(
            List.of(new OrderCommand.Length(marker, 1)), new CatalogCommit(steps, List.of()));
    commit(
        new OrderCommand.Step(
            List.of(),
            new OrderCommand.Numbering(List.of(), List.of(atomicWrite), Long.MAX_VALUE),
            true,
            new WatermarkObservation(0, 0, Timeline.UNKNOWN_TIME)));
    // Voters move stamps out of the state, and this life has none.
    state = state.with(LedgerState.EMPTY.timeline());
    cover(new RoaringBitmap());
    freeze(marker, turn, day);
    tables.forEach(table -> free(new LifetimeCommand.Free(table, floor)));
    tables.forEach(this::removeStubs);
  }

  private void free(LifetimeCommand.Free free) {
    Set<Long> awaited = free.awaited(state).stream().map(Extent::id).collect(Collectors.toSet());
    for (int writer = life.heavyWriters();
        writer < life.writers() && !awaited.isEmpty();
        writer++) {
      Slow open = slow.get(writer);
      if (open != null && awaited.contains(open.extent)) {
        slow.remove(writer);
        freeze(open.extent, writer, open.firstDay);
      }
    }
    commit(free);
  }

  /** A stub's times are what its holders would give as its greatest key. */
  private void removeStubs(long table) {
    TableLifetime lifetime = state.catalog().objects().lifetimeOf(table);
    long freed = lifetime.floor().freed();
    long bound = lifetime.spent().bound();
    List<Long> ids =
        state.extents().frozenOf(table).overlapping(0, freed).stream()
            .filter(stub -> stub.endSeq() <= freed && stub.times().greatest() < bound)
            .map(Frozen::id)
            .toList();
    commit(new ArchiveCommand.RemoveStubs(table, ids, bound, false));
    Archive archive = state.extents().archiveOf(table);
    for (Volume volume : archive.volumes()) {
      if (volume.bounds().endSeq() <= freed && volume.bounds().times().greatest() < bound) {
        commit(new ArchiveCommand.RemoveVolume(volume, list(volume).shares(archive), bound, false));
        lists.remove(volume);
      }
    }
  }

  /** Any node is lost, voters and relays too, and an empty one starts at its address. */
  private void replaceNode() {
    List<Member> active = state.cluster().active();
    commit(
        new MemberCommand.Join(
            life.nodes() + replaced++, active.get(random.nextInt(active.size())).place()));
    chooseVotersAndSeats();
    for (boolean moved = true; moved; ) {
      RepairPlanner planner = RepairPlanner.atRest(state);
      List<Command> moves = new ArrayList<>();
      Holding.forEach(
          state,
          holding -> {
            if (holding.isFrozen()) {
              planner.nextHolders(holding).map(holding::moveTo).ifPresent(moves::add);
            }
          });
      moves.forEach(this::commit);
      moved = !moves.isEmpty();
    }
  }

  private void chooseVotersAndSeats() {
    List<Integer> voters =
        state.cluster().active().stream()
            .filter(member -> member.id() != 1)
            .sorted(Comparator.comparing(member -> !member.voter()))
            .limit(state.cluster().leastVoters())
            .map(Member::id)
            .toList();
    commit(new MemberCommand.SetVoters(voters));
    commit(new MemberCommand.Reseat(state.cluster().seats(), SeatPlan.next(state, Set.of())));
  }

  private List<Integer> group(int number) {
    List<List<Integer>> groups = state.cluster().seats().groups();
    return groups.get(number % groups.size());
  }

  private long commit(Command command) {
    state = command.apply(state.at(state.index() + 1));
    return state.index();
  }

  private static Member.Place place(int node) {
    String host = "db" + node + ".example.com:";
    return new Member.Place(host + 5433, host + 6433, host + 8433, "zone-" + node % ZONES);
  }
}
