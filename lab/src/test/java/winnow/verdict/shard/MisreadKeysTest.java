package winnow.verdict.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.sim.SimNode;
import winnow.verdict.index.BadMemory;

/** At one step of its way, a key is taken for another. */
class MisreadKeysTest {
  private static final String KEY = "trade-100";
  private static final String OTHER = "trade-101";

  private Court court;
  private long table;
  private int spoiledMessages;

  private void start(int nodes, String... settings) {
    court = new Court(3, nodes, settings);
    table = court.createTable("t");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void byTheHolderThatSendsIt(int reading) {
    start(5);
    court.raw.misreadOnce(reading, Map.of(KEY, OTHER));

    number(KEY);

    assertThat(court.raw.hasMisread()).isTrue();
    verify();
  }

  @Test
  void byAHolderThatSwapsTwoKeys() {
    start(5);
    number(KEY);
    court.raw.misreadOnce(0, Map.of(KEY, "new", "new", KEY));

    number("new", KEY);

    assertThat(court.raw.hasMisread()).isTrue();
    verify();
  }

  /** Three messages bring it to the copies. The later ones answer those who ask again. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6})
  void onItsWayToTheCopies(int messages) {
    start(5);
    spoilInMessages(messages);

    number(KEY);

    assertThat(spoiledMessages).isEqualTo(messages);
    verify();
  }

  @Test
  void onItsWayThroughTheOverlay() {
    start(9, "judge.directNodes=4");
    spoilInMessages(3);

    number(KEY);

    assertThat(spoiledMessages).isEqualTo(3);
    verify();
  }

  @Test
  void onItsWayToTheOnlyCopyAmongOtherRounds() {
    start(1);
    court.stream(table, 200, 50);
    spoilInMessages(1);

    court.number(table, List.of(List.of("before"), List.of(KEY), List.of("after")));
    court.stream(table, 1000, 50);

    assertThat(spoiledMessages).isOne();
    verify();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void byTheHolderThatARebuildAsks(int reading) {
    start(1);
    number(KEY);
    court.raw.misreadOnce(reading, Map.of(KEY, OTHER));

    loseIndex(court.world.nodes().getFirst());

    assertThat(court.raw.hasMisread()).isTrue();
    verify();
  }

  /** A lone node reads raw rows, and one of three asks a sibling. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void onItsWayToACopyThatCatchesUp(int nodes) {
    start(nodes);
    number(KEY);
    spoilInMessages(1);

    loseIndex(court.world.nodes().getLast());

    assertThat(spoiledMessages).isOne();
    verify();
  }

  /** It is sought again either before its block is sealed, or after. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10_000})
  void inTheOnlyCopysOpenBlock(int laterMillis) {
    start(1, "index.checkpointMillis=5000");
    number(KEY);

    var indexes = court.indexesOn(court.world.nodes().getFirst());
    assertThat(indexes.stream().filter(BadMemory::spoilNewestKey).count()).isOne();
    court.world.runFor(laterMillis);

    verify();
  }

  private void number(String... keys) {
    court.number(table, List.of(List.of(keys)));
    court.world.runUntil(() -> court.state().order().uncovered().isEmpty(), 5000);
    court.world.runFor(100);
  }

  private void loseIndex(SimNode node) {
    node.kill();
    Court.indexFiles(node).forEach(node.disk()::lose);
    node.start();
    court.world.runFor(3000);
  }

  private void spoilInMessages(int most) {
    court
        .world
        .wires()
        .setBadMemory(
            message -> {
              int at = ByteBufUtil.indexOf(Unpooled.copiedBuffer(KEY, UTF_8), message);
              if (at >= 0 && spoiledMessages < most) {
                spoiledMessages++;
                message.setBytes(at, OTHER.getBytes(UTF_8));
              }
            });
  }

  /** The key's resend loses and the other key wins, in every copy's answer. */
  private void verify() {
    number(OTHER);
    number(KEY);
    court.verify();
    assertThat(court.state().order().excluded()).isEqualTo(court.losers());
  }
}
