package winnow.query.exec.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.host.MemoryPool;
import winnow.query.schedule.Priority;
import winnow.query.schedule.WorkKind;

@Timeout(30)
class TicketTest {
  private static final long BYTES = 256 << 20;

  private QueryResources resources;

  @BeforeEach
  void makeResources(@TempDir Path folder) {
    SpillFolder spills = new SpillFolder(new LocalDisk(folder), DiskRoom.unlimited());
    resources =
        new QueryResources(new MemoryPool(BYTES), BYTES, spills, BYTES, 8, () -> 8, () -> 0);
  }

  private Ticket large() {
    return large(WorkKind.OTHER);
  }

  private Ticket large(WorkKind kind) {
    Ticket ticket = resources.ticket(kind, true);
    ticket.need(() -> Ticket.Size.LARGE);
    return ticket;
  }

  @Test
  void thoseThatGiveWayRunOneAtATimeAndKeepNoOtherOut() {
    try (Ticket second = large()) {
      try (Ticket first = large()) {
        first.giveWay();
        assertThatThrownBy(second::giveWay).isInstanceOf(Ticket.MustWait.class);
        large().close();
      }
      second.awaitRestart(() -> false);
      try (Ticket third = large()) {
        assertThatThrownBy(third::giveWay).isInstanceOf(Ticket.MustWait.class);
      }
    }
  }

  /** Both have turns until they give way, and the other report's scan may take any time. */
  @Test
  void aReportThatGivesWayWaitsForNoOtherReport() {
    try (Ticket other = large(new WorkKind(Priority.NORMAL, 1));
        Ticket report = large(new WorkKind(Priority.NORMAL, 2))) {
      other.giveWay();
      report.giveWay();
      assertThat(report.isYielding()).isTrue();
    }
  }

  @Test
  void onlyALargeReadGivesWay() {
    try (Ticket first = large();
        Ticket cached = resources.ticket(WorkKind.OTHER, true)) {
      first.giveWay();
      cached.giveWay();
      cached.need(() -> Ticket.Size.QUICK);
      cached.needRoomFor(BYTES / 4);
      assertThatThrownBy(() -> cached.need(() -> Ticket.Size.LARGE))
          .isInstanceOf(Ticket.MustWait.class);
    }
  }

  @Test
  void oneThatMayNeedNoTurnLeavesTheQueue() {
    try (Ticket first = large();
        Ticket second = large()) {
      first.giveWay();
      assertThatThrownBy(second::giveWay).isInstanceOf(Ticket.MustWait.class);
      second.awaitRestart(() -> true);
      assertThat(resources.waitingQueries()).isZero();
      second.need(Ticket.Size.LARGE);
    }
  }

  @Test
  void oneThatWaitsToStartOverKeepsNothingOfItsLastAttempt() {
    try (Ticket first = large();
        Ticket second = large()) {
      first.giveWay();
      WeakReference<Object> attempt = watchedBy(second, new Object());
      assertThatThrownBy(second::giveWay).isInstanceOf(Ticket.MustWait.class);
      second.awaitRestart(
          () -> {
            System.gc();
            return attempt.refersTo(null);
          });
      assertThat(attempt.get()).isNull();
    }
  }

  private static WeakReference<Object> watchedBy(Ticket ticket, Object attempt) {
    ticket.watch(() -> assertThat(attempt).isNotNull());
    return new WeakReference<>(attempt);
  }

  @Test
  void aScanUnderWayStartsOverOnceAndOnlyBeforeItHasGivenRows() {
    try (Ticket fresh = large();
        Ticket begun = large()) {
      begun.pause();
      assertThatThrownBy(() -> scanWhileToldToStartOver(fresh)).isInstanceOf(Ticket.MustWait.class);
      fresh.need(Ticket.Size.LARGE);
      assertThat(scanWhileToldToStartOver(fresh)).isEqualTo("rows");
      assertThat(scanWhileToldToStartOver(begun)).isEqualTo("rows");
    }
  }

  private String scanWhileToldToStartOver(Ticket ticket) {
    try (Scratch scratch = new Scratch(resources);
        QueryTask task = new QueryTask(scratch, ticket)) {
      CompletableFuture<String> rows = new CompletableFuture<>();
      ticket.watch(ticket::startOver);
      return task.get(
          () -> QueryTask.awaitScan(rows.completeOnTimeout("rows", 500, TimeUnit.MILLISECONDS)));
    }
  }
}
