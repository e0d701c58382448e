package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.door.copy.ByteSource;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.ReaderMemory;
import winnow.door.copy.Target;

/** A long row counts in full while its reader has it, and not afterwards. */
class LongRowsTest {
  private static final int LONG_BYTES = 3_000_000;
  private static final List<Field> FIELDS =
      List.of(new Field("id", Type.INT8, true), new Field("doc", Type.TEXT, false));
  private static final Target TARGET =
      new Target("POST", new Table(1, "t", FIELDS, List.of(0)), List.of());

  private final ClientMemory memory = ClientMemory.of(4 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsMemoryIsGivenBackWhileShortRowsFollow(boolean json) {
    String line = json ? "{\"id\":1,\"doc\":\"%s\"}\n" : "1\t%s\n";
    String body = line.formatted("x".repeat(LONG_BYTES)) + line.formatted("y").repeat(1_000_000);
    List<Long> held = new ArrayList<>();
    long[] rows = {0};
    try (Batches reader = json ? ofJson(body) : ofCopy(body)) {
      reader.forEach(
          batch -> {
            rows[0] += batch.rows();
            held.add(memory.statements().usedBytes());
          });
    }
    assertThat(rows[0]).isEqualTo(1_000_001);
    assertThat(held.stream().mapToLong(bytes -> bytes).max().orElseThrow())
        .isGreaterThan(3L * LONG_BYTES);
    assertThat(held.getLast()).isZero();
    assertThat(memory.usedBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a"})
  void aLongTextKeepsThePairsThatLieAcrossTheParsersParts(String start) {
    String text = start + "😀".repeat(200_000) + "é";
    try (Batches reader = ofJson("{\"id\":1,\"doc\":\"" + text + "\"}")) {
      assertThat(((BytesColumn) reader.next().column(1)).string(0).equals(text)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s\\ud83d", "\\ud83d%s", "%1$s\\ude00%1$s"})
  void aLongTextWithHalfOfAPairIsRefused(String pattern) {
    String text = pattern.formatted("x".repeat(100_000));
    try (Batches reader = ofJson("{\"id\":1,\"doc\":\"" + text + "\"}")) {
      assertThatThrownBy(reader::next).hasMessageContaining("surrogate");
    }
  }

  @Test
  void aLongTextOfManyLinesThatComesInSmallPartsIsReadWhole() {
    String text = "a line\n".repeat(500_000);
    ByteSource all = source("1,\"" + text + "\"\n2,b\n");
    ByteSource parts = (into, from, length) -> all.read(into, from, Math.min(length, 100));
    CopyOptions csv = CopyOptions.of(Map.of("format", List.of("csv")));
    List<String> found = new ArrayList<>();
    try (Batches reader = new CopyReader(parts, TARGET, csv, ZoneOffset.UTC, memory)) {
      reader.forEach(
          batch -> {
            for (int row = 0; row < batch.rows(); row++) {
              found.add(((BytesColumn) batch.column(1)).string(row));
            }
          });
    }
    assertThat(found.equals(List.of(text, "b"))).isTrue();
  }

  @Test
  void neitherALittleNorAMessageWaitsForWhatStreamsHold() {
    try (MemoryPool.Claim wide = memory.readers().claim(0);
        MemoryPool.Claim huge = memory.statements().claim(0);
        ReaderMemory little = new ReaderMemory(memory);
        ReaderMemory message = new ReaderMemory(memory.forMessages())) {
      wide.resize(memory.readers().capacityBytes());
      huge.resize(LONG_BYTES);
      long before = memory.usedBytes();

      little.holdState(100_000);
      message.holdRow(LONG_BYTES);

      assertThat(memory.usedBytes()).isGreaterThan(before);
    }
  }

  @Test
  void fieldsAreFoundInWhateverOrderEachRowHasThem() {
    String body =
        """
        {"id":1,"doc":"a"} {"doc":"b","id":2} {"id":3} {"id":4,"docs":"x","doc":"d"}
        {"id":5,"do":"x"} {"id":6,"d\\u006fc":"f"} {"id":7,"doc":"g"}
        """;
    try (Batches reader = ofJson(body)) {
      BytesColumn docs = (BytesColumn) reader.next().column(1);
      List<String> found = new ArrayList<>();
      for (int row = 0; row < docs.size(); row++) {
        found.add(docs.isNull(row) ? "-" : docs.string(row));
      }
      assertThat(found).containsExactly("a", "b", "-", "d", "-", "f", "g");
    }
  }

  private Batches ofJson(String body) {
    Mapping mapping = Mapping.of(Map.of("unknown_fields", "skip"));
    return FieldRows.ofJson(source(body), mapping, TARGET, ZoneOffset.UTC, memory);
  }

  private Batches ofCopy(String body) {
    return new CopyReader(source(body), TARGET, CopyOptions.of(Map.of()), ZoneOffset.UTC, memory);
  }

  private static ByteSource source(String body) {
    return new ByteArrayInputStream(body.getBytes(UTF_8))::read;
  }
}
