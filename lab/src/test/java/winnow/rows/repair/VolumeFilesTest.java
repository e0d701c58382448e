package winnow.rows.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Bounds;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;
import winnow.cluster.ledger.catalog.TimeSpan;
import winnow.sim.SimDisk;

class VolumeFilesTest {
  @Test
  void aVolumeThatCanBeReadAgainIsSound() {
    SimDisk disk = new SimDisk(new SplittableRandom(1));
    VolumeFiles extentFiles = new VolumeFiles(disk.mount());
    SegmentList list = new SegmentList(new long[0]);
    Volume volume = new Volume(1, 0, 1, new Bounds(0, 0, 0, 0, TimeSpan.UNKNOWN), list.checksum());
    extentFiles.write(1, 0, list);
    String path = disk.names().getFirst();

    disk.spoil(path, 0);
    assertThat(extentFiles.scrub(volume)).isFalse();
    assertThat(extentFiles.hasSound(volume)).isFalse();

    disk.spoil(path, Long.MAX_VALUE);
    assertThat(extentFiles.scrub(volume)).isTrue();
    assertThat(extentFiles.hasSound(volume)).isTrue();
  }
}
