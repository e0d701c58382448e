package winnow.tools.export;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.door.parquet.RowGroup;
import winnow.tools.client.ReadAhead;
import winnow.tools.files.ParquetRecords;

/**
 * Writes a query's rows as Parquet, in their order. Row groups are encoded on all cores. Numerics
 * stay exact decimals.
 */
final class ParquetExport implements AutoCloseable {
  /** In the metadata of each file. */
  static final String WATERMARK_KEY = "winnow.watermark";

  private static final long GROUP_BYTES = 32L << 20;

  /** A group's rows as they arrived, decoded and encoded, take at most about this much. */
  private static final long GROUP_HEAP_BYTES = 6 * GROUP_BYTES;

  private final List<Field> fields;
  private final MessageType schema;
  private final long watermark;
  private final IntFunction<Path> files;
  private final long fileBytes;
  private final int threadCount =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / GROUP_HEAP_BYTES - 1,
          1,
          Runtime.getRuntime().availableProcessors());
  private final ExecutorService threads = Executors.newFixedThreadPool(threadCount);
  private final Queue<Future<RowGroup>> unwritten = new ArrayDeque<>();
  private final List<RowGroup.Part> gathered = new ArrayList<>();
  private long gatheredBytes;
  private @Nullable ParquetFileWriter file;
  private int filesBegun;
  private long rows;

  /**
   * @param files gives the paths of the first file and those after it
   * @param fileBytes a file ends with the row group that takes it to this size
   */
  ParquetExport(List<Field> fields, long watermark, IntFunction<Path> files, long fileBytes) {
    this.fields = fields;
    schema = RowGroup.schema(ParquetRecords.EXPORTED_SCHEMA, fields);
    this.watermark = watermark;
    this.files = files;
    this.fileBytes = fileBytes;
  }

  /** Returns the number of rows. Without any there is one file, which has the columns. */
  long write(Connection open, String query) throws SQLException, IOException {
    file = begin();
    ExportedRows.read(open, query, fields, this::add);
    encodeGathered();
    while (!unwritten.isEmpty()) {
      writeOldest();
    }
    endFile();
    return rows;
  }

  private void add(RowGroup.Part batch) throws SQLException, IOException {
    gathered.add(batch);
    gatheredBytes += batch.bytes();
    if (gatheredBytes >= Math.min(GROUP_BYTES, fileBytes)) {
      encodeGathered();
    }
    while (unwritten.size() > threadCount + 1
        || (!unwritten.isEmpty() && unwritten.element().isDone())) {
      writeOldest();
    }
  }

  private void encodeGathered() {
    List<RowGroup.Part> batches = List.copyOf(gathered);
    unwritten.add(threads.submit(() -> RowGroup.of(schema, batches)));
    gathered.clear();
    gatheredBytes = 0;
  }

  private void writeOldest() throws SQLException, IOException {
    RowGroup group = ReadAhead.await(unwritten.remove());
    if (group.rows() > 0) {
      file = file == null ? begin() : file;
      group.addTo(file);
      rows += group.rows();
      if (file.getPos() >= fileBytes) {
        endFile();
      }
    }
  }

  private ParquetFileWriter begin() throws IOException {
    return RowGroup.begin(new SyncingFile(files.apply(filesBegun++)), schema);
  }

  private void endFile() throws IOException {
    if (file != null) {
      file.end(Map.of(WATERMARK_KEY, Long.toString(watermark)));
      file = null;
    }
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    if (file != null) {
      file.close();
    }
  }
}
