package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.LocalDisk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

class SupersessionLogTest {
  private static final long TABLE = 7;

  /** They fill one page and begin another. */
  private static final int RECORDS = 200;

  @TempDir Path folder;

  /** The last two cases close the spoiled page, and fill the whole buffer. */
  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "200, false", "3000, false"})
  void aSpoiledByteOfTheBufferChangesNoRead(int later, boolean flushes) throws Exception {
    int refused = 0;
    for (int spoiled = 0; spoiled < 2048; spoiled++) {
      try (SupersessionLog log =
          new SupersessionLog(new LocalDisk(folder), "s" + spoiled, new PageSalts(1, Map.of()))) {
        append(log, 0, RECORDS);
        buffer(log)[spoiled] ^= (byte) (1 << spoiled % 8);
        append(log, RECORDS, RECORDS + later);
        if (flushes) {
          log.flush();
        }
        assertReads(log, RECORDS + later);
      } catch (WinnowException damage) {
        assertThat(damage.state()).isEqualTo(SqlState.DATA_CORRUPTED);
        refused++;
      }
    }
    assertThat(refused).as("not those in unused space").isBetween(5 * RECORDS, 2047);
  }

  private static void append(SupersessionLog log, int from, int to) {
    for (int i = from; i < to; i++) {
      log.append(TABLE, 10 + i, new Winner(i, 1000 + i, 3 * i));
    }
  }

  private static void assertReads(SupersessionLog log, int records) {
    Supersessions.Builder builder = new Supersessions.Builder();
    var all = new Supersessions.Selector(TABLE, new long[0], 0, Long.MAX_VALUE);
    Supersessions found = builder.build(log.read(all, records + 1, builder));
    assertThat(found.size()).isEqualTo(records);
    assertThat(IntStream.range(0, records))
        .allMatch(
            i -> found.causes()[i] == 10 + i && found.names(i, new Winner(i, 1000 + i, 3 * i)));
  }

  private static byte[] buffer(SupersessionLog log) throws ReflectiveOperationException {
    Field field = SupersessionLog.class.getDeclaredField("buffer");
    field.setAccessible(true);
    return (byte[]) field.get(log);
  }
}
