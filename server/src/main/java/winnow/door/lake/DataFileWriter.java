package winnow.door.lake;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.door.copy.ReaderMemory;
import winnow.door.parquet.ParquetOutput;
import winnow.door.parquet.RowGroup;
import winnow.query.exec.vector.Vectors;

/** Puts rows in the bucket as Parquet files, each of which is made in memory. */
final class DataFileWriter {
  private static final int GROUPS_PER_FILE = 5;

  /** A group's rows, and the forms that they take on their way into its pages. */
  private static final int GROUPS_AT_WORK = 3;

  /** What a file's writer keeps for each column of each group. */
  private static final long FOOTER_BYTES = 1_200;

  /** What a commit keeps for each measured column of each file. */
  private static final long METRICS_BYTES = 400;

  private final BucketFiles bucket;
  private final LakeSchema schema;
  private final long groupBytes;
  private final List<DataFile> written = new ArrayList<>();
  private final List<RowGroup.Part> parts = new ArrayList<>();
  private long partBytes;
  private long footerBytes;
  private Chunks content = new Chunks();
  private @Nullable ParquetFileWriter file;

  DataFileWriter(BucketFiles bucket, LakeSchema schema, long groupBytes) {
    this.bucket = bucket;
    this.schema = schema;
    this.groupBytes = groupBytes;
  }

  static long heldBytes(long groupBytes, int columns) {
    return (GROUPS_PER_FILE + 1 + GROUPS_AT_WORK) * groupBytes + 2 * FOOTER_BYTES * columns;
  }

  /** How many rows of numbers one commit may have, whose files' descriptions it keeps. */
  static long mostRows(long groupBytes, int columns) {
    long files =
        GROUPS_AT_WORK
            * groupBytes
            / (METRICS_BYTES * Math.min(columns, LakeSchema.MEASURED_COLUMNS));
    long groups =
        Math.clamp(GROUPS_PER_FILE * groupBytes / (FOOTER_BYTES * columns), 1, GROUPS_PER_FILE);
    return files * groups * groupBytes / ((long) Long.BYTES * columns);
  }

  List<DataFile> write(Batches rows) throws IOException {
    try {
      rows.forEach(this::add);
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
    addGroup();
    endFile();
    return written;
  }

  /** A batch may be many groups' worth. */
  private void add(Batch batch) {
    long rowBytes = Math.ceilDiv(Vectors.plainBytes(batch), Math.max(1, batch.rows()));
    try {
      for (int from = 0, to; from < batch.rows(); from = to) {
        if (rowBytes > groupBytes) {
          addGroup();
        }
        to =
            from
                + Math.clamp(
                    Math.ceilDiv(groupBytes - partBytes, Math.max(1, rowBytes)),
                    1,
                    batch.rows() - from);
        Batch part = RowGroup.stored(batch.slice(from, to), schema.fields());
        parts.add(new RowGroup.Part(rowBytes * part.rows(), () -> part));
        partBytes += parts.getLast().bytes();
        if (partBytes >= groupBytes) {
          addGroup();
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** A huge row is beyond what was reserved, and compressing it would copy it thrice more. */
  private void addGroup() throws IOException {
    if (parts.isEmpty()) {
      return;
    }
    boolean isHuge = partBytes > GROUPS_AT_WORK * groupBytes;
    if (isHuge) {
      ReaderMemory.awaitHeap(2 * partBytes);
    }
    file = file == null ? RowGroup.begin(content, schema.parquet()) : file;
    var codec = isHuge ? CompressionCodecName.UNCOMPRESSED : CompressionCodecName.SNAPPY;
    RowGroup.of(schema.parquet(), parts, codec).addTo(file);
    parts.clear();
    partBytes = 0;
    footerBytes += FOOTER_BYTES * schema.fields().size();
    if (isHuge || file.getPos() + footerBytes >= GROUPS_PER_FILE * groupBytes) {
      endFile();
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
      footerBytes = 0;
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
