package winnow.tools.files;

import com.google.common.io.CountingInputStream;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.schema.ColumnSchema;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/**
 * Adds up the pages of a Parquet file against its footer. No checksum covers a page's count of
 * values, and the reader would pair a column that has too few with other rows of the rest.
 */
final class ParquetPages {
  private static final int HEADER_BUFFER_BYTES = 512;

  private ParquetPages() {}

  /** Throws unless each of these flat columns has one value for each row. */
  static void requireRows(Path file, List<RowGroup> groups, List<ColumnSchema> columns)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      for (RowGroup group : groups) {
        for (ColumnSchema column : columns) {
          ColumnMetaData chunk = group.columns().get(column.columnIndex()).metaData();
          long values = values(channel, chunk, group.numRows());
          if (values != group.numRows()) {
            throw Problems.of(
                "its column \"%s\" has %,d values for %,d rows, so the file is damaged"
                    .formatted(column.name(), values, group.numRows()));
          }
        }
      }
    }
  }

  private static long values(FileChannel channel, ColumnMetaData chunk, long rows)
      throws IOException {
    Long dictionary = chunk.dictionaryPageOffset();
    long at =
        dictionary == null || dictionary <= 0
            ? chunk.dataPageOffset()
            : Math.min(dictionary, chunk.dataPageOffset());
    long end = at + chunk.totalCompressedSize();
    long values = 0;
    while (values < rows && at < end) {
      CountingInputStream bytes =
          new CountingInputStream(
              new BufferedInputStream(
                  Channels.newInputStream(channel.position(at)), HEADER_BUFFER_BYTES));
      PageHeader page = Util.readPageHeader(bytes);
      if (page.isSetData_page_header()) {
        values += page.getData_page_header().getNum_values();
      } else if (page.isSetData_page_header_v2()) {
        values += page.getData_page_header_v2().getNum_values();
      }
      at += bytes.getCount() + Math.max(0, page.getCompressed_page_size());
    }
    return values;
  }
}
