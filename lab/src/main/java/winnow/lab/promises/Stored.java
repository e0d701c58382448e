package winnow.lab.promises;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import winnow.lab.cluster.Client;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.Query.View;

/** Reads every raw row at the end of a check, and traces it to the write that it came from. */
final class Stored {
  private static final long PAGE_ROWS = 200_000;
  private static final int SEQ_COLUMN = 6;

  private final List<Write> writes;
  private final Findings findings;
  private final Truth truth;

  Stored(List<Write> writes, Findings findings) {
    this.writes = writes;
    this.findings = findings;
    truth = new Truth(writes);
  }

  Truth truth() {
    return truth;
  }

  /** Reads up to a watermark, a page from each node in turn. */
  void load(Client client, String table, long watermark) throws SQLException {
    // Other tables may have used most of the numbers.
    long rows = client.number("SELECT count(*) FROM raw." + table);
    long span = PAGE_ROWS * Math.clamp(watermark / (rows + 1), 1, 1000);
    for (long from = 0; from < watermark; from += span) {
      add(client.rows(new Query.Scan(View.RAW, from, Math.min(watermark, from + span)).sql(table)));
      client.moveOn();
    }
  }

  /** Takes the next page of a raw scan, in any order. */
  void add(List<String> page) {
    record Row(long seq, int write, int line, String text) {}
    List<Row> rows = new ArrayList<>();
    for (String row : page) {
      String[] values = row.split("\\|");
      String text = row.substring(0, row.lastIndexOf('|'));
      rows.add(
          new Row(
              Long.parseLong(values[SEQ_COLUMN]),
              Integer.parseInt(values[2]),
              Integer.parseInt(values[3]),
              text));
    }
    rows.sort(Comparator.comparingLong(Row::seq));
    for (Row row : rows) {
      if (!wasSent(row.write(), row.line(), row.text())) {
        findings.broke(Promise.NO_INVENTED_ROWS, "nobody sent " + row.text());
      } else if (truth.size() > 0 && row.seq() <= truth.seq(truth.size() - 1)) {
        findings.broke(
            Promise.SEQUENCE_HAS_NO_GAPS, "a second row has the number of " + row.text());
      } else {
        truth.add(row.seq(), row.write(), row.line());
        int added = truth.size() - 1;
        if (row.text().endsWith("|t") != truth.isExcluded(added)) {
          findings.broke(
              Promise.FIRST_ROW_WINS,
              row.text() + ", and its key's first row is " + truth.text(truth.winner(added)));
        }
      }
    }
  }

  private boolean wasSent(int write, int line, String text) {
    return write >= 0
        && write < writes.size()
        && line >= 0
        && line < writes.get(write).keys().length
        && text.startsWith(writes.get(write).row(line) + "|");
  }
}
