package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LockCommand;
import winnow.cluster.ledger.LockCommand.Hold;
import winnow.door.session.role.Login;
import winnow.door.session.syntax.Script;
import winnow.query.sql.syntax.Sql;

/** What a session commits under an advisory lock. Its node counts as down, being no member. */
@Tag("alone")
class LockedWritesTest {
  private LoneNode node;
  private Session session;

  @BeforeEach
  void start(@TempDir Path folder) {
    node = new LoneNode(folder, Map.of(), null);
    session = node.sessions.open(new Login("winnow", null), Map.of(), _ -> {});
    run("CREATE TABLE t (k int PRIMARY KEY)");
    session.run(session::sync);
    assertThat(node.sessions.backends().locks().tryLock(session, "7", true)).isTrue();
  }

  @AfterEach
  void stop() {
    session.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t VALUES (1)", "DROP TABLE t"})
  void nothingIsCommittedAfterATakeover(String waiting) {
    run(waiting);
    long takeover = node.propose(new LockCommand.Take(new Hold("7", 2, 0))).join();

    assertThatThrownBy(() -> session.run(session::sync)).hasMessageContaining("advisory lock 7");
    assertThat(node.rows()).isEmpty();
    assertThat(node.state().catalog().tables()).containsKey("t");
    assertThat(node.state().barriers().fence()).isEqualTo(takeover);
    assertThat(holds()).containsExactly(new Hold("7", 2, 0));
  }

  @Test
  void aPipelinedWriteKeepsTheLockUntilItIsAcknowledged() {
    run("INSERT INTO t VALUES (1)");
    CompletableFuture<List<Hold>> answers = new CompletableFuture<>();
    node.answers = answers;
    answers.completeAsync(
        this::holds, CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));

    session.run(() -> assertThat(session.syncLater()).isNull());

    assertThat(answers.join()).hasSize(1);
    assertThat(holds()).isEmpty();
  }

  @Test
  void rowsWithAnUnknownOutcomeAreFencedOffByTheRelease() {
    run("INSERT INTO t VALUES (1)");
    node.answers =
        CompletableFuture.failedFuture(new WinnowException(SqlState.OUTCOME_UNKNOWN, "silence"));

    assertThatThrownBy(() -> session.run(session::sync)).hasMessageContaining("silence");
    assertThat(holds()).isEmpty();
    assertThat(node.state().barriers().fence()).isEqualTo(node.state().index());
  }

  /** A fence would have the writer refuse those rows, and close the extent that all feeds share. */
  @Test
  void aCommitThatIsCanceledKeepsTheLockUntilItsRowsAreAnsweredAndNeedsNoFence() {
    run("INSERT INTO t VALUES (1)");
    CompletableFuture<Void> answers = new CompletableFuture<>();
    node.answers = answers;
    node.beforeWrite = _ -> session.cancel();
    long fence = node.state().barriers().fence();

    assertThatThrownBy(() -> session.run(session::sync)).hasMessageContaining("may or may not");
    assertThat(holds()).hasSize(1);

    answers.complete(null);
    assertThat(holds()).isEmpty();
    assertThat(node.state().barriers().fence()).isEqualTo(fence);
  }

  @Test
  void aLockOfAnEarlierProcessIsReleased() {
    node.propose(new LockCommand.Take(new Hold("8", node.self(), 0))).join();

    node.await(state -> Hold.all(state.catalog()).size() == 1, 10_000).join();
    assertThat(holds().getFirst().key()).isEqualTo("7");
  }

  private List<Hold> holds() {
    return Hold.all(node.state().catalog());
  }

  private void run(String sql) {
    session.run(() -> session.start(Script.single(Sql.of(sql)), List.of()).close());
  }
}
