package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.value.ByteSink;
import winnow.base.value.ColumnPrinter;
import winnow.base.value.ValueWriter;
import winnow.door.copy.RowFormat;
import winnow.door.http.Json;

/**
 * Makes a message of each winner. Its key has no column's name, and spells a value as it will after
 * any widening. All versions of a row share a partition, but not a key, which compaction would
 * mind. Any thread may use it.
 *
 * @param shape the table without its dropped columns
 */
record SinkMessages(String topic, int partitions, Table shape, RowFormat format) {
  static final String SEQ_HEADER = "_seq";

  /** Each row as an object, with the values that HTTP gives. */
  static RowFormat json(List<Field> fields) {
    byte[][] openings = new byte[fields.size()][];
    for (int i = 0; i < openings.length; i++) {
      ByteSink opening = new ByteSink(0);
      opening.put(i == 0 ? '{' : ',');
      Json.string(fields.get(i).name(), opening);
      opening.put(':');
      openings[i] = opening.toBytes();
    }
    return batch -> {
      ColumnPrinter[] values =
          ColumnPrinter.of(
              batch, openings.length, i -> Json.writer(fields.get(i).type(), ZoneOffset.UTC));
      return (row, out) -> {
        for (int i = 0; i < values.length; i++) {
          out.put(openings[i]);
          if (values[i].isNull(row)) {
            out.putText("null");
          } else {
            values[i].write(row, out);
          }
        }
        out.put('}');
      };
    };
  }

  List<ProducerRecord<byte[], byte[]>> of(Batch batch) {
    RowFormat.Printer values = format.of(batch);
    List<Integer> key = shape.key();
    RowFormat.Printer keys = keys(batch, key);
    RowFormat.Printer unversioned = keys(batch, key.subList(0, key.size() - 1));
    List<ProducerRecord<byte[], byte[]>> messages = new ArrayList<>(batch.rows());
    ByteSink scratch = new ByteSink(1 << 10);
    for (int row = 0; row < batch.rows(); row++) {
      byte[] itsKey = bytes(keys, row, scratch);
      byte[] placing = shape.isVersioned() ? bytes(unversioned, row, scratch) : itsKey;
      long seq = ValueWriter.longAt(batch.columns().getLast(), row);
      Header number = new RecordHeader(SEQ_HEADER, Long.toString(seq).getBytes(US_ASCII));
      messages.add(
          new ProducerRecord<>(
              topic,
              Utils.toPositive(Utils.murmur2(placing)) % partitions,
              itsKey,
              bytes(values, row, scratch),
              List.of(number)));
    }
    return messages;
  }

  /** One column as its text, and several as an array of their texts. */
  private RowFormat.Printer keys(Batch batch, List<Integer> columns) {
    List<ValueWriter> texts =
        columns.stream()
            .map(at -> ValueWriter.text(shape.fields().get(at).type(), ZoneOffset.UTC))
            .map(text -> columns.size() == 1 ? text : Json.quoted(text))
            .toList();
    if (columns.size() == 1) {
      return (row, out) -> texts.getFirst().write(batch.column(columns.getFirst()), row, out);
    }
    return (row, out) -> {
      for (int i = 0; i < columns.size(); i++) {
        out.put(i == 0 ? '[' : ',');
        texts.get(i).write(batch.column(columns.get(i)), row, out);
      }
      out.put(']');
    };
  }

  private static byte[] bytes(RowFormat.Printer printer, int row, ByteSink scratch) {
    scratch.truncate(0);
    printer.write(row, scratch);
    return scratch.toBytes();
  }
}
