package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.DiskRoom;
import winnow.base.host.Settings;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.KeyEncoding;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.Round;
import winnow.sim.SimNode;
import winnow.sim.World;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.PackedKeys;
import winnow.verdict.index.Supersessions;
import winnow.verdict.round.InterceptedReports;
import winnow.verdict.round.Report;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;

/**
 * The real sequencer and judging in a simulated cluster, over rows that the test numbers itself.
 * Every answer of every copy is checked against a hash map of all keys.
 */
final class Court {
  private static final int EXTENT_ROWS = 3000;

  private record Key(long table, String text) {}

  private record Win(long seq, long extent, int offset) {}

  private record Row(Key key, long place, boolean loses) {}

  final World world;
  final SplittableRandom random;

  /** Submits each verdict, once it has been checked. */
  BiConsumer<Reports, Report.Verdict> courier = Reports::submit;

  final RawRows raw = new RawRows();
  private final Map<Integer, Judging> lookups = new HashMap<>();
  private final Map<Key, Win> winners = new HashMap<>();
  private final List<Key> known = new ArrayList<>();
  private final List<List<Row>> rounds = new ArrayList<>();
  private final Map<List<Long>, Long> answered = new HashMap<>();
  private final List<String> wrongAnswers = new ArrayList<>();
  private long losers;
  private long fresh;
  private long oldestUncoveredMillis;
  private long seenWatermark;
  private boolean wasCovered = true;
  private long longestStallMillis;

  Court(long seed, int nodes, String... settings) {
    Map<String, String> values = new HashMap<>();
    values.put("index.memoryBytes", "65536");
    values.put("index.checkpointMillis", "700");
    values.put("judge.replaceAfterMillis", "5000");
    for (String setting : settings) {
      values.put(setting.split("=")[0], setting.split("=")[1]);
    }
    random = new SplittableRandom(seed);
    world =
        new World(
            seed,
            new Settings(values),
            (host, ledger) -> {
              Reports reports = Sequencer.start(host, ledger);
              Reports checked =
                  new InterceptedReports(
                      reports,
                      report -> {
                        check((Report.Verdict) report);
                        courier.accept(reports, (Report.Verdict) report);
                      });
              lookups.put(
                  host.id(),
                  Judging.start(
                      host, ledger, raw.storeOf(host.id()), DiskRoom.unlimited(), checked));
            });
    world.consensus().observe((_, state) -> observe(state));
    world.addNodes(nodes);
    settle();
  }

  LedgerState state() {
    return world.consensus().state();
  }

  long createTable(String name) {
    return commit(
        new CatalogCommand.CreateTable(
            name, List.of(new Field("id", Type.TEXT, true)), List.of(0)));
  }

  /** Its keys are as in {@link RawRows#batchOf}, and {@link #verify} does not understand them. */
  long createVersionedTable(String name) {
    return commit(
        new CatalogCommand.CreateTable(
            name,
            List.of(new Field("id", Type.TEXT, true), new Field("version", Type.INT8, true)),
            List.of(0, 1),
            Map.of(TableOption.VERSION_COLUMN.sqlName(), "1")));
  }

  long commit(Command command) {
    return world.consensus().commit(command);
  }

  void settle() {
    world.runUntil(() -> state().order().uncovered().isEmpty(), 120_000);
    for (int i = 0; !RangePlacement.isSettled(state()); i++) {
      assertThat(i).as("placement settles: %s", state().keyMap()).isLessThan(1200);
      world.runFor(100);
    }
  }

  /** Numbers a round every 20 ms or so. A quarter of its rows repeat a key, from any time. */
  void stream(long table, long millis, int rowsPerSlice) {
    for (long end = world.nowMillis() + millis; world.nowMillis() < end; ) {
      List<List<String>> slices = new ArrayList<>();
      for (int slice = random.nextInt(3); slice < 3; slice++) {
        List<String> keys = new ArrayList<>();
        for (int row = random.nextInt(rowsPerSlice); row >= 0; row--) {
          keys.add(
              known.isEmpty() || random.nextInt(4) > 0
                  ? freshKey()
                  : known.get(random.nextInt(known.size())).text);
        }
        slices.add(keys);
      }
      if (state().order().uncovered().size() < 50) {
        number(table, slices);
      }
      world.runFor(random.nextInt(1, 40));
    }
  }

  /** Numbers one round, with each list of keys in an extent of its own. */
  void number(long table, List<List<String>> slices) {
    List<Extent> open = openExtents(table, slices.size());
    List<OrderCommand.Length> lengths = new ArrayList<>();
    for (int i = 0; i < slices.size(); i++) {
      List<String> keys = raw.of(open.get(i).id());
      keys.addAll(slices.get(i));
      lengths.add(new OrderCommand.Length(open.get(i).id(), keys.size()));
    }
    commit(new OrderCommand.Advance(List.of(), lengths));
  }

  /** Numbers one row, whose key its sending holder takes for another. */
  void numberMisread(long table, String key, String misread) {
    raw.misreadOnce(0, Map.of(key, misread));
    number(table, List.of(List.of(key)));
    world.runFor(1000);
    assertThat(raw.hasMisread()).isTrue();
  }

  boolean isInFirstRange(long table, String key) {
    KeyHash hash = new KeyHash(state().cluster().hashSeed());
    boolean versioned = state().catalog().table(table).isVersioned();
    BytesColumn encoded = KeyEncoding.encode(RawRows.batchOf(List.of(key), versioned));
    return state().keyMap().indexAt(hash.place(table, PackedKeys.of(encoded, versioned), 0)) == 0;
  }

  /** The keys of the rows that a read through this node takes for superseded. */
  List<String> superseded(SimNode node, long table) {
    List<String> keys = new ArrayList<>();
    var all = new Supersessions.Selector(table, new long[0], 0, state().watermark());
    Consumer<Supersessions> note =
        part -> {
          for (int i = 0; i < part.size(); i++) {
            keys.add(raw.of(part.extents()[i]).get(part.offsets()[i]));
          }
        };
    world.await(lookups.get(node.id()).supersessions(all, Runnable::run, note));
    return keys.stream().distinct().toList();
  }

  /** Waits for the watermark, then checks the answers, and look-ups through every running node. */
  void verify() {
    world.runUntil(() -> state().order().uncovered().isEmpty(), 120_000);
    assertThat(wrongAnswers).isEmpty();
    assertThat(state().order().doubted()).isEmpty();
    for (SimNode node : world.nodes()) {
      if (node.isResponsive()) {
        verifyLookups(node, random.nextBoolean() ? state().watermark() : state().watermark() / 2);
      }
    }
  }

  /** Checks that the map settles, and that every copy it names then answers a new round. */
  void verifyEveryCopyJudges(long table) {
    world.runFor(3000);
    settle();
    verifyEveryCopyJudgesNow(table);
  }

  /** Checks that every range has all its copies, and that each answers a new round. */
  void verifyEveryCopyJudgesNow(long table) {
    stream(table, 200, 20);
    world.runFor(2000);
    verify();
    for (var range : state().keyMap().ranges()) {
      assertThat(range.copies()).hasSize(state().cluster().copies());
      for (int node : range.copies()) {
        assertThat(answered.get(List.of((long) node, range.from(), range.to())))
            .as("the last round that node %d answered for %s", node, range)
            .isEqualTo(rounds.size() - 1);
      }
    }
  }

  void verifyLookups(SimNode node, long watermark) {
    long table = known.getLast().table;
    if (state().catalog().table(table) == null) {
      return;
    }
    String[] keys = new String[40];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = i % 8 == 0 ? "absent" + i : known.get(random.nextInt(known.size())).text;
    }
    KeyLookup.Winners found =
        world.await(lookups.get(node.id()).find(state(), watermark, table, BytesColumn.of(keys)));
    for (int i = 0; i < keys.length; i++) {
      Win win = winners.get(new Key(table, keys[i]));
      if (win == null || win.seq >= watermark) {
        assertThat(found.seqs()[i]).isEqualTo(KeyLookup.ABSENT);
      } else {
        assertThat(new Win(found.seqs()[i], found.extents()[i], found.offsets()[i])).isEqualTo(win);
      }
    }
  }

  List<KeyIndex> indexesOn(SimNode node) {
    return lookups.get(node.id()).indexes();
  }

  /** How many of these keys a look-up through this node finds. */
  long found(SimNode node, long table, List<String> keys) {
    BytesColumn sought = BytesColumn.of(keys.toArray(String[]::new));
    var answer = lookups.get(node.id()).find(state(), state().watermark(), table, sought);
    return Arrays.stream(world.await(answer).seqs()).filter(seq -> seq != KeyLookup.ABSENT).count();
  }

  /** How many keys a node's indexes hold. */
  long keysOn(SimNode node) {
    return indexesOn(node).stream().mapToLong(KeyIndex::keys).sum();
  }

  /** How many keys all nodes have read from raw rows. */
  long keysRead() {
    return raw.keysRead.sum();
  }

  long losers() {
    return losers;
  }

  /** The longest that the watermark stood still while rows waited. */
  long longestStallMillis() {
    return longestStallMillis;
  }

  static List<String> indexFiles(SimNode node) {
    return node.disk().names().stream().filter(name -> name.startsWith("keys/")).toList();
  }

  private String freshKey() {
    return "XNYS-" + ++fresh + (fresh % 50 == 0 ? "-0123456789abcdef" : "");
  }

  private List<Extent> openExtents(long table, int count) {
    List<Extent> open = new ArrayList<>();
    for (Extent extent : state().extents().unfrozen().values()) {
      if (extent.table() != table) {
        continue;
      }
      if (extent.closed() && extent.isCovered(state().watermark()) && hasItsHolders(extent)) {
        raw.freeze(extent);
        long checksum = ExtentCommand.Freeze.checksumOf(extent.losers());
        commit(new ExtentCommand.Freeze(extent.id(), extent.holders(), extent.rows(), checksum, 0));
      } else if (!extent.closed()) {
        if (extent.rows() > EXTENT_ROWS
            || !extent.holders().stream().allMatch(state().cluster()::isUp)) {
          commit(new ExtentCommand.Close(extent.id()));
        } else {
          open.add(extent);
        }
      }
    }
    while (open.size() < count) {
      List<Integer> nodes = new ArrayList<>();
      state().cluster().active().forEach(member -> nodes.add(member.id()));
      Collections.shuffle(nodes, random);
      nodes.sort(Comparator.comparing(node -> !state().cluster().isUp(node)));
      List<Integer> holders = List.copyOf(nodes.subList(0, state().cluster().copies()));
      long id = commit(new ExtentCommand.Open(table, holders.getFirst(), holders));
      open.add(state().extents().unfrozen().get(id));
    }
    return open;
  }

  private boolean hasItsHolders(Extent extent) {
    return extent.holders().size() > state().cluster().tolerance()
        && extent.holders().stream().allMatch(state().cluster()::isUp);
  }

  private void observe(LedgerState state) {
    if (state.watermark() > seenWatermark) {
      longestStallMillis = Math.max(longestStallMillis, world.nowMillis() - oldestUncoveredMillis);
    }
    if (state.watermark() > seenWatermark || wasCovered) {
      oldestUncoveredMillis = world.nowMillis();
    }
    seenWatermark = state.watermark();
    wasCovered = state.order().uncovered().isEmpty();
    if (state.order().nextRound() > rounds.size()) {
      rounds.add(decide(state, state.order().uncovered().getLast()));
    }
  }

  private List<Row> decide(LedgerState state, Round round) {
    KeyHash hash = new KeyHash(state.cluster().hashSeed());
    List<Row> rows = new ArrayList<>();
    for (Round.Slice slice : round.slices()) {
      for (int offset = slice.from(); offset < slice.to(); offset++) {
        Key key = new Key(slice.table(), raw.of(slice.extent()).get(offset));
        Win win = new Win(round.firstSeq() + rows.size(), slice.extent(), offset);
        boolean loses = winners.putIfAbsent(key, win) != null;
        rows.add(
            new Row(key, hash.place(key.table, PackedKeys.of(BytesColumn.of(key.text)), 0), loses));
        if (loses) {
          losers++;
        } else {
          known.add(key);
        }
      }
    }
    return rows;
  }

  /** A dropped table's rows count, but may get any verdict. */
  private void check(Report.Verdict verdict) {
    List<Row> rows = rounds.get((int) verdict.round());
    RoaringBitmap expected = new RoaringBitmap();
    int count = 0;
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      if (verdict.hashFrom() <= row.place && row.place < verdict.hashTo()) {
        count++;
        boolean dropped = state().catalog().table(row.key.table) == null;
        if (dropped ? verdict.losers().contains(i) : row.loses) {
          expected.add(i);
        }
      }
    }
    if (count != verdict.rows()
        || expected.getCardinality() != verdict.losers().getCardinality()
        || !expected.contains(verdict.losers())) {
      wrongAnswers.add(verdict + " should have " + count + " rows and " + expected);
    }
    answered.merge(
        List.of((long) verdict.node(), verdict.hashFrom(), verdict.hashTo()),
        verdict.round(),
        Math::max);
  }
}
