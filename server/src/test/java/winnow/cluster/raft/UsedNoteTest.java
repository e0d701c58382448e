package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.RestartNoteTest.assertWaitsFor;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.restart.LogClaim;

/** A voter that has started from its restart note votes only once its witnesses can tell. */
class UsedNoteTest {
  @TempDir Path folder;

  @Test
  void aSnapshotWaitsIfItsNodeHasSinceDroppedItsLogAndBecomeAVoterAgain() {
    try (var cluster = new TestCluster(folder, 3, 1, Map.of("ledger.voter_away_ms", "3000"))) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      cluster.nodes.forEach(
          node -> await("papers that know the others", () -> node.knownMembers() == 3));
      TestNode witness = cluster.leader();
      TestNode saved = cluster.others(witness).getFirst();
      TestNode keeper = cluster.others(witness).getLast();
      List<Integer> voters = cluster.nodes.stream().map(TestNode::id).sorted().toList();
      TestNode spare = cluster.add("");
      write(spare, 1);
      saved.stop();
      Runnable resume = saved.snapshotMachine();
      awaitState(witness, state -> !state.cluster().voters().contains(saved.id()));
      cluster.mute(saved.id(), LogClaim.Ask.class);
      saved.start();
      await("a dropped log", () -> saved.files("raft-meta.conf").isEmpty());
      cluster.heal();
      spare.stop();
      awaitState(witness, state -> state.cluster().voters().equals(voters));
      await("its vote", saved::hasWholeLog);

      witness.setCutOff(true);
      await("an heir", () -> saved.leads() || keeper.leads());
      long version = write(keeper, 3);
      List.of(saved, keeper).forEach(TestNode::powerOff);
      resume.run();
      witness.setCutOff(false);

      assertWaitsFor(keeper, saved, version);
    }
  }

  /** Each passes its first survey before the witness is told that either has. */
  @Test
  void twoClonesOfAStoppedMachineDoNotBothVote() throws IOException {
    try (var cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode witness = cluster.leader();
      TestNode original = cluster.others(witness).getFirst();
      TestNode third = cluster.others(witness).getLast();
      int id = original.id();
      third.stop();
      long version = write(original, 1);
      awaitState(original, state -> !state.cluster().isUp(third.id()));
      Incarnation noted = original.claim().incarnation();
      original.stop();
      TestNode clone = original.cloneMachine();
      List<TestNode> both = List.of(original, clone);
      cluster.silentAddresses.add(original.link());
      AtomicBoolean bothHavePassed = new AtomicBoolean();
      // A clone that gives the note up is not heard, or it would unseat the other.
      Predicate<Incarnation> heard =
          own -> bothHavePassed.get() ? own.rank() == noted.rank() : own.equals(noted);
      cluster.mute(
          (from, message) ->
              from != id
                  || (message instanceof Surveyor.Introduce word
                      && !heard.test(word.incarnations().getOrDefault(id, noted))));
      for (TestNode one : both) {
        one.start();
        await("its first survey", () -> one.claim().incarnation().outranks(noted));
      }

      bothHavePassed.set(true);

      assertThat(both).as("the two clones").anyMatch(UsedNoteTest::waitsOn);
      clone.stop();
      cluster.heal();
      third.start();
      assertThat(version(original)).isEqualTo(version);
    }
  }

  /** Whether it still surveys after another 3 s. */
  private static boolean waitsOn(TestNode voter) {
    long waited = voter.giveUp().waitedMillis();
    await("a verdict", () -> voter.isCurrent() || voter.giveUp().waitedMillis() > waited + 3000);
    return !voter.isCurrent();
  }

  /** The voter stands still between telling the witness and asking it. */
  @Test
  void aWitnessThatWasRestoredAfterItWasToldDoesNotCount() {
    try (var cluster = new TestCluster(folder, 5)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      cluster.nodes.forEach(
          node -> await("papers that know the others", () -> node.knownMembers() == 5));
      TestNode first = cluster.leader();
      TestNode voter = cluster.others(first).getFirst();
      TestNode second = cluster.others(first).getLast();
      int self = voter.id();
      int forgetful = second.id();
      List<Integer> reached = List.of(self, first.id(), forgetful);
      Incarnation noted = voter.ledger().server().incarnation();
      voter.stop();
      Path old = second.backUp();
      ThreadLocal<Integer> addressee = new ThreadLocal<>();
      AtomicBoolean told = new AtomicBoolean();
      AtomicBoolean standsStill = new AtomicBoolean();
      var restored = new CompletableFuture<Void>().orTimeout(2, TimeUnit.MINUTES);
      cluster.cut(
          (from, to) -> {
            addressee.set(to);
            return from == self && !reached.contains(to);
          });
      cluster.mute(
          (from, message) -> {
            boolean toSecond = from == self && addressee.get() == forgetful;
            if (toSecond && told.get() && message instanceof LogClaim.Ask) {
              standsStill.set(true);
              restored.join();
            }
            if (from == forgetful || (from != self && addressee.get() == forgetful)) {
              // It must not get the news in another way.
              return restored.isDone() || addressee.get() == self;
            }
            return from == self
                && message instanceof Surveyor.Introduce word
                && word.incarnations().getOrDefault(self, noted).outranks(noted)
                && (toSecond ? told.getAndSet(true) : !restored.isDone());
          });
      voter.start();
      await("the question", standsStill::get);
      second.powerOff();
      second.restore(old);
      second.start();
      await("its vote", () -> second.serves() && second.isCurrent());
      await("a link", () -> voter.reaches(second));
      restored.complete(null);

      assertThat(waitsOn(voter)).isTrue();
      cluster.heal();
      await("its vote", voter::isCurrent);
      assertThat(write(voter, 1)).isPositive();
    }
  }
}
