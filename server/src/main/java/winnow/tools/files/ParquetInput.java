package winnow.tools.files;

import dev.hardwood.InputFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * A Parquet file's bytes. Without statistics, parquet-java before 1.18 says that a page has -1
 * NULLs. The library refuses that count, although it does not use it, so it is shown as 0.
 */
final class ParquetInput implements InputFile {
  final Path path;
  private InputFile file;
  private final NavigableSet<Long> unknownCounts = new ConcurrentSkipListSet<>();

  ParquetInput(Path path) {
    this.path = path;
    file = InputFile.of(path);
  }

  /** Takes note of a page's header, before the library reads it. */
  void note(long offset, PageHeader page) throws IOException {
    if (page.isSetData_page_header_v2() && page.getData_page_header_v2().getNum_nulls() == -1) {
      PageHeader counted = page.deepCopy();
      counted.getData_page_header_v2().setNum_nulls(0);
      unknownCounts.add(offset + Arrays.mismatch(bytesOf(page), bytesOf(counted)));
    }
  }

  boolean hasChanged() {
    return !unknownCounts.isEmpty();
  }

  private static byte[] bytesOf(PageHeader page) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Util.writePageHeader(page, bytes);
    return bytes.toByteArray();
  }

  @Override
  public ByteBuffer readRange(long offset, int length) throws IOException {
    ByteBuffer stored = file.readRange(offset, length);
    Set<Long> inside = unknownCounts.subSet(offset, offset + length);
    if (inside.isEmpty()) {
      return stored;
    }
    ByteBuffer shown = ByteBuffer.allocate(length).put(stored).flip();
    inside.forEach(at -> shown.put((int) (at - offset), (byte) 0));
    return shown;
  }

  @Override
  public void open() throws IOException {
    file = InputFile.of(path);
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
