package winnow.rows.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Bounds;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.TimeSpan;
import winnow.cluster.ledger.Volume;
import winnow.sim.SimDisk;

class VolumeShelfTest {
  @Test
  void aVolumeThatCanBeReadAgainIsSound() {
    SimDisk disk = new SimDisk(new SplittableRandom(1));
    VolumeShelf shelf = new VolumeShelf(disk.mount());
    SegmentList list = new SegmentList(new long[0]);
    Volume volume = new Volume(1, 0, 1, new Bounds(0, 0, 0, 0, TimeSpan.UNKNOWN), list.checksum());
    shelf.write(1, 0, list);
    String path = disk.names().getFirst();

    disk.spoil(path, 0);
    assertThat(shelf.scrub(volume)).isFalse();
    assertThat(shelf.hasSound(volume)).isFalse();

    disk.spoil(path, Long.MAX_VALUE);
    assertThat(shelf.scrub(volume)).isTrue();
    assertThat(shelf.hasSound(volume)).isTrue();
  }
}
