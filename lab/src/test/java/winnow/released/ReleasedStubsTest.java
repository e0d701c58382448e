package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.Column;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Values;

class ReleasedStubsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @MethodSource("winnow.released.ReleasedDataTest#releases")
  void anyColumnOfAReleasedSegmentCanBeKeptInAStub(Path archive) throws Exception {
    ReleasedFiles.unpack(archive, dir);
    Disk disk = new LocalDisk(dir.resolve("node-0"));
    assertThat(disk.list("segments")).isNotEmpty();
    for (String name : Iterables.limit(disk.list("segments"), 10)) {
      try (Segment segment = Segment.open(disk.open("segments/" + name))) {
        if (segment.isStub()) {
          segment.verify();
          continue;
        }
        for (int[] column = {0}; column[0] < segment.columnCount(); column[0]++) {
          DiskFile file = disk.create("stub", DiskClaim.UNLIMITED);
          segment.writeStub(List.of(column[0]), file);
          try (Segment stub = Segment.open(file)) {
            stub.verify();
            assertThat(stub.checksum()).isEqualTo(segment.checksum());
            assertThat(stub.losers()).isEqualTo(segment.losers());
            Column kept = stub.read(column, 0, stub.rows()).column(0);
            Column whole = segment.read(column, 0, segment.rows()).column(0);
            assertThat(IntStream.range(0, segment.rows()))
                .allMatch(row -> Values.same(kept, row, whole, row));
          }
        }
      }
    }
  }
}
