package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.tools.files.Records.Line;

/** The codec that Parquet calls LZ4, in each form that programs write. */
class ParquetLz4Test {
  private static final MessageType SCHEMA =
      MessageTypeParser.parseMessageType("message m { required double price; }");

  private interface Packer {
    byte[] pack(byte[] page);
  }

  private final Random random = new Random(1);
  @TempDir Path folder;
  private int files;
  private int unshrunkPages;

  @Test
  void aPageThatPacksToItsOwnLengthIsUnpacked() throws IOException {
    for (int file = 0; file < 200; file++) {
      assertReadBack(3_000, 2 + file % 30, page -> framed(page, page.length));
    }
    assertThat(unshrunkPages).isPositive();
  }

  /** Hadoop cuts a page that is larger than its buffer so. */
  @Test
  void aPageMayBeInSeveralPieces() throws IOException {
    assertReadBack(3_000, 2_000, page -> framed(page, 1_000));
  }

  @Test
  void aPageMayHaveNoFrame() throws IOException {
    for (int file = 0; file < 50; file++) {
      assertReadBack(1 + file, 1 + file, page -> block(page, 0, page.length));
    }
  }

  private byte[] framed(byte[] page, int pieceBytes) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(Ints.toByteArray(page.length));
    for (int at = 0; at < page.length; at += pieceBytes) {
      byte[] block = block(page, at, Math.min(pieceBytes, page.length - at));
      unshrunkPages += block.length == page.length ? 1 : 0;
      out.writeBytes(Ints.toByteArray(block.length));
      out.writeBytes(block);
    }
    return out.toByteArray();
  }

  private static byte[] block(byte[] page, int from, int length) {
    return LZ4Factory.safeInstance().fastCompressor().compress(page, from, length);
  }

  private void assertReadBack(int rows, int distinct, Packer packer) throws IOException {
    double[] prices = random.ints(distinct, 10_000, 12_000).mapToDouble(n -> n / 100.0).toArray();
    List<String> written = new ArrayList<>();
    Path file = folder.resolve(files++ + ".parquet");
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(file))
            .withType(SCHEMA)
            .withCompressionCodec(CompressionCodecName.LZ4)
            .withCodecFactory(new Codec(packer))
            .build()) {
      for (int row = 0; row < rows; row++) {
        double price = prices[random.nextInt(distinct)];
        writer.write(new SimpleGroup(SCHEMA).append("price", price));
        written.add(Double.toString(price));
      }
    }
    List<String> read = new ArrayList<>();
    try (Records records = TextFile.records(file, new FileOptions(), null)) {
      for (Line line = records.next(); line != null; line = records.next()) {
        read.add(line.cells()[0]);
      }
    }
    assertThat(read.equals(written)).as("the rows of %s", file.getFileName()).isTrue();
  }

  private record Codec(Packer packer)
      implements CompressionCodecFactory, CompressionCodecFactory.BytesInputCompressor {
    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName name) {
      return this;
    }

    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      return BytesInput.from(packer.pack(page.toInputStream().readAllBytes()));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.LZ4;
    }

    @Override
    public void release() {}
  }
}
