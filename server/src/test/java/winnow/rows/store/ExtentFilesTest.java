package winnow.rows.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.LocalDisk;
import winnow.base.host.Shortage;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.rows.segment.Rows;
import winnow.rows.segment.SegmentWriter;

class ExtentFilesTest {
  @TempDir Path folder;
  private String refusal = "";

  @ParameterizedTest
  @CsvSource({
    "Too many open files,true",
    "Cannot allocate memory,true",
    "Map failed,true",
    "Input/output error,false"
  })
  void aShortageIsNotTakenForDamage(String reason, boolean staysSound) {
    ExtentFiles extentFiles =
        new ExtentFiles(refusingDisk(), new OpenSegments(2, Long.MAX_VALUE), _ -> 0);
    FileId id = install(extentFiles, 1);

    refusal = reason;
    assertThatThrownBy(() -> extentFiles.lease(id))
        .hasMessageContaining(staysSound ? reason : id.path());
    assertThat(extentFiles.scrub(id, 1)).isZero();

    refusal = "";
    assertThat(extentFiles.hasSound(id, 1)).isEqualTo(staysSound);
  }

  @Test
  void aLogThatCannotBeLookedUpIsNotReplacedByAnEmptyOne() throws IOException {
    ExtentFiles extentFiles =
        new ExtentFiles(new LocalDisk(folder), new OpenSegments(2, Long.MAX_VALUE), _ -> 0);
    FileId id = FileId.log(1, 7);
    Path log = folder.resolve(id.path());
    Files.createDirectories(log.getParent());
    Files.createSymbolicLink(log, log.getFileName());

    assertThatThrownBy(() -> extentFiles.leaseOrCreateLog(id))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(log).isSymbolicLink();
  }

  @Test
  void segmentsThatAreNotInUseAreClosedAsOthersAreOpened() {
    ExtentFiles extentFiles =
        new ExtentFiles(new LocalDisk(folder), new OpenSegments(2, Long.MAX_VALUE), _ -> 0);
    List<Rows> opened = new ArrayList<>();
    try (SharedFile.Lease kept = extentFiles.lease(install(extentFiles, 0))) {
      for (int extent = 1; extent <= 20; extent++) {
        try (SharedFile.Lease lease = extentFiles.lease(install(extentFiles, extent))) {
          opened.add(lease.rows());
        }
      }
      assertThat(isReadable(kept.rows())).isTrue();
      assertThat(opened.stream().filter(ExtentFilesTest::isReadable)).hasSizeBetween(1, 4);
    }
  }

  /** An open column takes 300 bytes at least, so three of these segments fill the budget. */
  @Test
  void wideSegmentsAreClosedOnceTheColumnsThatWereReadFillTheBudget() {
    int columns = 1000;
    ExtentFiles extentFiles =
        new ExtentFiles(new LocalDisk(folder), new OpenSegments(2048, 3L * 300 * columns), _ -> 0);
    List<Rows> opened = new ArrayList<>();
    for (int extent = 1; extent <= 12; extent++) {
      try (SharedFile.Lease lease = extentFiles.lease(install(extentFiles, extent, columns))) {
        lease.rows().read(IntStream.range(0, columns).toArray(), 0, 1);
        opened.add(lease.rows());
      }
      assertThat(opened.stream().filter(ExtentFilesTest::isReadable)).hasSizeBetween(1, 4);
    }
  }

  private static boolean isReadable(Rows rows) {
    try {
      return rows.read(new int[] {0}, 0, 1).rows() == 1;
    } catch (WinnowException _) {
      return false;
    }
  }

  private static FileId install(ExtentFiles extentFiles, long extent) {
    return install(extentFiles, extent, 1);
  }

  private static FileId install(ExtentFiles extentFiles, long extent, int columns) {
    try (Draft draft = extentFiles.draft(DiskClaim.UNLIMITED);
        Draft scratch = extentFiles.draft(DiskClaim.UNLIMITED)) {
      Column value = LongColumn.of(new long[] {extent});
      List<byte[]> blocks = LogBlock.encode(new Batch(1, Collections.nCopies(columns, value)));
      ExtentLog log = ExtentLog.create(extent, scratch);
      new LogBlock(blocks.getFirst(), 0).place(extent, 0);
      log.append(blocks);
      long checksum =
          SegmentWriter.write(
              log,
              1,
              Collections.nCopies(columns, Type.INT8),
              List.of(0),
              SeqMap.EMPTY.plus(1, extent),
              new RoaringBitmap(),
              draft);
      FileId id = FileId.segment(1, extent, checksum);
      extentFiles.install(draft, id);
      return id;
    }
  }

  private Disk refusingDisk() {
    Disk real = new LocalDisk(folder);
    return Reflection.newProxy(
        Disk.class,
        (_, method, arguments) -> {
          if (method.getName().startsWith("open") && !refusal.isEmpty()) {
            throw Shortage.orFailure(new IOException(refusal));
          }
          return method.invoke(real, arguments);
        });
  }
}
