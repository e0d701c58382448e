package winnow.door.definition;

import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;

/**
 * Where a subscription is asked to begin.
 *
 * @param offsets by partition, or under {@link #EVERY_PARTITION}
 * @param timeMillis each partition begins with its first message from this time on
 * @param latest whether each partition begins at its end
 */
public record StartPoint(Map<Integer, Long> offsets, @Nullable Long timeMillis, boolean latest) {
  public static final int EVERY_PARTITION = -1;

  static final String OFFSET_FORM =
      "earliest|latest|\\d{1,18}|(?: *+\\d{1,6}:\\d{1,18}+ *+(?:,|$))++";

  /** From the options start_offset and start_time, each of which may be empty. */
  static StartPoint of(String offset, String time, ZoneId zone) {
    Map<Integer, Long> offsets = new HashMap<>();
    for (String each : offset.matches("[a-z]*") ? new String[0] : offset.split(",")) {
      String[] parts = each.strip().split(":");
      offsets.put(
          parts.length == 1 ? EVERY_PARTITION : Integer.parseInt(parts[0]),
          Long.valueOf(parts[parts.length - 1]));
    }
    Long millis =
        time.isEmpty()
            ? null
            : Math.max(
                0,
                Math.ceilDiv(
                    ValueWriter.longAt(ValueReader.parse(Type.TIMESTAMPTZ, zone, time), 0), 1000));
    return new StartPoint(offsets, millis, offset.equals("latest"));
  }

  public boolean isEarliest() {
    return offsets.isEmpty() && timeMillis == null && !latest;
  }
}
