package winnow.cluster.raft.restart;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.raft.log.NodePaths;

class NoteFileTest {
  private static final byte[] CONTENT = {1, 2, 3};

  @TempDir Path memory;

  @Test
  void aNoteThatHasLongBeenIdleIsDeleted() throws IOException {
    open("gone", 1).close();
    ageAll();
    open(".", 2).close();

    open(".", 3).close();

    assertThat(notes())
        .extracting(note -> note.getFileName().toString().charAt(0))
        .containsExactlyInAnyOrder('2', '3');
  }

  /** Containers can share their memory, and not their mounts. */
  @Test
  void theNoteOfARunningNodeWhoseFolderIsOutOfSightIsKept() throws IOException {
    try (NoteFile _ = open("unseen", 1)) {
      ageAll();

      open(".", 2).close();

      assertThat(notes()).hasSize(2);
    }
  }

  @Test
  void soIsThatOfOneWhichIsRestarting() throws IOException {
    leaveNote();

    open(".", 2).close();

    assertThat(notes()).hasSize(2);
    assertThat(readNote()).isEqualTo(CONTENT);
  }

  @Test
  void aCopyThatIsLaterWrittenIntoTheSameFileIsVoid() throws Exception {
    Path note = leaveNote();
    byte[] copy = Files.readAllBytes(note);
    Thread.sleep(1200);

    Files.write(note, copy);

    assertThat(readNote()).isEmpty();
  }

  @Test
  void aNoteThatItsOwnerWritesAfterAsLongIsNot() throws Exception {
    try (NoteFile file = open("unseen", 1)) {
      file.write(new byte[100]);
      Thread.sleep(1200);
      file.write(CONTENT);
    }

    assertThat(readNote()).isEqualTo(CONTENT);
  }

  @Test
  void aNoteOf060WhichHasNoTimeIsRead() throws IOException {
    Path note = leaveNote();
    long inode = (Long) Files.getAttribute(note, "unix:ino");

    Files.write(note, ByteBuffer.allocate(15).putLong(inode).putInt(3).put(CONTENT).array());

    assertThat(readNote()).isEqualTo(CONTENT);
  }

  private Path leaveNote() throws IOException {
    try (NoteFile file = open("unseen", 1)) {
      file.write(CONTENT);
    }
    return notes().getFirst();
  }

  private byte[] readNote() throws IOException {
    Files.createDirectory(memory.resolve("unseen"));
    try (NoteFile file = open("unseen", 1)) {
      return file.read();
    }
  }

  private NoteFile open(String folder, long identity) throws IOException {
    NodePaths paths = new NodePaths(memory.resolve(folder), null, memory);
    return NoteFile.open(paths, identity);
  }

  private void ageAll() throws IOException {
    for (Path note : notes()) {
      Files.setLastModifiedTime(note, FileTime.from(Instant.now().minus(Duration.ofDays(31))));
    }
  }

  private List<Path> notes() throws IOException {
    try (Stream<Path> files = Files.walk(memory)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
