package winnow.tools.files;

import com.google.common.io.CountingInputStream;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import winnow.tools.client.Problems;

/**
 * Compares the pages of a Parquet file with its footer and its index. No checksum covers a page's
 * count of values or that index, and the reader would pair a column that lacks some values with
 * other rows of the rest.
 */
final class ParquetPages {
  private static final int BUFFER_BYTES = 512;

  private ParquetPages() {}

  /** Throws unless each of these flat columns has one value for each row. */
  static void requireRows(Path file, List<RowGroup> groups, List<ColumnSchema> columns)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      for (RowGroup group : groups) {
        for (ColumnSchema column : columns) {
          require(channel, column, group.columns().get(column.columnIndex()), group.numRows());
        }
      }
    }
  }

  private static void require(
      FileChannel channel, ColumnSchema column, ColumnChunk chunk, long rows) throws IOException {
    String name = column.name();
    Map<Long, Integer> pages = valuesByOffset(channel, column, chunk.metaData(), rows);
    long values = pages.values().stream().mapToLong(Integer::longValue).sum();
    if (values != rows) {
      throw Problems.of(
          "its column \"%s\" has %,d values for %,d rows, so the file is damaged"
              .formatted(name, values, rows));
    }
    Long index = chunk.offsetIndexOffset();
    if (index == null || rows == 0) {
      return;
    }
    Predicate<Long> counts = offset -> pages.getOrDefault(offset, 1) != 0;
    List<Long> indexed =
        Util.readOffsetIndex(from(channel, index)).getPage_locations().stream()
            .map(PageLocation::getOffset)
            .filter(counts)
            .toList();
    if (!indexed.equals(pages.keySet().stream().filter(counts).toList())) {
      throw Problems.of(
          "the index of its column \"%s\" names other pages than it has, so the file is damaged"
              .formatted(name));
    }
  }

  /** In the file's order. A dictionary has no values. */
  private static Map<Long, Integer> valuesByOffset(
      FileChannel channel, ColumnSchema column, ColumnMetaData chunk, long rows)
      throws IOException {
    Long dictionary = chunk.dictionaryPageOffset();
    long at =
        dictionary == null || dictionary <= 0
            ? chunk.dataPageOffset()
            : Math.min(dictionary, chunk.dataPageOffset());
    long end = at + chunk.totalCompressedSize();
    Map<Long, Integer> pages = new LinkedHashMap<>();
    long values = 0;
    while (values < rows && at < end) {
      CountingInputStream bytes = new CountingInputStream(from(channel, at));
      PageHeader page = Util.readPageHeader(bytes);
      requireReadableNulls(column, page);
      int count = valuesOf(page);
      pages.put(at, count);
      values += count;
      at += bytes.getCount() + Math.max(0, page.getCompressed_page_size());
    }
    return pages;
  }

  /** The reader takes every encoding of them for RLE, and can so give NULL for a whole page. */
  private static void requireReadableNulls(ColumnSchema column, PageHeader page) {
    if (column.maxDefinitionLevel() > 0 && page.isSetData_page_header()) {
      Encoding encoding = page.getData_page_header().getDefinition_level_encoding();
      if (encoding != Encoding.RLE) {
        throw Problems.of(
            "its column \"%s\" marks its NULLs in the encoding %s, which is obsolete"
                .formatted(column.name(), encoding),
            "Read the file with a current Parquet library, and write it again.");
      }
    }
  }

  private static int valuesOf(PageHeader page) {
    if (page.isSetData_page_header()) {
      return page.getData_page_header().getNum_values();
    }
    return page.isSetData_page_header_v2() ? page.getData_page_header_v2().getNum_values() : 0;
  }

  private static InputStream from(FileChannel channel, long offset) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(channel.position(offset)), BUFFER_BYTES);
  }
}
