package winnow.door.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Joiner;
import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.Target;

/** A feed cannot answer a doubt, so none of its batches may be refused by chance. */
class OrdinaryBatchesTest {
  private static final int BATCHES = 100_000;
  private static final int KINDS_OF_ID = 8;
  private static final Table TRADES =
      new Table(
          1,
          "trades",
          List.of(
              new Field("id", Type.TEXT, true),
              new Field("book", Type.TEXT, false),
              new Field("lots", Type.INT4, false),
              new Field("amount", Type.numeric(18, 2), false)),
          List.of(0));
  private static final List<String> BOOKS =
      List.of("K1", "K2", "", "Total", "TOTAL RETURN SWAP", "10.1.20.5");
  private static final List<String> NAMED_IDS =
      List.of("BRK.B", "7203", "MANUAL", "TOTALENERGIES", "REBALANCE-7", "MONTH-END-3", "99999");

  private record Trade(String id, String book, int lots, BigDecimal amount) {}

  private final Random random = new Random(74);
  private final ClientMemory memory = ClientMemory.of(64 << 20);

  @Test
  void roundLotsBalancedJournalsAndMixedIdsAreAllRead() {
    List<String> refusals = new ArrayList<>();
    long sent = 0;
    long read = 0;
    for (int batch = 0; batch < BATCHES; batch++) {
      List<Trade> trades = trades(batch);
      boolean json = random.nextBoolean();
      String body = json ? json(trades) : csv(trades);
      sent += trades.size();
      try {
        read += count(json ? "application/x-ndjson" : "text/csv", body);
      } catch (WinnowException refused) {
        refusals.add(refused.getMessage() + "\n" + body);
      }
    }
    assertThat(refusals.stream().limit(5)).isEmpty();
    assertThat(read).isEqualTo(sent);
  }

  private List<Trade> trades(int batch) {
    int rows = 1 + random.nextInt(batch % 50 == 0 ? 40 : 6);
    int kindOfId = random.nextInt(2 * KINDS_OF_ID);
    boolean round = random.nextBoolean();
    // The last row is like the others, balances them, or has their sum.
    int ending = random.nextInt(3);
    List<Trade> trades = new ArrayList<>();
    BigDecimal sum = BigDecimal.ZERO;
    for (int row = 0; row < rows; row++) {
      long cents = round ? 10_000L * random.nextInt(1, 11) : random.nextInt(-100_000, 1_000_000);
      BigDecimal amount =
          row == 0 || row < rows - 1 || ending == 0
              ? BigDecimal.valueOf(cents, 2)
              : ending == 1 ? sum.negate() : sum;
      sum = sum.add(amount);
      trades.add(
          new Trade(
              id(kindOfId < KINDS_OF_ID ? kindOfId : random.nextInt(KINDS_OF_ID), batch + row),
              BOOKS.get(random.nextInt(BOOKS.size())),
              round ? 100 * random.nextInt(1, 11) : random.nextInt(8),
              amount));
    }
    return trades;
  }

  private String id(int kind, int number) {
    byte[] noise = new byte[12];
    random.nextBytes(noise);
    return switch (kind) {
      case 0 -> "T" + number;
      case 1 -> Integer.toString(random.nextInt(1_000_000_000));
      case 2 -> new UUID(random.nextLong(), random.nextLong()).toString();
      case 3 -> Long.toHexString(random.nextLong() >>> 16);
      case 4 -> "OTC-" + random.nextInt(10_000) + "-A";
      case 5 -> Base64.getUrlEncoder().encodeToString(noise);
      case 6 -> Long.toString(random.nextLong() >>> 23, 36).toUpperCase(Locale.ROOT);
      default -> NAMED_IDS.get(random.nextInt(NAMED_IDS.size()));
    };
  }

  private String csv(List<Trade> trades) {
    Joiner values = Joiner.on(',');
    boolean keyFirst = random.nextBoolean();
    List<String> lines = new ArrayList<>();
    lines.add(keyFirst ? "id,book,lots,amount" : "book,lots,amount,id");
    for (Trade trade : trades) {
      String rest = values.join(trade.book, trade.lots, trade.amount);
      lines.add(keyFirst ? values.join(trade.id, rest) : values.join(rest, trade.id));
    }
    return String.join("\n", lines) + (random.nextBoolean() ? "\n" : "");
  }

  private String json(List<Trade> trades) {
    String quote = random.nextBoolean() ? "\"" : "";
    StringBuilder text = new StringBuilder();
    for (Trade trade : trades) {
      text.append("{\"id\":\"" + trade.id + "\",\"book\":\"" + trade.book)
          .append("\",\"lots\":" + quote + trade.lots + quote)
          .append(",\"amount\":" + quote + trade.amount + quote + "}\n");
    }
    return text.toString();
  }

  private int count(String type, String text) {
    ByteArrayInputStream bytes = new ByteArrayInputStream(text.getBytes(UTF_8));
    BodyRows body = new BodyRows(type, Map.of(), Map.of(), ZoneOffset.UTC, memory);
    int count = 0;
    try (Batches rows = body.read(bytes::read, new Target("POST", TRADES, List.of()))) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        count += batch.rows();
      }
    }
    return count;
  }
}
