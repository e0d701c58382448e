package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Settings;
import winnow.base.wire.Codec;
import winnow.base.wire.Envelope;
import winnow.cluster.time.StampKeeper;
import winnow.cluster.time.StampPage;
import winnow.cluster.time.Stamps;
import winnow.door.backup.SavedStamps;
import winnow.sim.SimNode;
import winnow.sim.World;

class TimelineTest {
  private static final int STAMPS = 5_000;

  private final World world = new World(1, new Settings(Map.of()), StampKeeper::start);

  @Test
  void oldStampsLeaveTheStateAndOutliveEveryDiskThatFirstHadThem() {
    List<Stamp> stamps = imported();
    assertThat(timeline().recent()).hasSizeLessThanOrEqualTo(StampPage.MOST_STAMPS);

    world.nodes().forEach(SimNode::crash);
    world.nodes().forEach(SimNode::start);
    for (SimNode node : world.nodes()) {
      node.host().disk().delete("timeline/stamps");
      node.kill();
      node.start();
      world.runFor(5_000);
    }

    List<Stamp> found = new ArrayList<>();
    for (long page = 0; page <= timeline().pages(); page++) {
      found.addAll(reader().page(timeline(), page));
    }
    assertThat(found).startsWith(stamps.toArray(Stamp[]::new));
  }

  @Test
  void aVoterThatWasAwayGivesNoPageOfALostHistory() {
    List<Stamp> lost = imported();
    world.nodes().forEach(SimNode::kill);
    world.consensus().goBackTo(world.nodes().size());
    world.nodes().subList(1, 3).forEach(SimNode::start);
    List<Stamp> later =
        lost.stream()
            .map(
                s ->
                    new Stamp(
                        s.firstMillis() + 7,
                        s.lastMillis() + 7,
                        s.firstSeq(),
                        s.endSeq(),
                        s.watermark(),
                        s.atomicWrite()))
            .toList();
    world.consensus().commit(new TimelineCommand.Import(later));
    world.runFor(20_000);
    world.nodes().getFirst().start();
    world.runFor(300);

    assertThat(later).startsWith(reader().page(timeline(), 0).toArray(Stamp[]::new));
  }

  @Test
  void aPageWithoutABookmarkIsReadAndCopiedAsItIs() {
    List<Stamp> steps = List.of(new Stamp(1, 2, 0, 5, 5, false));
    var old = new StampPage.Version1(1, 0, OldStamp.of(steps));
    byte[] sealed = new Envelope<>("stamps", 1, StampPage.Version1.class).seal(old);
    byte[] bytes = ByteBuffer.allocate(StampPage.BYTES).putInt(sealed.length).put(sealed).array();

    StampPage page = StampPage.read(bytes, 1, 0);

    assertThat(page).isEqualTo(new StampPage(1, 0, steps, Bookmark.NONE));
    assertThat(page.bytes()).isEqualTo(bytes);
  }

  @Test
  void everyRowAndTimeIsFoundOnItsPage() {
    List<Stamp> stamps = imported();
    Stamps reader = reader();
    for (Stamp stamp : stamps.subList(0, STAMPS - 1)) {
      long inside = stamp.firstSeq() + 1;
      assertThat(reader.watermarkAt(timeline(), stamp.lastMillis())).isEqualTo(stamp.watermark());
      assertThat(reader.outsideTransactions(timeline(), inside))
          .isEqualTo(stamp.atomicWrite() ? stamp.firstSeq() : inside);
    }
    assertThatThrownBy(() -> reader.watermarkAt(timeline(), -1))
        .hasMessageContaining("no watermark");
  }

  @Test
  void aClockThatJumpsBackChangesNoAnswerAndASnapshotKeepsThem() {
    Timeline timeline = Timeline.EMPTY;
    long[] wallMillis = {1_000, 2_000, 500, 3_000};
    for (int i = 0; i < wallMillis.length; i++) {
      timeline = timeline.note(new Stamp(wallMillis[i], wallMillis[i], i, i + 1, i + 1, false));
    }
    byte[] snapshot = Codec.encode(LedgerState.class, LedgerState.EMPTY.with(timeline));
    LedgerState state = Codec.decode(LedgerState.class, snapshot);

    assertThat(state.catalog().properties()).isEmpty();
    assertThat(state.timeline().recent())
        .extracting(Stamp::lastMillis)
        .containsExactly(1_000L, 2_000L, 3_000L);
  }

  @Test
  void aWatermarkHasTheTimeOfItsCommitHoweverLongThatTook() {
    world.addNodes(1);
    Timeline timeline =
        Timeline.EMPTY.afterStep(new WatermarkObservation(0, 0, 1_000), order(0, 0), 10, true, 4);
    // The entry that covers these rows is made at 2 s, and committed at 7 s.
    timeline =
        timeline.afterStep(new WatermarkObservation(0, 0, 2_000), order(10, 0), 10, false, 4);
    // A reader's tick and a second entry are made meanwhile, and committed behind it.
    LedgerState covered = LedgerState.EMPTY.with(order(10, 10)).with(timeline);
    timeline = new TimelineCommand.Tick(4_000).apply(covered).timeline();
    timeline =
        timeline.afterStep(new WatermarkObservation(0, 0, 5_000), order(10, 10), 10, false, 4);
    timeline =
        timeline.afterStep(new WatermarkObservation(10, 7_000, 9_000), order(10, 10), 10, false, 4);

    assertThat(reader().watermarkAt(timeline, 6_900)).isZero();
    assertThat(reader().watermarkAt(timeline, 7_000)).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"1, 9", "30, 45"})
  void fourHundredRoundsASecondTakeLittleRoomAndKeepTheirEnds(int sizes, int mostMegabytesADay) {
    List<Integer> voters = world.addNodes(3).stream().map(SimNode::id).toList();
    world.consensus().commit(new MemberCommand.SetVoters(voters));
    SplittableRandom random = new SplittableRandom(1);
    TreeMap<Long, Long> millisByEnd = new TreeMap<>(Map.of(0L, 0L));
    Timeline timeline = Timeline.EMPTY;
    int seconds = 1_200;
    for (long round = 0; round < 400L * seconds; round++) {
      long seq = millisByEnd.lastKey();
      long millis = 1_000 + round * 5 / 2;
      long end = seq + 2 + random.nextInt(sizes);
      var seen = new WatermarkObservation(seq, millis, millis);
      timeline = timeline.afterStep(seen, order(seq, seq), end, true, 4);
      millisByEnd.put(end, millis);
    }
    List<Stamp> all = timeline.recent();
    world.consensus().commit(new TimelineCommand.Import(all));
    world.runFor(20_000);

    Stamps reader = reader();
    long shelvedMillis = timeline().recent().getFirst().firstMillis();
    assertThat(timeline().pages() * StampPage.BYTES * (86_400_000 / shelvedMillis))
        .isBetween(1L, mostMegabytesADay * 1_000_000L);
    assertThat(SavedStamps.FORMAT.open(new SavedStamps(all).seal()).stamps()).isEqualTo(all);
    for (long seq = 100; seq < millisByEnd.lastKey() - 10_000; seq += 1 + random.nextInt(200)) {
      assertThat(reader.outsideTransactions(timeline(), seq)).isEqualTo(millisByEnd.floorKey(seq));
      long millis = millisByEnd.higherEntry(seq).getValue();
      long then = reader.watermarkAt(timeline(), millis);
      assertThat(millisByEnd).containsKey(then);
      assertThat(millisByEnd.higherEntry(then).getValue()).isBetween(millis - 253, millis);
    }
  }

  @Test
  void roundsShareNoStampBeforeAllNodesCanReadThat() {
    Timeline timeline = Timeline.EMPTY;
    for (long seq = 0; seq < 1_000; seq += 2) {
      var seen = new WatermarkObservation(seq, 1_000 + seq, 1_000 + seq);
      timeline = timeline.afterStep(seen, order(seq, seq), seq + 2, true, 3);
    }

    assertThat(timeline.recent()).hasSize(500).allMatch(stamp -> stamp.rounds() == null);
  }

  private static Order order(long numbered, long watermark) {
    return new Order(numbered, watermark, 0, 0, List.of(), Order.EMPTY.doubted());
  }

  private List<Stamp> imported() {
    List<Integer> voters = world.addNodes(3).stream().map(SimNode::id).toList();
    world.consensus().commit(new MemberCommand.SetVoters(voters));
    List<Stamp> stamps = new ArrayList<>();
    for (long i = 0; i < STAMPS; i++) {
      stamps.add(new Stamp(i * 300, i * 300 + 200, i * 1000, (i + 1) * 1000, i * 999, i % 3 == 0));
    }
    world.consensus().commit(new TimelineCommand.Import(stamps));
    world.consensus().commit(new TimelineCommand.Import(stamps));
    world.runFor(3_000);
    assertThat(timeline().pages()).isGreaterThan(3);
    return stamps;
  }

  private Timeline timeline() {
    return world.consensus().state().timeline();
  }

  private Stamps reader() {
    SimNode node = world.nodes().getFirst();
    return new Stamps(
        node.ledger(),
        page -> world.await(StampKeeper.fetch(node.host(), node.ledger().state().cluster(), page)));
  }
}
