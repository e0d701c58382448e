package winnow.tools.files;

import dev.hardwood.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import winnow.tools.client.Problems;

/**
 * A Parquet file's bytes. If a page is longer than the footer says that its column is, the library
 * asks for no bytes at the column's end again and again. This ends that loop with an error.
 */
final class ParquetInput implements InputFile {
  /** A sound file needs one at most for each empty column of a row group. */
  private static final int MAX_EMPTY_READS = 100_000;

  private final InputFile file;
  private final AtomicInteger emptyReads = new AtomicInteger();

  ParquetInput(Path path) {
    file = InputFile.of(path);
  }

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    if (length == 0 && emptyReads.incrementAndGet() > MAX_EMPTY_READS) {
      throw Problems.of("a page runs past the end of its column, so the file is damaged");
    }
    return file.readRange(offset, length);
  }

  @Override
  public void open() throws IOException {
    file.open();
  }

  @Override
  public long length() throws IOException {
    return file.length();
  }

  @Override
  public String name() {
    return file.name();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
