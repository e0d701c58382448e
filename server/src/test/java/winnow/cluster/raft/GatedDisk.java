package winnow.cluster.raft;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import winnow.base.host.Disk;
import winnow.base.host.DiskCalls;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.cluster.raft.log.CommitMark;
import winnow.cluster.raft.log.RaftFolder;

/**
 * A disk that passes a gate when the Raft log's files are looked for, as before each sync.
 *
 * @param beforeRename told the new name of each file that is put in place
 * @param beforeMark run before the commit mark is written over or put in place
 */
record GatedDisk(
    Disk real, Runnable gate, Consumer<String> beforeRename, Runnable beforeMark, DiskCalls watched)
    implements Disk {
  @Override
  public List<String> list(String folder) {
    if (folder.equals(RaftFolder.LOG)) {
      gate.run();
    }
    return real.list(folder);
  }

  @Override
  public DiskFile create(String name, DiskClaim claim) {
    return real.create(name, claim);
  }

  @Override
  public DiskFile open(String name) {
    DiskFile file = real.open(name);
    return name.equals(CommitMark.FILE) ? gated(file) : file;
  }

  private DiskFile gated(DiskFile mark) {
    return Reflection.newProxy(
        DiskFile.class,
        (_, method, arguments) -> {
          if (method.getName().startsWith("write")) {
            beforeMark.run();
          }
          try {
            return method.invoke(mark, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        });
  }

  @Override
  public boolean exists(String name) {
    if (name.startsWith(RaftFolder.LOG + "/log_")) {
      gate.run();
    }
    return real.exists(name);
  }

  @Override
  public void rename(String from, String to) {
    beforeRename.accept(to);
    if (to.equals(CommitMark.FILE)) {
      beforeMark.run();
    }
    real.rename(from, to);
  }

  @Override
  public void delete(String name) {
    real.delete(name);
  }

  @Override
  public void syncFolder(String folder) {
    real.syncFolder(folder);
  }

  @Override
  public long freeBytes() {
    return real.freeBytes();
  }

  @Override
  public Optional<DiskCalls> calls() {
    return Optional.of(watched);
  }
}
