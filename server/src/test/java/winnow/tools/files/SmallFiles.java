package winnow.tools.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.tools.files.Records.Line;

/** Small tables, and a file's rows for them, with | for the tabs. */
public final class SmallFiles {
  static final Table NOTES = table(Type.INT8, Type.TEXT, Type.numeric(10, 3));
  public static final Table TEXTS = table(Type.TEXT, Type.TEXT);

  private SmallFiles() {}

  public static Table table(Type... types) {
    List<Field> fields =
        IntStream.range(0, types.length)
            .mapToObj(i -> new Field("kvn".substring(i, i + 1), types[i], i == 0))
            .toList();
    return new Table(1, "t", fields, List.of(0));
  }

  public static Table named(Type type, String... names) {
    return new Table(
        1, "t", Stream.of(names).map(name -> new Field(name, type, false)).toList(), List.of(0));
  }

  static List<Line> lines(Records records) throws IOException {
    List<Line> lines = new ArrayList<>();
    for (Line line = records.next(); line != null; line = records.next()) {
      lines.add(line);
    }
    return lines;
  }

  public static String read(Table table, Path file, String option) throws IOException {
    FileOptions reading = DryRuns.reading(option);
    try (Records records = TextFile.records(file, reading, table)) {
      List<Line> lines = lines(records);
      RowEncoder encoder =
          new RowEncoder(
              table,
              records,
              lines,
              reading,
              new Numbers(reading, records, Numbers.Known.NOTHING),
              Set.of());
      ByteSink out = new ByteSink(0);
      lines.forEach(line -> encoder.write(line, out));
      return out.toString().replace('\t', '|');
    }
  }
}
