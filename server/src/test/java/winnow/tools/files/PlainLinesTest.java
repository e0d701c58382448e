package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.tools.files.Records.Encoded;
import winnow.tools.files.Records.Line;
import winnow.tools.files.Records.Rows;

class PlainLinesTest {
  private static final Table TABLE =
      new Table(
          1,
          "t",
          List.of(
              new Field("id", Type.TEXT, true),
              new Field("count", Type.INT8, false),
              new Field("price", Type.numeric(10, 2), false),
              new Field("at", Type.TIMESTAMP, false),
              new Field("done", Type.BOOL, false),
              new Field("note", Type.TEXT, false)),
          List.of(0));
  private static final List<String> NAMES = TABLE.fields().stream().map(Field::name).toList();
  private static final List<String> USUAL =
      List.of("sk1", "-12", "3.25", "2026-01-02 03:04:05.678", "true", "né €");
  private static final List<String> ODD =
      List.of(
          ("~ ~\"\"~\" \"~NA~\"NA\"~∅~\\N~a\\b~a\tb~a\"b~\"a\"\"b\"~\"\"\"\"~\"a,b;c\"~\"a\nb\"~\"a\r\nb\""
                  + "~\"a\rb\"~😀~\u2003~\u20031~ 1~1 ~+1~1.~1.5~1.234~\"1,5\"~\"1,234\"~1.23457E+15~Total"
                  + "~id~01/02/2026~1767312000~2026-01-02 03:04:05+01~2026-01-02T03:04:05Z~\"7\""
                  + "~2026-01-02 03:04:05.1234567~\u001a~\"open~\"a\"b")
              .split("~", -1));

  @TempDir Path folder;
  private int plainRows;
  private int refusals;

  @Test
  void plainLinesGiveTheRowsLineNumbersAndErrorsOfTheFullParser() throws IOException {
    for (int seed = 0; seed < 1500; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      FileOptions reading = new FileOptions();
      reading.delimiter = ",;\t".charAt(random.nextInt(3));
      reading.nullText = random.nextBoolean() ? null : random.nextBoolean() ? "NA" : "∅";
      reading.quoting = random.nextBoolean() ? FileOptions.Quotes.AUTO : FileOptions.Quotes.CSV;
      reading.round = random.nextBoolean();
      reading.skipUnknownColumns = random.nextBoolean();
      Path file = folder.resolve("rows.csv");
      Files.writeString(file, text(random, reading.delimiter, seed % 100 == 0 ? 20_000 : 60));
      assertThat(read(file, reading, true))
          .as("seed " + seed)
          .isEqualTo(read(file, reading, false));
    }
    assertThat(plainRows).isGreaterThan(100_000);
    assertThat(refusals).isGreaterThan(1000);
  }

  private static String text(SplittableRandom random, char delimiter, int lines) {
    int nameless = random.nextInt(3) == 0 ? random.nextInt(NAMES.size() + 1) : -1;
    String usualEnd = random.nextBoolean() ? "\n" : "\r\n";
    StringBuilder text = new StringBuilder();
    for (int line = 0; line < lines; line++) {
      boolean odd = line > 30 && random.nextInt(4) == 0;
      int kind = odd ? random.nextInt(20) : -1;
      List<String> cells = new ArrayList<>(line == 0 || kind == 0 ? NAMES : USUAL);
      if (nameless >= 0) {
        cells.add(nameless, "");
      }
      switch (kind) {
        case 1 -> cells.replaceAll(_ -> ODD.get(random.nextInt(4)));
        case 2 -> cells.removeLast();
        case 3 -> cells.add("more");
        case 4 -> cells.clear();
        case 5 -> {
          cells.set(0, "Total");
          cells.set(2, "");
        }
        default -> {}
      }
      for (int changes = kind > 5 ? random.nextInt(3) : 0; changes > 0; changes--) {
        // A broken quote ends the file, which would leave little of a long one.
        int choices = ODD.size() - (lines - line < 10 ? 0 : 2);
        cells.set(random.nextInt(cells.size()), ODD.get(random.nextInt(choices)));
      }
      text.append(String.join(String.valueOf(delimiter), cells));
      text.append(odd ? List.of("\n", "\r\n", "\r").get(random.nextInt(3)) : usualEnd);
    }
    String all = text.substring(0, text.length() - random.nextInt(3));
    return lines > 100 ? all.replace("\\N", "N") : all;
  }

  /** Each row with its line, and each refusal, for as long as the parser can go on. */
  private List<String> read(Path file, FileOptions reading, boolean plain) throws IOException {
    List<String> seen = new ArrayList<>();
    try (Records records = TextFile.records(file, reading, TABLE)) {
      RowEncoder encoder =
          new RowEncoder(
              TABLE,
              records,
              List.of(),
              reading,
              new Numbers(reading, records, Numbers.Known.NOTHING),
              Set.of());
      while (true) {
        try {
          Rows rows = plain ? records.next(encoder) : records.next();
          if (rows == null) {
            return seen;
          }
          note(rows, encoder, seen);
        } catch (WinnowException refused) {
          refusals++;
          seen.add(refused.getMessage());
          if (String.valueOf(refused.hint())
              .matches("A quote.*|Every opening.*|Say (--null|how).*")) {
            return seen;
          }
        }
      }
    }
  }

  private void note(Rows rows, RowEncoder encoder, List<String> seen) {
    ByteSink text = new ByteSink(0);
    switch (rows) {
      case Line line -> {
        encoder.write(line, text);
        seen.add(line.line() + ": " + text);
      }
      case Encoded encoded -> {
        text.put(encoded.text());
        String[] lines = text.toString().splitWithDelimiters("\n", -1);
        assertThat(lines).hasSize(2 * encoded.rows() + 1);
        for (int row = 0; row < encoded.rows(); row++) {
          seen.add((encoded.firstLine() + row) + ": " + lines[2 * row] + "\n");
        }
        plainRows += encoded.rows();
      }
    }
  }
}
