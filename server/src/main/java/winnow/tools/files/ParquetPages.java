package winnow.tools.files;

import com.google.common.io.CountingInputStream;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
import org.apache.parquet.format.SizeStatistics;
import org.apache.parquet.format.Util;
import winnow.tools.client.Problems;

/**
 * Compares the pages of a Parquet file with its footer and its index. No checksum covers a page's
 * count of values or that index, and the reader would pair a column that lacks some values with
 * other rows of the rest.
 */
final class ParquetPages {
  private static final int BUFFER_BYTES = 512;

  private final FileChannel channel;

  private ParquetPages(FileChannel channel) {
    this.channel = channel;
  }

  /** Throws unless each of these flat columns has one value for each row. */
  static void requireRows(Path file, FileMetaData footer, List<ColumnSchema> columns) {
    requireFooter(file, columns);
    long rows = footer.rowGroups().stream().mapToLong(RowGroup::numRows).sum();
    if (rows < footer.numRows()) {
      throw Problems.of(
          "its groups have %,d of its %,d rows, so the file is damaged"
              .formatted(rows, footer.numRows()));
    }
    columns.parallelStream()
        .forEach(
            column -> {
              try (FileChannel channel = FileChannel.open(file)) {
                for (RowGroup group : footer.rowGroups()) {
                  new ParquetPages(channel)
                      .require(column, group.columns().get(column.columnIndex()), group.numRows());
                }
              } catch (IOException unreadable) {
                throw new UncheckedIOException(unreadable.getMessage(), unreadable);
              }
            });
  }

  /** The library passes over a field that is damaged, and goes on without it. */
  private static void requireFooter(Path file, List<ColumnSchema> columns) {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      long end = channel.size() - 2 * Integer.BYTES;
      channel.read(length, end);
      var footer = Util.readFileMetaData(new ParquetPages(channel).from(end - length.getInt(0)));
      for (var group : footer.getRow_groups()) {
        for (ColumnSchema column : columns) {
          var chunk = group.getColumns().get(column.columnIndex()).getMeta_data();
          SizeStatistics sizes = chunk.getSize_statistics();
          int levels = sizes == null ? 0 : sizes.getDefinition_level_histogramSize();
          boolean hasNulls = chunk.isSetStatistics() && chunk.getStatistics().getNull_count() > 0;
          if ((levels != 0 && levels != column.maxDefinitionLevel() + 1)
              || (hasNulls && column.maxDefinitionLevel() == 0)) {
            throw new IOException("it disagrees on whether \"" + column.name() + "\" may be NULL");
          }
        }
      }
    } catch (IOException damaged) {
      throw Problems.of("its footer is damaged: " + damaged.getMessage());
    }
  }

  private void require(ColumnSchema column, ColumnChunk chunk, long rows) throws IOException {
    String name = column.name();
    Map<Long, Integer> pages = valuesByOffset(column, chunk.metaData(), rows);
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
        Util.readOffsetIndex(from(index)).getPage_locations().stream()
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
  private Map<Long, Integer> valuesByOffset(ColumnSchema column, ColumnMetaData chunk, long rows)
      throws IOException {
    Long dictionary = chunk.dictionaryPageOffset();
    long at =
        dictionary == null || dictionary <= 0
            ? chunk.dataPageOffset()
            : Math.min(dictionary, chunk.dataPageOffset());
    long end = at + chunk.totalCompressedSize();
    Map<Long, Integer> pages = new LinkedHashMap<>();
    ParquetRuns runs =
        new ParquetRuns(column.maxDefinitionLevel(), new ParquetCodec(chunk.codec()));
    long values = 0;
    while (values < rows && at < end) {
      CountingInputStream bytes = new CountingInputStream(from(at));
      PageHeader page = Util.readPageHeader(bytes);
      requireReadableNulls(column, page);
      int count = valuesOf(page);
      pages.put(at, count);
      values += count;
      int length = page.getCompressed_page_size();
      at += bytes.getCount() + length;
      if (length < 0 || !runs.areWhole(page, ByteBuffer.wrap(bytes.readNBytes(length)))) {
        throw Problems.of(
            "a page of its column \"%s\" has broken runs of NULLs or values, so the file is damaged"
                .formatted(column.name()));
      }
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

  private InputStream from(long offset) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(channel.position(offset)), BUFFER_BYTES);
  }
}
