package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;

/** What Debezium writes in place of a value that it does not have, or that no count can express. */
final class Debezium {
  /** Stands for a long value that an update left alone, and that the database did not log. */
  static final String PLACEHOLDER = "__debezium_unavailable_value";

  private static final String LATEST = "infinity";
  private static final String EARLIEST = "-infinity";

  /** The infinities of PostgreSQL's JDBC driver. They are the same numbers in every unit. */
  private static final long LATEST_COUNT = 9_223_372_036_825_200_000L;

  private static final long EARLIEST_COUNT = -9_223_372_036_832_400_000L;

  /** They overflow, and differently in a snapshot, in a stream and from release to release. */
  private static final Map<Long, String> INFINITE_DAYS =
      Map.of(
          -2_147_472_692L, LATEST,
          2_146_033_979L, LATEST,
          -622_191_234L, LATEST,
          -2_147_472_691L, EARLIEST,
          -625_821_272L, EARLIEST);

  /** By their lengths, so that most values are compared with none. */
  private static final byte[][][] PLACEHOLDERS = placeholders();

  private Debezium() {}

  /** As text or bytes, as bytes in text, as a UUID, and as an array or a map in text. */
  private static byte[][][] placeholders() {
    byte[] plain = PLACEHOLDER.getBytes(UTF_8);
    UUID uuid = UUID.nameUUIDFromBytes(plain);
    byte[] uuidBytes =
        Bytes.concat(
            Longs.toByteArray(uuid.getMostSignificantBits()),
            Longs.toByteArray(uuid.getLeastSignificantBits()));
    Stream<String> texts =
        Stream.of(
                PLACEHOLDER,
                Base64.getEncoder().encodeToString(plain),
                HexFormat.of().formatHex(plain),
                uuid.toString())
            .flatMap(each -> Stream.of(each, "[\"" + each + "\"]", "{" + each + "}"));
    byte[][] all =
        Stream.concat(
                Stream.concat(texts, Stream.of("{\"%1$s\":\"%1$s\"}".formatted(PLACEHOLDER)))
                    .map(each -> each.getBytes(UTF_8)),
                Stream.of(uuidBytes))
            .toArray(byte[][]::new);
    byte[][][] byLength =
        new byte[Stream.of(all).mapToInt(each -> each.length).max().orElseThrow() + 1][][];
    Arrays.setAll(
        byLength,
        length -> Stream.of(all).filter(each -> each.length == length).toArray(byte[][]::new));
    return byLength;
  }

  static boolean isPlaceholder(byte[] bytes, int from, int to) {
    if (to - from < PLACEHOLDERS.length) {
      for (byte[] form : PLACEHOLDERS[to - from]) {
        if (Arrays.equals(bytes, from, to, form, 0, form.length)) {
          return true;
        }
      }
    }
    return false;
  }

  static WinnowException placeholderRefusal() {
    return FieldValues.invalid(
        "Debezium sent a placeholder for a value that the update left unchanged. Give the source"
            + " table REPLICA IDENTITY FULL, or have the connector reselect the column");
  }

  /** The infinity that a count since 1970 stands for, if any. Some releases divide it by 1,000. */
  static @Nullable String infiniteTime(long count) {
    if (count == LATEST_COUNT || count == LATEST_COUNT / 1000) {
      return LATEST;
    }
    return count == EARLIEST_COUNT || count == EARLIEST_COUNT / 1000 ? EARLIEST : null;
  }

  /**
   * The infinity that later releases write as the greatest or least count. Only for a value that is
   * known to be Debezium's: pandas means no time at all by the least.
   */
  static @Nullable String extremeTime(long count) {
    return count == Long.MAX_VALUE ? LATEST : count == Long.MIN_VALUE ? EARLIEST : null;
  }

  /** The infinity that a count of days stands for, if any. None of them is a date that SQL has. */
  static @Nullable String infiniteDate(long days) {
    return days == (short) days ? null : INFINITE_DAYS.get(days);
  }
}
