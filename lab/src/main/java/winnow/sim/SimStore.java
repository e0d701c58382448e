package winnow.sim;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.base.bucket.ObjectStore;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** One prefix of an object store that fails in every way that its interface allows, and in more. */
final class SimStore {
  /** What can become of one request. */
  enum Fault {
    NONE,
    FAILS,
    /** It takes effect, but the caller is told that it failed. */
    LOSES_ANSWER,
    /** The caller is told that it failed, and then it takes effect. */
    COMES_LATE,
    STALLS,
    /** A write is confirmed and not kept, a read finds nothing, and a listing is out of date. */
    LOSES,
    /** A bit flips in what is written or read. */
    CORRUPTS
  }

  private static final int USUAL_MILLIS = 30;
  private static final int STALL_MILLIS = 5_000;

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Set<String> readSoundly = new HashSet<>();
  private final Set<String> spoilt = new HashSet<>();
  private final Set<String> replaced = new HashSet<>();

  /** What each object was when it was last written without a fault. */
  private final Map<String, byte[]> versions = new HashMap<>();

  private final SplittableRandom random;
  private final Map<String, Integer> outcomes;
  private int faultOdds;
  private int faultKinds = Fault.values().length;
  private boolean down;

  SimStore(SplittableRandom random, Map<String, Integer> outcomes) {
    this.random = random;
    this.outcomes = outcomes;
  }

  /** One request in so many meets a fault, or with 0 none. */
  void setFaultOdds(int odds) {
    faultOdds = odds;
  }

  /** The same, but it never loses or corrupts what it confirms. */
  void setHonestFaultOdds(int odds) {
    faultOdds = odds;
    faultKinds = Fault.LOSES.ordinal();
  }

  /** The same, but it only fails requests, and at once. */
  void setFailureOdds(int odds) {
    faultOdds = odds;
    faultKinds = Fault.COMES_LATE.ordinal();
  }

  void setDown(boolean isDown) {
    down = isDown;
  }

  /** Loses or damages some object at rest. */
  void decay() {
    if (!objects.isEmpty()) {
      decay(List.copyOf(objects.keySet()).get(random.nextInt(objects.size())));
    }
  }

  void decay(String name) {
    objects.computeIfPresent(name, (_, bytes) -> random.nextBoolean() ? null : flipped(bytes));
    spoilt.add(name);
  }

  /** The names that have been written more than once. */
  Set<String> replaced() {
    return replaced;
  }

  boolean hasSpoilt(String name) {
    return spoilt.contains(name);
  }

  /** Puts back the segments that it has spoilt, as the admin of a versioned bucket can. */
  void putBackSegments() {
    spoilt.stream()
        .filter(name -> name.startsWith("segments/") && versions.containsKey(name))
        .forEach(name -> objects.put(name, versions.get(name)));
  }

  List<String> names(String start) {
    return List.copyOf(objects.subMap(start, start + Character.MAX_VALUE).keySet());
  }

  /** Whether it has spoilt an object that a node may have read back. No backup survives that. */
  boolean hasBetrayed() {
    return !spoilt.isEmpty();
  }

  /** As a restore would see it now, with no faults and no delay. */
  View atRest() {
    return new View() {
      @Override
      <T> CompletableFuture<T> request(Function<Fault, T> effect) {
        synchronized (objects) {
          return CompletableFuture.completedFuture(effect.apply(Fault.NONE));
        }
      }
    };
  }

  /** As a node sees it. What it has sent takes effect even if it dies. */
  View from(World world, SimHost host) {
    Loop answers = host.loop("store");
    return new View() {
      @Override
      <T> CompletableFuture<T> request(Function<Fault, T> effect) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        Fault fault = draw();
        outcomes.merge("store " + fault, 1, Integer::sum);
        if (fault == Fault.FAILS || fault == Fault.COMES_LATE || fault == Fault.LOSES_ANSWER) {
          answers.after(
              USUAL_MILLIS,
              () ->
                  answer.completeExceptionally(
                      new WinnowException(SqlState.UNAVAILABLE, "the store has failed")));
        }
        if (fault != Fault.FAILS && host.isAlive()) {
          boolean isSlow = fault == Fault.STALLS || fault == Fault.COMES_LATE;
          world.after(
              random.nextInt(isSlow ? STALL_MILLIS : USUAL_MILLIS),
              () -> {
                T value = effect.apply(fault);
                if (fault != Fault.LOSES_ANSWER && fault != Fault.COMES_LATE) {
                  answers.execute(() -> answer.complete(value));
                }
              });
        }
        return answer;
      }
    };
  }

  /**
   * As a {@link SimThread} sees it. The threads of a library to which that hands work are outside
   * simulated time, and meet no faults.
   */
  View awaitedOn(World world, SimHost host) {
    View remote = from(world, host);
    return new View() {
      @Override
      <T> CompletableFuture<T> request(Function<Fault, T> effect) {
        return Thread.currentThread() instanceof SimThread caller
            ? caller.block(remote.request(effect))
            : atRest().request(effect);
      }
    };
  }

  private Fault draw() {
    if (down) {
      return Fault.FAILS;
    }
    return faultOdds == 0 || random.nextInt(faultOdds) > 0
        ? Fault.NONE
        : Fault.values()[random.nextInt(faultKinds)];
  }

  private byte[] flipped(byte[] bytes) {
    byte[] changed = bytes.clone();
    changed[random.nextInt(changed.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return changed;
  }

  private boolean write(String name, byte[] content, Fault fault) {
    if (objects.containsKey(name)) {
      replaced.add(name);
    }
    if (fault != Fault.CORRUPTS) {
      versions.put(name, content);
    } else if (readSoundly.contains(name)) {
      spoilt.add(name);
    }
    if (fault != Fault.LOSES) {
      objects.put(name, fault == Fault.CORRUPTS ? flipped(content) : content);
    }
    return true;
  }

  private Optional<byte[]> find(String name, Fault fault) {
    Optional<byte[]> found = Optional.ofNullable(objects.get(name));
    found.ifPresent(_ -> readSoundly.add(name));
    return found
        .filter(_ -> fault != Fault.LOSES)
        .map(bytes -> fault == Fault.CORRUPTS ? flipped(bytes) : bytes);
  }

  abstract class View implements ObjectStore {
    abstract <T> CompletableFuture<T> request(Function<Fault, T> effect);

    @Override
    public CompletableFuture<?> put(String name, ByteSource content) {
      try {
        byte[] bytes = content.read();
        return request(fault -> write(name, bytes, fault));
      } catch (IOException | UncheckedIOException unreadable) {
        return CompletableFuture.failedFuture(
            new WinnowException(SqlState.IO_ERROR, unreadable.toString()));
      }
    }

    @Override
    public CompletableFuture<?> putIfAbsent(String name, byte[] content) {
      return request(fault -> !objects.containsKey(name) && write(name, content, fault));
    }

    @Override
    public CompletableFuture<Boolean> exists(String name) {
      return request(fault -> fault != Fault.LOSES && objects.containsKey(name));
    }

    @Override
    public CompletableFuture<Boolean> copy(String name, OutputStream to) {
      return request(fault -> find(name, fault))
          .thenApply(
              found -> {
                try {
                  to.write(found.orElse(new byte[0]));
                } catch (IOException failure) {
                  throw new UncheckedIOException(failure);
                }
                return found.isPresent();
              });
    }

    @Override
    public CompletableFuture<Optional<byte[]>> read(String name, long position, int length) {
      return request(
          fault ->
              find(name, fault)
                  .filter(bytes -> position < bytes.length)
                  .map(
                      bytes ->
                          Arrays.copyOfRange(
                              bytes,
                              (int) position,
                              (int) Math.min(bytes.length, position + length))));
    }

    @Override
    public CompletableFuture<Optional<String>> firstName(String start) {
      return request(
          fault ->
              objects.subMap(start, start + Character.MAX_VALUE).keySet().stream()
                  .skip(fault == Fault.LOSES ? random.nextInt(4) : 0)
                  .findFirst());
    }
  }
}
