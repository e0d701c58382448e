package winnow.door.kafka;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Ledger;

/**
 * The texts by which a subscription knows its own commits. Any other commit says nothing of what is
 * stored.
 *
 * <p>A label names the topic's id, since Kafka takes a commit that was meant for a deleted topic of
 * the same name. It repeats the offset, in case a tool moves a commit and keeps its label. And it
 * ends with a {@link Bookmark}, since a cluster that has gone back lacks the rows.
 */
record CommitLabels(Uuid topic, Ledger ledger) {
  /** Earlier releases would take a label with a bookmark for a stranger's. */
  private static final int BOOKMARK_LEVEL = 4;

  private static final Pattern BOOKMARK = Pattern.compile(" as of (-?\\d+)/(\\d+)$");

  /** This node must have applied the entries that numbered all rows before the offset. */
  String of(long offset, boolean early) {
    if (ClusterLevel.current() < BOOKMARK_LEVEL) {
      return place(offset, early);
    }
    Bookmark now = ledger.bookmark(ledger.state().index());
    return place(offset, early) + " as of " + now.leadership() + "/" + now.index();
  }

  /** Whether the commit stands for rows that this cluster has. May wait for the ledger. */
  boolean isOurs(OffsetAndMetadata commit) {
    // Level 1 and earlier releases wrote the short labels.
    List<String> ours =
        List.of(
            place(commit.offset(), isEarly(commit)), topic.toString(), Uuid.ZERO_UUID.toString());
    Matcher bookmark = BOOKMARK.matcher(commit.metadata());
    return ours.contains(placeIn(commit)) && (!bookmark.find() || isOfThisHistory(bookmark));
  }

  /** Whether the first message from {@code start_time} on was still to come. */
  boolean isEarly(OffsetAndMetadata commit) {
    return placeIn(commit).equals(place(commit.offset(), true));
  }

  private boolean isOfThisHistory(Matcher found) {
    var bookmark = new Bookmark(Long.parseLong(found.group(1)), Long.parseLong(found.group(2)));
    if (!ledger.includes(bookmark)) {
      // The node that wrote it may only have been ahead of this one.
      WinnowException.await(ledger.read());
    }
    return ledger.includes(bookmark);
  }

  private static String placeIn(OffsetAndMetadata commit) {
    return BOOKMARK.matcher(commit.metadata()).replaceFirst("");
  }

  private String place(long offset, boolean early) {
    return topic + " at " + offset + (early ? " before start_time" : "");
  }
}
