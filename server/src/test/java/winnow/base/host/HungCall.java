package winnow.base.host;

import java.util.concurrent.CompletableFuture;

/** A call to a disk that stays open until it is closed. The test does the looking. */
public final class HungCall implements AutoCloseable {
  private final DiskCalls calls;
  private final CompletableFuture<Boolean> release = new CompletableFuture<>();
  private final CompletableFuture<Boolean> returned;

  public HungCall(DiskCalls calls, int looks) {
    this.calls = calls;
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    LocalDisk.Io<Boolean> call = () -> begun.complete(true) && release.join();
    returned =
        CompletableFuture.supplyAsync(
            () -> LocalDisk.unchecked(() -> calls.during(call)), Thread::startVirtualThread);
    begun.join();
    for (int i = 0; i < looks; i++) {
      calls.look();
    }
  }

  @Override
  public void close() {
    release.complete(true);
    returned.join();
    calls.look();
  }
}
