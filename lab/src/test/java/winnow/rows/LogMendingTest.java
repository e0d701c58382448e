package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.base.row.LittleEndian.getInt;

import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.DiskFile;
import winnow.rows.store.FileId;
import winnow.sim.SimNode;

/** Logs of which no holder has a whole copy. */
class LogMendingTest {
  private static final int BLOCKS = 12;
  private static final int SIZE_FIELD = 4;

  /** Each block is left sound on one holder only. The byte counts from the block's start. */
  @ParameterizedTest
  @CsvSource({"2,0,false", "2,5,true", "2,20,false", "2,30,true", "4000,8,false", "4000,20,true"})
  void aLogIsMendedIfEachBlockIsSoundOnSomeHolder(int blockRows, int damagedByte, boolean restart) {
    Rig rig = new Rig(1, 3, Map.of("scrub.pauseMillis", "1000"));
    for (int block = 0; block < BLOCKS; block++) {
      rig.world.await(rig.write(rig.node(0), blockRows));
    }
    rig.settleAndCheck();
    assertThat(rig.holdings()).hasSize(1);
    String log = FileId.of(rig.holdings().getFirst()).path();
    for (int holder = 0; holder < 3; holder++) {
      SimNode node = rig.node(holder);
      byte[] bytes = node.host().disk().readAll(log);
      byte[] damaged = Arrays.copyOf(bytes, bytes.length);
      for (int block = 0, at = 0; block < BLOCKS; block++, at += getInt(bytes, at + SIZE_FIELD)) {
        damaged[at + damagedByte] ^= (byte) (block % 3 == holder ? 0 : 1);
      }
      try (DiskFile file = node.host().disk().open(log)) {
        file.write(0, damaged, 0, damaged.length);
        file.sync();
      }
    }
    if (restart) {
      rig.world.nodes().forEach(SimNode::kill);
      rig.world.nodes().forEach(SimNode::start);
    }
    rig.world.runFor(10_000);
    rig.settleAndCheck();
  }
}
