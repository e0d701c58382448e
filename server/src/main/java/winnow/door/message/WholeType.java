package winnow.door.message;

import java.time.LocalTime;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.door.message.FieldValues.Held;

/** A date or time that a schema writes as a whole number. */
interface WholeType {
  void put(long count, FieldNode field, FieldValues into);

  /** By its name in Avro, Kafka Connect or Debezium. Null for any other name. */
  static @Nullable WholeType named(String name) {
    return switch (name) {
      case "timestamp-millis", "org.apache.kafka.connect.data.Timestamp" ->
          time(Epoch.MILLIS, true);
      case "timestamp-micros" -> time(Epoch.MICROS, true);
      case "timestamp-nanos" -> time(Epoch.NANOS, true);
      case "local-timestamp-millis" -> time(Epoch.MILLIS, false);
      case "local-timestamp-micros" -> time(Epoch.MICROS, false);
      case "local-timestamp-nanos" -> time(Epoch.NANOS, false);
      case "io.debezium.time.Timestamp" -> debeziumsTime(Epoch.MILLIS);
      case "io.debezium.time.MicroTimestamp" -> debeziumsTime(Epoch.MICROS);
      case "io.debezium.time.NanoTimestamp" -> debeziumsTime(Epoch.NANOS);
      case "time-millis", "org.apache.kafka.connect.data.Time", "io.debezium.time.Time" ->
          timeOfDay(TimeUnit.MILLISECONDS);
      case "time-micros", "io.debezium.time.MicroTime" -> timeOfDay(TimeUnit.MICROSECONDS);
      case "io.debezium.time.NanoTime" -> timeOfDay(TimeUnit.NANOSECONDS);
      case "date", "org.apache.kafka.connect.data.Date", "io.debezium.time.Date" ->
          (days, field, into) -> {
            ValueText.date(days, into.out());
            into.end(field, Held.TEXT);
          };
      default -> null;
    };
  }

  private static WholeType debeziumsTime(Epoch unit) {
    return (count, field, into) -> {
      if (!ValueText.infinity(Debezium.infiniteTime(count), into.out())
          && !ValueText.infinity(Debezium.extremeTime(count), into.out())) {
        unit.write(count, false, into.out());
      }
      into.end(field, Held.TEXT);
    };
  }

  private static WholeType time(Epoch unit, boolean utc) {
    return (count, field, into) -> {
      unit.write(count, utc, into.out());
      into.end(field, utc ? Held.INSTANT : Held.TEXT);
    };
  }

  private static WholeType timeOfDay(TimeUnit unit) {
    return (count, field, into) -> {
      long nanos = unit.toNanos(count);
      if (nanos < 0 || nanos > LocalTime.MAX.toNanoOfDay()) {
        throw FieldValues.invalid(field.path + " is no time of day");
      }
      into.putText(field, into.spellingOf(field).write(LocalTime.ofNanoOfDay(nanos)));
    };
  }
}
