package winnow.cluster.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.cluster.raft.Damage;
import winnow.cluster.raft.log.LogStatus.Trust;

/** The log files here are written by Ratis's own code. */
class SalvageTest {
  private RaftFolder folder;

  @BeforeEach
  void makeFolder(@TempDir Path root) {
    folder = new RaftFolder(new LocalDisk(root), root);
    folder.spendVote(3, 1);
  }

  @Test
  void aWholeLogIsKept() throws IOException {
    log("log_0-4", 0, 4);
    log("log_inprogress_5", 5, 9);

    LogStatus expected = new LogStatus(3, end(9), Voters.of(List.of(1)), Trust.UNCHECKED);
    assertThat(salvage()).isEqualTo(expected);
    assertThat(salvage()).isEqualTo(expected);
  }

  @Test
  void aLastWriteTornAtAnyByteIsNoDamage() throws IOException {
    byte[] whole = Files.readAllBytes(log("log_inprogress_0", 0, 3));
    for (int length = 0; length < whole.length; length++) {
      assertThat(SegmentScan.of(Arrays.copyOf(whole, length), 0, Long.MAX_VALUE).holed()).isFalse();
    }
    Files.write(
        folder.path(RaftFolder.LOG + "/log_inprogress_0"), Arrays.copyOf(whole, whole.length - 2));

    assertThat(salvage())
        .extracting(LogStatus::end, LogStatus::trust)
        .containsExactly(end(2), Trust.UNCHECKED);
  }

  @Test
  void aBitFlippedAnywhereBeforeTheLastEntryIsFoundToBeDamage() throws IOException {
    int beforeLast = (int) Files.size(log("three", 0, 2));
    byte[] whole = Files.readAllBytes(log("four", 0, 3));
    for (int bit = 0; bit < 8 * beforeLast; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      SegmentScan scan = SegmentScan.of(flipped, 0, Long.MAX_VALUE);

      assertThat(scan.holed()).isTrue();
      assertThat(scan.validBytes()).isLessThanOrEqualTo(bit / 8);
    }
  }

  @Test
  void aSectorThatNeverReachedTheDiskIsDamageOnlyIfItsEntriesWereCommitted() throws IOException {
    int synced = (int) Files.size(log("synced", 0, 9));
    Path file = log("log_inprogress_0", 0, 99);
    byte[] whole = Files.readAllBytes(file);
    for (int sector = synced / 512 * 512; sector + 512 < whole.length; sector += 512) {
      byte[] torn = whole.clone();
      Arrays.fill(torn, Math.max(synced, sector), sector + 512, (byte) 0);
      Files.write(file, torn);
      assertThat(trustWith(CommitMark.NONE)).isEqualTo(Trust.UNCHECKED);
      assertThat(trustWith(new CommitMark(9, false))).isEqualTo(Trust.UNCHECKED);
      assertThat(trustWith(new CommitMark(99, false))).isEqualTo(Trust.INCOMPLETE);
    }
  }

  @Test
  void garbageAfterAnExactMarkIsATornWrite() throws IOException {
    Damage.flipMiddle(log("log_inprogress_0", 0, 99));

    assertThat(trustWith(new CommitMark(9, true))).isEqualTo(Trust.UNCHECKED);
    assertThat(trustWith(new CommitMark(9, false))).isEqualTo(Trust.INCOMPLETE);
    assertThat(trustWith(new CommitMark(99, true))).isEqualTo(Trust.INCOMPLETE);
  }

  private Trust trustWith(CommitMark mark) {
    mark.create(folder.disk());
    return Salvage.read(folder).status().trust();
  }

  @Test
  void nothingAfterDamageIsKeptAndTheDamageIsRemembered() throws IOException {
    Damage.flipMiddle(log("log_0-4", 0, 4));
    log("log_inprogress_5", 5, 9);
    salvage();

    LogStatus again = salvage();
    assertThat(again.trust()).isEqualTo(Trust.INCOMPLETE);
    assertThat(again.end().index()).isBetween(0L, 3L);
  }

  @Test
  void aMissingFileIsDamage() throws IOException {
    log("log_0-4", 0, 4);
    log("log_inprogress_8", 8, 9);

    assertThat(salvage())
        .extracting(LogStatus::end, LogStatus::trust)
        .containsExactly(end(4), Trust.INCOMPLETE);
  }

  @Test
  void theOlderSnapshotAndTheLogMakeUpForADamagedSnapshot() throws IOException {
    snapshot(5);
    Damage.flipMiddle(snapshot(8));
    log("log_inprogress_4", 4, 9);

    assertThat(salvage())
        .extracting(LogStatus::end, LogStatus::trust)
        .containsExactly(end(9), Trust.UNCHECKED);
    assertThat(new Snapshots(folder).list()).containsExactly(end(5));
  }

  @Test
  void aDamagedSnapshotWithNothingBeforeItLeavesNoLog() throws IOException {
    Damage.flipMiddle(snapshot(8));
    log("log_inprogress_9", 9, 12);

    assertThat(salvage())
        .extracting(LogStatus::end, LogStatus::trust)
        .containsExactly(LogEnd.EMPTY, Trust.INCOMPLETE);
  }

  @Test
  void aLogThatASnapshotHasOvertakenIsNoDamage() throws IOException {
    log("log_inprogress_0", 0, 4);
    snapshot(20);
    log("log_inprogress_21", 21, 22);

    assertThat(salvage())
        .extracting(LogStatus::end, LogStatus::trust)
        .containsExactly(end(22), Trust.UNCHECKED);
  }

  private static LogEnd end(long index) {
    return new LogEnd(2, index);
  }

  private Path snapshot(long index) {
    new Snapshots(folder)
        .write(end(index), new Snapshots.Content(entry(0).toByteArray(), Image.EMPTY));
    return folder.path(Snapshots.file(end(index)));
  }

  private Path log(String name, long first, long last) throws IOException {
    Path file = folder.path(RaftFolder.LOG + "/" + name);
    try (var out =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 4096, 1024, ByteBuffer.allocate(1024))) {
      for (long index = first; index <= last; index++) {
        out.write(entry(index));
      }
    }
    return file;
  }

  private static LogEntryProto entry(long index) {
    return LogEntryProto.newBuilder()
        .setTerm(2)
        .setIndex(index)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder().addPeers(Peers.peer(1).getRaftPeerProto()))
        .build();
  }

  @Test
  void theTermOutlivesRatisEmptyingItsOwnRecordOnAFullDisk() throws IOException {
    log("log_inprogress_0", 0, 3);
    folder.keepTerm(7);
    Files.write(folder.path(RaftFolder.LOG + "/raft-meta"), new byte[0]);

    assertThat(salvage())
        .extracting(LogStatus::term, LogStatus::trust)
        .containsExactly(7L, Trust.UNCHECKED);
  }

  @Test
  void readingChangesNothingEvenIfItFindsDamage() throws IOException {
    Damage.flipMiddle(log("log_0-4", 0, 4));
    log("log_inprogress_5", 5, 9);
    List<String> before = folder.logFiles();

    assertThat(Salvage.read(folder).status().trust()).isEqualTo(Trust.INCOMPLETE);
    assertThat(folder.logFiles()).isEqualTo(before);
    assertThat(folder.isIncomplete()).isFalse();
  }

  private LogStatus salvage() {
    Salvage salvage = Salvage.read(folder);
    salvage.mend();
    return salvage.status();
  }
}
