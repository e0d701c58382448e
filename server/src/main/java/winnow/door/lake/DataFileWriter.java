package winnow.door.lake;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.door.parquet.ParquetOutput;
import winnow.door.parquet.RowGroup;
import winnow.query.exec.vector.Vectors;

/** Puts rows in the bucket as Parquet files, each of which is made in memory. */
final class DataFileWriter {
  private static final int GROUPS_PER_FILE = 5;

  /** A group's rows, and the forms that they take on their way into its pages. */
  private static final int GROUPS_AT_WORK = 3;

  private final BucketFiles bucket;
  private final LakeSchema schema;
  private final long groupBytes;
  private final List<DataFile> written = new ArrayList<>();
  private Chunks content = new Chunks();
  private @Nullable ParquetFileWriter file;

  DataFileWriter(BucketFiles bucket, LakeSchema schema, long groupBytes) {
    this.bucket = bucket;
    this.schema = schema;
    this.groupBytes = groupBytes;
  }

  static long heldBytes(long groupBytes) {
    return (GROUPS_PER_FILE + 1 + GROUPS_AT_WORK) * groupBytes;
  }

  List<DataFile> write(Batches rows) throws IOException {
    List<RowGroup.Part> parts = new ArrayList<>();
    long bytes = 0;
    for (Batch next = rows.next(); next != null; next = rows.next()) {
      Batch batch = RowGroup.stored(next, schema.fields());
      if (batch.rows() > 0) {
        parts.add(new RowGroup.Part(Vectors.plainBytes(batch), () -> batch));
        bytes += parts.getLast().bytes();
      }
      if (bytes >= groupBytes) {
        addGroup(parts);
        bytes = 0;
      }
    }
    addGroup(parts);
    endFile();
    return written;
  }

  private void addGroup(List<RowGroup.Part> parts) throws IOException {
    if (!parts.isEmpty()) {
      file = file == null ? RowGroup.begin(content, schema.parquet()) : file;
      RowGroup.of(schema.parquet(), parts).addTo(file);
      parts.clear();
      if (file.getPos() >= GROUPS_PER_FILE * groupBytes) {
        endFile();
      }
    }
  }

  private void endFile() throws IOException {
    if (file != null) {
      file.end(Map.of());
      String location = bucket.url() + "/data/" + UUID.randomUUID() + ".parquet";
      bucket.put(location, content.whole());
      written.add(
          DataFiles.builder(PartitionSpec.unpartitioned())
              .withPath(location)
              .withFormat(FileFormat.PARQUET)
              .withFileSizeInBytes(content.getPos())
              .withMetrics(schema.metrics(file.getFooter().getBlocks()))
              .build());
      file = null;
      content = new Chunks();
    }
  }

  /** A file in small arrays, since a growing one would take thrice its size. */
  private static final class Chunks extends ParquetOutput {
    private static final int CHUNK_BYTES = 128 << 10;

    private final List<ByteSource> chunks = new ArrayList<>();
    private byte[] last = new byte[CHUNK_BYTES];
    private int used;

    @Override
    public long getPos() {
      return (long) chunks.size() * CHUNK_BYTES + used;
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      for (int done = 0; done < length; ) {
        int count = Math.min(length - done, CHUNK_BYTES - used);
        System.arraycopy(bytes, from + done, last, used, count);
        done += count;
        used += count;
        if (used == CHUNK_BYTES) {
          chunks.add(ByteSource.wrap(last));
          last = new byte[CHUNK_BYTES];
          used = 0;
        }
      }
    }

    ByteSource whole() {
      return ByteSource.concat(ByteSource.concat(chunks), ByteSource.wrap(last).slice(0, used));
    }
  }
}
