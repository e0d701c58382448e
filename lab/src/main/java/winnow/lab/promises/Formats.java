package winnow.lab.promises;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.zip.GZIPOutputStream;
import org.postgresql.util.ByteConverter;

/** A write's rows as the bytes that a client sends. */
final class Formats {
  private static final long POSTGRESQL_EPOCH_DAY = LocalDate.of(2000, 1, 1).toEpochDay();

  private Formats() {}

  static String csv(Write write) {
    StringBuilder csv = new StringBuilder();
    for (int line = 0; line < write.keys().length; line++) {
      csv.append(write.row(line).replace('|', ',')).append('\n');
    }
    return csv.toString();
  }

  /** An unknown day is a missing field. */
  static byte[] gzippedJsonLines(Write write) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      for (int line = 0; line < write.keys().length; line++) {
        String[] values = write.values(line);
        values[1] = write.ids() == Ids.NUMBER ? values[1] : '"' + values[1] + '"';
        String object =
            "{\"venue\":\"%s\",\"id\":%s,\"write_id\":%s,\"line\":%s,\"day\":\"%s\",\"amount\":%s}\n"
                .formatted((Object[]) values);
        out.write(object.replace("\"day\":\"\",", "").getBytes(StandardCharsets.UTF_8));
      }
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return bytes.toByteArray();
  }

  /** COPY's binary format. */
  static byte[] binary(Write write) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeBytes("PGCOPY\n\377\r\n\0");
    // No flags, and no header extension.
    out.writeLong(0);
    for (int line = 0; line < write.keys().length; line++) {
      String[] values = write.values(line);
      out.writeShort(values.length);
      field(out, values[0].getBytes(StandardCharsets.UTF_8));
      if (write.ids() == Ids.NUMBER) {
        out.writeInt(Long.BYTES);
        out.writeLong(Long.parseLong(values[1]));
      } else {
        field(out, values[1].getBytes(StandardCharsets.UTF_8));
      }
      field(out, write.id());
      field(out, line);
      if (values[4].isEmpty()) {
        out.writeInt(-1);
      } else {
        field(out, (int) (LocalDate.parse(values[4]).toEpochDay() - POSTGRESQL_EPOCH_DAY));
      }
      field(out, ByteConverter.numeric(new BigDecimal(values[5])));
    }
    out.writeShort(-1);
    return bytes.toByteArray();
  }

  private static void field(DataOutputStream out, byte[] value) throws IOException {
    out.writeInt(value.length);
    out.write(value);
  }

  private static void field(DataOutputStream out, int value) throws IOException {
    out.writeInt(Integer.BYTES);
    out.writeInt(value);
  }
}
