package winnow.tools.cli;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/** Sorts any number of byte strings in bounded memory, through temporary files. */
final class LineSorter implements AutoCloseable {
  private static final int MAX_OPEN_RUNS = 256;
  private static final int BYTES_PER_ARRAY = 24;
  private static final int END = -1;

  /** Takes lines in order. */
  interface Sink {
    void accept(byte[] line) throws IOException;
  }

  private interface Source {
    void into(Sink sink) throws IOException;
  }

  private record Head(byte[] line, DataInputStream rest) {}

  private final Path folder;
  private final long budgetBytes;
  private final List<byte[]> held = new ArrayList<>();
  private final ArrayDeque<Path> runs = new ArrayDeque<>();
  private long heldBytes;

  LineSorter(Path parent, long budgetBytes) throws IOException {
    this.folder = Files.createTempDirectory(parent, "winnow-verify");
    this.budgetBytes = budgetBytes;
  }

  void add(byte[] line) throws IOException {
    held.add(line);
    heldBytes += line.length + BYTES_PER_ARRAY;
    if (heldBytes >= budgetBytes) {
      writeRun(this::drainHeld);
    }
  }

  /** Gives all lines in unsigned byte order. */
  void drain(Sink sink) throws IOException {
    writeRun(this::drainHeld);
    while (runs.size() > MAX_OPEN_RUNS) {
      writeRun(this::mergeOldest);
    }
    mergeOldest(sink);
  }

  @Override
  public void close() throws IOException {
    try (var left = Files.newDirectoryStream(folder)) {
      for (Path run : left) {
        Files.delete(run);
      }
    }
    Files.delete(folder);
  }

  private void drainHeld(Sink sink) throws IOException {
    byte[][] lines = held.toArray(byte[][]::new);
    held.clear();
    heldBytes = 0;
    Arrays.parallelSort(lines, Arrays::compareUnsigned);
    for (byte[] line : lines) {
      sink.accept(line);
    }
  }

  private void writeRun(Source source) throws IOException {
    Path run = Files.createTempFile(folder, "run", "");
    try (DataOutputStream out =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(run), 1 << 16))) {
      source.into(
          line -> {
            out.writeInt(line.length);
            out.write(line);
          });
      out.writeInt(END);
    }
    runs.add(run);
  }

  private void mergeOldest(Sink sink) throws IOException {
    PriorityQueue<Head> heads =
        new PriorityQueue<>((a, b) -> Arrays.compareUnsigned(a.line, b.line));
    for (int i = 0; i < MAX_OPEN_RUNS && !runs.isEmpty(); i++) {
      Path run = runs.remove();
      advance(
          heads, new DataInputStream(new BufferedInputStream(Files.newInputStream(run), 1 << 16)));
      Files.delete(run);
    }
    while (!heads.isEmpty()) {
      Head least = heads.remove();
      sink.accept(least.line);
      advance(heads, least.rest);
    }
  }

  private static void advance(PriorityQueue<Head> heads, DataInputStream run) throws IOException {
    int length = run.readInt();
    if (length == END) {
      run.close();
    } else {
      byte[] line = new byte[length];
      run.readFully(line);
      heads.add(new Head(line, run));
    }
  }
}
