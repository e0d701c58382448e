package winnow.door.http;

import java.util.ArrayList;
import java.util.List;
import winnow.door.session.syntax.Statement;
import winnow.door.statement.SessionCalls;

/** Follows a block's statements, to tell which of those that were confirmed came to nothing. */
final class ScriptEffects {
  /** The numbers, from 0, of the statements whose effects wait for a COMMIT. */
  private final List<Integer> uncommitted = new ArrayList<>();

  private final List<Savepoint> savepoints = new ArrayList<>();
  private int finished;
  private boolean unusedSetting;

  private record Savepoint(String name, int uncommitted) {}

  /** Notes a statement that succeeded, and returns the numbers of those that it rolled back. */
  List<Integer> add(Statement statement, boolean inTransaction) {
    int number = finished++;
    switch (statement) {
      case Statement.End end -> {
        List<Integer> ended = endTransaction();
        return end.commit() ? List.of() : ended;
      }
      case Statement.RollbackTo back -> {
        savepoints.subList(find(back.name()) + 1, savepoints.size()).clear();
        return takeFrom(savepoints.getLast().uncommitted());
      }
      case Statement.Savepoint savepoint ->
          savepoints.add(new Savepoint(savepoint.name(), uncommitted.size()));
      case Statement.Release release ->
          savepoints.subList(find(release.name()), savepoints.size()).clear();
      case Statement.Begin _ -> {}
      default -> {
        unusedSetting =
            isSet(statement) || (unusedSetting && statement instanceof Statement.Assign);
        if (inTransaction) {
          uncommitted.add(number);
        }
      }
    }
    return List.of();
  }

  static boolean isSet(Statement statement) {
    return statement instanceof Statement.Assign assign
        ? assign.value() != null
        : SessionCalls.isSetConfig(statement);
  }

  /** Whether nothing that could use a setting has followed the last SET. */
  boolean hasUnusedSetting() {
    return unusedSetting;
  }

  /** Returns the numbers of the transaction's statements. */
  List<Integer> endTransaction() {
    savepoints.clear();
    return takeFrom(0);
  }

  private List<Integer> takeFrom(int first) {
    List<Integer> tail = uncommitted.subList(first, uncommitted.size());
    List<Integer> taken = List.copyOf(tail);
    tail.clear();
    return taken;
  }

  private int find(String name) {
    return savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
  }
}
