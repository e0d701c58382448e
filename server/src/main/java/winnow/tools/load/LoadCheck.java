package winnow.tools.load;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.door.copy.ClientMemory;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.CopyReader;
import winnow.door.copy.PointCheck;
import winnow.door.copy.Target;
import winnow.door.message.FieldNode;
import winnow.tools.client.Problems;
import winnow.tools.client.Progress;
import winnow.tools.client.Schema;
import winnow.tools.files.FileOptions;
import winnow.tools.files.FileRows;
import winnow.tools.files.Footer;
import winnow.tools.files.Headers;
import winnow.tools.files.Input;
import winnow.tools.files.Numbers;
import winnow.tools.files.Partition;
import winnow.tools.files.Piece;
import winnow.tools.files.QuotedRows;
import winnow.tools.files.Records;
import winnow.tools.trailer.Doubt;
import winnow.tools.trailer.SeenValue;
import winnow.tools.trailer.Trailers;

/** Reads a load's files through before any row is sent, since a wrong row wins its key for good. */
public final class LoadCheck {
  private static final int PIECE_BYTES = 1 << 20;
  private static final long MEMORY_BYTES = 1L << 30;

  private static final int MAX_THREADS = 4;

  private record Checking(int rows, CompletableFuture<Checked> result) {}

  /** The survey is null if the file can have no trailer. */
  private record Checked(Trailers.@Nullable Survey survey, PointCheck points) {}

  private final Table table;
  private final FileOptions reading;
  private final @Nullable Set<String> guessed;
  private final Progress progress;
  private final Trailers trailers;
  private final WholeFiles wholeFiles;
  private final Map<Input, Numbers.Known> decimalMarks = new HashMap<>();
  private final Summary summary;
  private final ClientMemory memory = ClientMemory.of(MEMORY_BYTES);
  private final Set<Integer> columnsInFiles = new HashSet<>();
  private ClosedPeriod closed = ClosedPeriod.NONE;
  private @Nullable UnzonedTimes unzonedTimes;
  private @Nullable Path withCommas;

  /** A number that was read with a point which nothing in its file shows, and that file. */
  private @Nullable String withAssumedPoint;

  private long rows;
  private long leftOut;

  /** If the load makes the table, {@code guessed} has the columns whose types no file gave. */
  public LoadCheck(
      Table table, FileOptions reading, @Nullable Set<String> guessed, Progress progress) {
    this.table = table;
    this.reading = reading;
    this.guessed = guessed;
    this.progress = progress;
    this.trailers = new Trailers(table);
    this.wholeFiles = new WholeFiles(table, reading);
    this.summary = new Summary(table);
  }

  void refuse(ClosedPeriod period) {
    closed = period;
  }

  /** For a role whose zone is not that of the load. */
  void requireOffsets(String roleZone) {
    unzonedTimes = new UnzonedTimes(table, roleZone);
  }

  /** Throws unless the file has one reading, and the table would take all of its rows. */
  public void read(Input input, @Nullable PieceSpool spool) throws IOException, SQLException {
    List<Doubt> doubts = new ArrayList<>();
    PointCheck ofAllRows = null;
    if (reading.leavesOut()) {
      progress.show("checking " + input.name(), 0, rows);
      WholeFiles.Findings whole = wholeFiles.read(input);
      decimalMarks.put(input, whole.decimalMark());
      doubts.addAll(whole.doubts());
      ofAllRows = whole.points();
    }
    try (Records records = input.open(reading, table)) {
      FieldNode root = records.root();
      if (guessed != null && root != null && !reading.mapping().rest().isEmpty()) {
        root.expected().coverAllFields();
      }
      FileRows file = rows(input, records);
      if (file == null) {
        leftOut += records.leftOut();
        return;
      }
      List<String> names = file.fields().stream().map(Field::name).toList();
      Target target = new Target("COPY", table, names).refusing(closed);
      int[] places =
          names.stream()
              .mapToInt(table::indexOf)
              .map(column -> input.isPartitionedBy(table, column) ? -1 : column)
              .toArray();
      refuseUnusedFolders(
          input, names.stream().filter(name -> !records.unusedNames().contains(name)).toList());
      PieceSpool.KeptFile kept = spool == null ? null : spool.begin(input, file.fields());
      PointCheck points =
          checkPieces(
              file,
              target,
              places,
              records,
              piece -> {
                if (kept != null) {
                  kept.add(piece);
                }
                progress.show("checking " + input.name(), records.progress(), rows);
              });
      leftOut += records.leftOut();
      List<String> unused = records.unusedNames();
      names.stream()
          .filter(name -> !unused.contains(name))
          .map(table::indexOf)
          .forEach(columnsInFiles::add);
      // A total may also be of only the rows that are kept.
      doubts.addAll(0, trailers.endFile(reading.lastIsRow()));
      compareMarks(input, file.numbers());
      if (!reading.allRows && !doubts.isEmpty()) {
        try (Records again = input.open(reading, table)) {
          QuotedRows.require(doubts, again);
        }
      }
      if (file.numbers().assumed() != null) {
        if (ofAllRows == null && !records.isDelimited()) {
          // The pieces do not tell texts from the numbers that the file gives as such.
          ofAllRows = new WholeFiles(table, reading).read(input).points();
        }
        Objects.requireNonNullElse(ofAllRows, points).requireKnown(Numbers.SAY_WHICH);
      }
      records.requireWholeEnd(file.numbers().hasComma() ? ',' : '.');
    }
  }

  /** A file's rows, as they are checked and then sent. Null if it has none. */
  public @Nullable FileRows rows(Input input, Records records) throws IOException {
    Numbers numbers =
        new Numbers(reading, records, decimalMarks.getOrDefault(input, Numbers.Known.NOTHING));
    return FileRows.of(records, table, reading, numbers, guessed == null ? Set.of() : guessed);
  }

  private void compareMarks(Input input, Numbers numbers) {
    withCommas = numbers.hasComma() ? input.name() : withCommas;
    if (numbers.assumed() != null) {
      withAssumedPoint = "\"" + numbers.assumed() + "\" in " + input.name();
    }
    if (withCommas != null && withAssumedPoint != null) {
      throw Problems.of(
          withAssumedPoint
              + " could have a thousands separator, since "
              + withCommas
              + " has decimal commas",
          "Say --decimal-mark , if all the files have that mark. Otherwise load them one by one.");
    }
  }

  /** Checks on several threads, and takes the results, or the first error, in the file's order. */
  private PointCheck checkPieces(
      FileRows file, Target target, int[] places, Records records, Consumer<Piece> alsoTo)
      throws IOException, SQLException {
    int threads = Math.clamp(Runtime.getRuntime().availableProcessors() - 1L, 1, MAX_THREADS);
    Deque<Checking> begun = new ArrayDeque<>();
    PointCheck points = Numbers.pointCheck(reading, records);
    boolean mayHaveTrailers = !records.hasOnlyRows();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      file.forEachPiece(
          PIECE_BYTES,
          piece -> {
            Supplier<Checked> check =
                () -> {
                  parse(piece, target);
                  if (unzonedTimes != null) {
                    Target open = target.refusing(ClosedPeriod.NONE);
                    unzonedTimes.requireOffsets(piece, zone -> reader(piece, open, zone));
                  }
                  PointCheck own = Numbers.pointCheck(reading, records);
                  return new Checked(
                      mayHaveTrailers
                          ? trailers.survey(
                              piece.text(),
                              piece.lines(),
                              places,
                              (row, line) -> weigh(row, line, own))
                          : null,
                      own);
                };
            begun.add(
                new Checking(piece.lines().length, CompletableFuture.supplyAsync(check, pool)));
            alsoTo.accept(piece);
            takeResults(begun, 2 * threads, points);
          });
    } finally {
      takeResults(begun, 0, points);
    }
    return points;
  }

  private void weigh(SeenValue[] row, long line, PointCheck points) {
    for (int column = 0; column < row.length && !points.isKnown(); column++) {
      Field field = table.fields().get(column);
      if (field.type().kind().isNumber()) {
        SeenValue value = row[column];
        points.weigh(column, field, value.bytes(), value.from(), value.to(), line);
      }
    }
  }

  private void takeResults(Deque<Checking> begun, int leave, PointCheck points) {
    while (begun.size() > leave) {
      Checking oldest = begun.removeFirst();
      try {
        Checked checked = WinnowException.await(oldest.result);
        if (checked.survey != null) {
          trailers.add(checked.survey, begun.stream().mapToInt(Checking::rows).sum());
          points.addAll(checked.points);
        }
      } catch (WinnowException first) {
        begun.clear();
        throw first;
      }
      rows += oldest.rows;
    }
  }

  private CopyReader reader(Piece piece, Target target, ZoneId zone) {
    ByteArrayInputStream text =
        new ByteArrayInputStream(piece.text().array(), 0, piece.text().size());
    return new CopyReader(text::read, target, CopyOptions.of(Map.of()), zone, memory);
  }

  /** With the code that a node runs. Any thread may call it. */
  private void parse(Piece piece, Target target) {
    try (CopyReader reader = reader(piece, target, reading.zone())) {
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        if (reading.dryRun) {
          summary.add(batch);
        }
      }
    } catch (WinnowException refused) {
      String message = piece.inFileTerms(String.valueOf(refused.getMessage()));
      boolean last =
          message.matches("(?s)line " + piece.lines()[piece.lines().length - 1] + "\\D.*");
      throw new WinnowException(
          refused.state(), message, last && refused.hint() == null ? Footer.SAY : refused.hint());
    }
  }

  /** A folder that names no column may be meant for one that the file lacks. */
  private void refuseUnusedFolders(Input input, List<String> given) {
    List<Field> lacking =
        table.fields().stream()
            .filter(field -> !given.contains(field.name()))
            .filter(field -> !input.isPartitionedBy(table, table.indexOf(field.name())))
            .toList();
    if (input.bareFolder() != null && !lacking.isEmpty()) {
      throw Problems.of(
          "it lacks %s, and the name of its folder %s could be a value"
              .formatted(Schema.names(lacking), input.bareFolder()),
          "Name such folders COLUMN=VALUE, as pyarrow does with partitioning_flavor='hive'. If NULL is right, say --no-partitions.");
    }
    for (Partition folder : input.partitions()) {
      if (folder.column(table) < 0 && !lacking.isEmpty() && !reading.skipUnknownColumns) {
        throw Problems.of(
            "its folder %s names no column of table %s, and %s would be NULL"
                .formatted(folder.folder(), table.name(), Schema.names(lacking)),
            "Rename the folder, or say --skip-unknown-columns.");
      }
    }
  }

  /** How many rows did not meet the conditions of {@code --where}. */
  long leftOut() {
    return leftOut;
  }

  /** After the last file. The summary is filled only in a dry run. */
  public Summary finish() {
    reading
        .mapping()
        .columns()
        .forEach(
            (column, field) -> {
              if (rows > 0
                  && !reading.mapping().optional().contains(field)
                  && !columnsInFiles.contains(Headers.column(table, column))) {
                throw Problems.of(
                    "no row has the field " + field + ", from which --map takes " + column,
                    "Check its spelling. If the column is to be NULL, leave it out of the map.\n"
                        + Loader.NONE_STORED);
              }
            });
    if (reading.expectRows != null && reading.expectRows != rows) {
      throw Problems.of(
          "there are %,d rows, but --expect-rows says %,d".formatted(rows, reading.expectRows),
          Loader.NONE_STORED);
    }
    return summary;
  }
}
