package winnow.door.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.door.copy.CopyWriter;
import winnow.door.copy.RowFormat;
import winnow.door.session.Result;

/** Makes a table's raw rows into a stream of sealed {@link PartChunk}s, one in each batch. */
public final class PartPacker implements Batches {
  private final Batches raw;
  private final int width;
  private final CopyWriter writer;
  private @Nullable Batch batch;
  private long rowsToCome;
  private int row;
  private boolean ended;

  /**
   * Takes over a stream of rows.
   *
   * @param raw the fields, then {@code _seq} and {@code _excluded}, in the order of {@code _seq}
   */
  public PartPacker(Batches raw, List<Field> fields, long expectedRows) {
    this.rowsToCome = expectedRows;
    this.raw = raw;
    width = fields.size();
    writer = new CopyWriter(PartChunk.BINARY, fields, ZoneOffset.UTC);
  }

  @Override
  public @Nullable Batch next() {
    PartChunk chunk = pack();
    if (chunk == null) {
      return null;
    }
    byte[] sealed = PartChunk.FORMAT.seal(chunk);
    return Batch.of(new BytesColumn(sealed, new int[] {0, sealed.length}, null, 1));
  }

  /** Takes it over, as the rows of a COPY. */
  Result.CopyOut asCopy() {
    return new Result.CopyOut(chunkWriter(), 1, this);
  }

  /** Takes it over, as the bytes that such a COPY gives, and that a folder would keep. */
  public InputStream asPart() {
    CopyWriter chunks = chunkWriter();
    ByteSink out = new ByteSink(1 << 16);
    chunks.writeStart(out);
    var stretches =
        new AbstractIterator<InputStream>() {
          private boolean isWhole;

          @Override
          protected @Nullable InputStream computeNext() {
            if (isWhole) {
              return endOfData();
            }
            Batch chunk = PartPacker.this.next();
            isWhole = chunk == null;
            if (chunk == null) {
              chunks.writeEnd(out);
            } else {
              chunks.of(chunk).write(0, out);
            }
            InputStream bytes = new ByteArrayInputStream(out.toBytes());
            out.truncate(0);
            return bytes;
          }
        };
    return new SequenceInputStream(Iterators.asEnumeration(stretches)) {
      // The usual way would make all the rest first.
      @Override
      public void close() {
        PartPacker.this.close();
      }
    };
  }

  static CopyWriter chunkWriter() {
    List<Field> chunk = List.of(new Field("chunk", Type.BYTEA, true));
    return new CopyWriter(PartChunk.BINARY, chunk, ZoneOffset.UTC);
  }

  /** One row may be a tenth of the heap, so no form of it is kept once the next one is made. */
  private @Nullable PartChunk pack() {
    SeqRuns seqs = new SeqRuns();
    RoaringBitmap losers = new RoaringBitmap();
    ByteSink plain = new ByteSink(1 << 16);
    writer.writeStart(plain);
    while (hasRoom(seqs, plain) && !ended) {
      if (batch == null) {
        batch = raw.next();
        row = 0;
        ended = batch == null;
      } else {
        addRows(batch, seqs, losers, plain);
      }
      batch = batch == null || row == batch.rows() ? null : batch;
    }
    rowsToCome -= seqs.rows();
    if (ended && rowsToCome != 0) {
      // Stubs may have been removed since the count.

      throw new WinnowException(
          rowsToCome > 0 ? ExpiryBound.EXPIRED : SqlState.WRONG_STATE,
          "the table's rows are not those that were counted",
          "Run it again.");
    }
    if (seqs.rows() == 0) {
      return null;
    }
    writer.writeEnd(plain);
    losers.runOptimize();
    return new PartChunk(seqs.map(), losers, plain.size(), compress(plain));
  }

  private static boolean hasRoom(SeqRuns seqs, ByteSink plain) {
    return plain.size() < PartChunk.TARGET_BYTES && seqs.runs() < PartChunk.MAX_RUNS;
  }

  private void addRows(Batch rows, SeqRuns seqs, RoaringBitmap losers, ByteSink plain) {
    RowFormat.Printer printer = writer.of(rows);
    for (; row < rows.rows() && hasRoom(seqs, plain); row++) {
      if (((LongColumn) rows.column(width + 1)).values()[row] != 0) {
        losers.add(seqs.rows());
      }
      seqs.add(((LongColumn) rows.column(width)).values()[row]);
      printer.write(row, plain);
    }
  }

  private static byte[] compress(ByteSink plain) {
    byte[] room = new byte[Math.toIntExact(Zstd.compressBound(plain.size()))];
    try (ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1)) {
      return Arrays.copyOf(
          room, zstd.compressByteArray(room, 0, room.length, plain.array(), 0, plain.size()));
    }
  }

  @Override
  public void close() {
    raw.close();
  }
}
