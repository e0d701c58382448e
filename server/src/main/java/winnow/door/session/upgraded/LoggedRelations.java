package winnow.door.session.upgraded;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.ChangeLog.Line;
import winnow.query.sql.syntax.Tokens;

/**
 * What the log of changes says of each table and view, followed through its renames. A line holds
 * only the start of its statement, so the statements' own grammar cannot read it.
 */
final class LoggedRelations {
  /** The name of a column or relation, given at this time. */
  record Naming(String name, long millis) {}

  /** Its lists are oldest first. */
  static final class Story {
    /** The number of the line that made it, or 0 if the log lacks that. */
    long madeAt;

    /** The columns that were added or renamed. */
    final List<Naming> columns = new ArrayList<>();

    /** Its names that something else had had. */
    final List<Naming> reusedNames = new ArrayList<>();

    /** When a view last got another query, or 0. */
    long replacedMillis;
  }

  private final Map<String, Story> stories = new HashMap<>();
  private final Set<String> usedNames = new HashSet<>();

  LoggedRelations(List<Line> lines) {
    for (Line line : lines) {
      try {
        read(new Tokens(line.statement()), line);
      } catch (WinnowException cutShort) {
        // All that the line still shows has been noted.
      }
    }
  }

  /** By today's name. */
  Story of(String name) {
    Story story = stories.get(name);
    return story == null ? new Story() : story;
  }

  private void read(Tokens in, Line line) {
    String verb = in.value();
    boolean replaces = in.accept("or", "replace");
    in.acceptAny("materialized", "unlogged");
    if (!in.acceptAny("table", "view")) {
      return;
    }
    skipCondition(in);
    in.accept("only");
    String name = in.relation();
    if (verb.equals("alter")) {
      alter(in, name, line.millis());
    } else if (verb.equals("drop")) {
      free(name);
      while (in.accept(',')) {
        free(in.relation());
      }
    } else if (replaces && stories.containsKey(name)) {
      of(name).replacedMillis = line.millis();
    } else {
      Story story = new Story();
      // Where the log's start is gone, it may have replaced a view from there.
      story.madeAt = replaces ? 0 : line.number();
      give(name, story, line.millis());
    }
  }

  private void alter(Tokens in, String name, long millis) {
    Story story = stories.computeIfAbsent(name, _ -> new Story());
    if (in.accept("rename", "to")) {
      free(name);
      give(in.identifier(), story, millis);
    } else if (in.accept("rename")) {
      in.accept("column");
      in.identifier();
      in.expect("to");
      story.columns.add(new Naming(in.identifier(), millis));
    } else if (in.accept("add") && !in.sees("constraint") && !in.sees("primary")) {
      // One release made the whole statement, so its first column stands for all.
      in.accept("column");
      skipCondition(in);
      story.columns.add(new Naming(in.identifier(), millis));
    }
  }

  private static void skipCondition(Tokens in) {
    if (!in.accept("if", "exists")) {
      in.accept("if", "not", "exists");
    }
  }

  private void free(String name) {
    stories.remove(name);
    usedNames.add(name);
  }

  private void give(String name, Story story, long millis) {
    if (!usedNames.add(name)) {
      story.reusedNames.add(new Naming(name, millis));
    }
    stories.put(name, story);
  }
}
