package winnow.rows.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import winnow.base.host.Callbacks;

/** Carries a {@link RowSource} into one extent: each portion once the one before it is durable. */
final class Pouring {
  private final WriterContext context;
  private final PendingWrite write;
  private final RowSource source;
  private final Consumer<List<byte[]>> append;
  private CompletableFuture<Void> turn = new CompletableFuture<>();
  private int portion;
  private boolean appended;
  private boolean stopped;

  Pouring(
      WriterContext context, PendingWrite write, RowSource source, Consumer<List<byte[]>> append) {
    this.context = context;
    this.write = write;
    this.source = source;
    this.append = append;
  }

  void readNext() {
    int wanted = portion++;
    appended = false;
    turn = new CompletableFuture<>();
    Callbacks.on(
        context.loop(),
        write.takeTurn(turn).thenCompose(_ -> source.read(wanted)),
        blocks -> {
          if (!stopped) {
            appended = true;
            append.accept(blocks);
          }
        },
        failure -> {
          if (!stopped) {
            context.admitted().refuse(write, failure);
          }
        });
  }

  /** Notes that all which the extent has so far is durable, and says whether that is the end. */
  boolean durable() {
    if (!appended) {
      return false;
    }
    context.deadlines().notePortion();
    turn.complete(null);
    if (portion == source.portions()) {
      return true;
    }
    readNext();
    return false;
  }

  void stop() {
    stopped = true;
    turn.complete(null);
  }
}
