package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import winnow.tools.trailer.Doubt;

class ExportBlocksTest {
  /** Ordinary rows, a few of other looks, and here and there the total so far. */
  private static byte[] export(Random random) {
    StringBuilder text = new StringBuilder("id,note,count,amount\n");
    long cents = 0;
    for (int row = random.nextInt(3000); row >= 0; row--) {
      boolean total = random.nextInt(row == 0 ? 2 : 900) == 0;
      long amount = total ? cents : random.nextInt(100_000);
      cents += amount;
      String note =
          random.nextInt(200) > 0
              ? "rent"
              : List.of("\"a\n\"\"b\"\",\n\"", "c:\\d", "", "x\ty").get(random.nextInt(4));
      text.append(total ? "END,," : "T" + (10_000 + row) + "," + note + "," + row % 4)
          .append(',')
          .append(BigDecimal.valueOf(amount, 2))
          .append('\n');
    }
    return text.toString().getBytes(UTF_8);
  }

  private static List<Doubt> doubts(byte[] export, int blockBytes) throws Exception {
    return QuotedRows.doubts(
        new ExportBlocks(new ByteArrayInputStream(export), ',', blockBytes), 0);
  }

  @Test
  void theSameRowsAreDoubtedHoweverTheExportIsCut() throws Exception {
    int doubted = 0;
    for (int seed = 0; seed < 40; seed++) {
      byte[] export = export(new Random(seed));
      List<Doubt> rowByRow = doubts(export, export.length);
      doubted += rowByRow.size();
      for (int blockBytes : new int[] {10, 700, 5000}) {
        assertThat(doubts(export, blockBytes)).as("seed %d", seed).isEqualTo(rowByRow);
      }
    }
    assertThat(doubted).isGreaterThan(20);
  }
}
