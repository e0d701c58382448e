package winnow.verdict.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.IndexFiles;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.round.Outvoted;
import winnow.verdict.round.Preview;
import winnow.verdict.round.WillAnswer;
import winnow.verdict.shard.Messages.Delivery;
import winnow.verdict.shard.Messages.Progress;
import winnow.verdict.shard.Shard.Role;

/** Keeps the shards that the ledger gives this node, and no others, and drives them. */
final class Shards {
  private static final long TICK_MILLIS = 500;
  private static final long LINGER_MILLIS = 10_000;

  private static final int LOOKS_OF_A_BUSY_NODE = 40;

  /** A busy shard may need seconds for a single round. */
  private static final long LEAST_STANDSTILL_MILLIS = 5_000;

  /** How far a shard was behind, and how many looks in a row found it losing or standing still. */
  private record Lag(long watermark, long rows, int losing, int standing) {}

  private final ShardContext context;
  private final SliceInbox inbox;
  private final Previewer previewer;
  private final ShardRoom room;
  private final List<IndexManager.Workers> workers = new ArrayList<>();
  private final List<String> stemsAtStart;

  /** Replaced whole, so that any thread may read it. */
  private volatile List<Shard> shards = List.of();

  private LedgerState state = LedgerState.EMPTY;
  private @Nullable KeyHash hash;
  private long arrangedVersion = -1;
  private long arrangedOldestVersion = -1;
  private boolean stepQueued;
  private boolean timerSet;

  /** Whether the state is known to be no older than this process. Until then nothing is deleted. */
  private boolean stateIsFresh;

  private boolean checkingState;
  private Map<HashRange, Lag> lags = new TreeMap<>();
  private boolean struggling;

  Shards(ShardContext context) {
    this.context = context;
    this.inbox = new SliceInbox(context);
    this.previewer = new Previewer(context, inbox);
    this.room = new ShardRoom(context);
    this.stemsAtStart = IndexFiles.stems(context.host().disk());
  }

  void start() {
    context.ledger().subscribe(context.loop(), this::observe);
    context
        .network()
        .serve(
            Outvoted.class,
            context.loop(),
            (_, order) -> CompletableFuture.completedFuture(outvoted(order)));
    context
        .network()
        .serve(
            WillAnswer.class,
            context.loop(),
            (_, question) -> CompletableFuture.completedFuture(willAnswer(question)));
    context
        .network()
        .listen(
            Preview.class,
            context.loop(),
            (leader, preview) -> {
              previewer.add(leader, preview, state);
              stepSoon();
            });
    context.loop().every(TICK_MILLIS, this::tick);
    context.loop().every(lookMillis(), this::weighLags);
  }

  /** The open index that has all of a range and has judged the most. Safe from any thread. */
  @Nullable KeyIndex furthest(HashRange range) {
    KeyIndex best = null;
    for (Shard shard : shards) {
      KeyIndex index = shard.name.range().contains(range) ? shard.indexManager.index() : null;
      if (index != null && (best == null || index.judged() > best.judged())) {
        best = index;
      }
    }
    return best;
  }

  /** How many keys this node's indexes hold. Safe from any thread. */
  long keys() {
    return indexes().stream().mapToLong(KeyIndex::keys).sum();
  }

  /** The open ones. Safe from any thread. */
  List<KeyIndex> indexes() {
    return shards.stream()
        .map(shard -> shard.indexManager.index())
        .filter(Objects::nonNull)
        .toList();
  }

  /** See {@link Judging#lackedRanges}. Safe from any thread. */
  CompletableFuture<Integer> lackedRanges(long seq) {
    return context
        .loop()
        .submit(
            () -> {
              SortedSet<HashRange> lacked = new TreeSet<>();
              addCopies(context.ledger().state().keyMap(), lacked);
              shards.stream()
                  .filter(shard -> shard.isFilled() && shard.next() >= seq)
                  .forEach(shard -> lacked.remove(shard.name.range()));
              return lacked.size();
            });
  }

  /** See {@link SliceInbox#overdueMillis}. */
  long overdueMillis() {
    return inbox.overdueMillis();
  }

  /** See {@link SliceInbox#roundMillis}. */
  long roundMillis() {
    return inbox.roundMillis();
  }

  /** Safe from any thread. */
  void noteResent(Round round) {
    context.loop().execute(() -> inbox.noteResent(round));
  }

  /** Whether this node is still waiting for a slice to be delivered. */
  boolean awaits(Round round, int slice) {
    SliceInbox.Arrivals arrivals = inbox.at(round.firstSeq());
    return arrivals != null && arrivals.awaits(slice);
  }

  void deliver(List<Delivery> deliveries) {
    deliveries.forEach(inbox::add);
    stepSoon();
  }

  private void observe(LedgerState next) {
    if (next.keyMap().ranges().isEmpty()) {
      return;
    }
    state = next;
    previewer.observe(next);
    inbox.observe(next);
    if (hash == null) {
      hash = new KeyHash(next.cluster().hashSeed());
      adoptFiles();
    }
    stepSoon();
  }

  /** Of two generations of a range, the older is the one known to be whole. */
  private void adoptFiles() {
    List<Shard.Name> names = new ArrayList<>();
    for (String stem : stemsAtStart) {
      Shard.Name name = Shard.Name.parse(stem);
      if (name != null) {
        names.add(name);
      }
    }
    names.sort(Comparator.comparingInt(Shard.Name::generation));
    for (Shard.Name name : names) {
      boolean second = find(name.range(), Role.SERVING) != null;
      add(name).become(second ? Role.DISCARDED : Role.SERVING);
    }
  }

  private boolean outvoted(Outvoted message) {
    HashRange range = new HashRange(message.hashFrom(), message.hashTo());
    for (Shard shard : shards) {
      if (shard.name.range().equals(range)) {
        shard.outvoted(state, message.round());
      }
    }
    stepSoon();
    return hash != null;
  }

  /** A node that has yet to hear of the round may not know its shards either. */
  private boolean willAnswer(WillAnswer question) {
    Shard shard = find(new HashRange(question.hashFrom(), question.hashTo()), Role.SERVING);
    return shard == null
        ? state.order().sealed() <= question.firstSeq()
        : shard.willAnswer(state, question.firstSeq());
  }

  /** Many events that are queued together share one step. */
  private void stepSoon() {
    if (!stepQueued) {
      stepQueued = true;
      context.loop().execute(this::step);
    }
  }

  private void step() {
    stepQueued = false;
    if (hash == null) {
      return;
    }
    arrange();
    room.ration(state, shards, learning());
    boolean waiting = false;
    long needed = Long.MAX_VALUE;
    for (Shard shard : inOrderOfJudging()) {
      waiting |= shard.step(state);
      if (shard.role() == Role.SERVING && !shard.isPaused()) {
        needed = Math.min(needed, shard.next());
      }
    }
    previewer.step(state, shards);
    inbox.prune(needed);
    if (waiting && !timerSet) {
      timerSet = true;
      context
          .loop()
          .after(
              Math.max(1, context.tuning().overdueMillis() / 3),
              () -> {
                timerSet = false;
                stepSoon();
              });
    }
  }

  /**
   * The nodes of a group have the same ranges, and sit in adjacent rows of the grid. Each begins
   * with another range, so all have two verdicts long before any node has judged all of its own.
   */
  private List<Shard> inOrderOfJudging() {
    if (context.routes().isDirect()) {
      return shards;
    }
    List<Shard> turned = new ArrayList<>(shards);
    turned.sort(Comparator.comparing(shard -> shard.name.range()));
    int row = context.routes().seating().rowOf(context.self());
    Collections.rotate(turned, row * turned.size() / state.cluster().copies());
    return turned;
  }

  /** Follows a change of the key map, or the covering of the last round with an older one. */
  private void arrange() {
    List<Round> uncovered = state.order().uncovered();
    long version = state.keyMap().version();
    long oldestVersion = uncovered.isEmpty() ? version : uncovered.getFirst().keyMap().version();
    if (version == arrangedVersion && oldestVersion == arrangedOldestVersion) {
      return;
    }
    arrangedVersion = version;
    arrangedOldestVersion = oldestVersion;
    SortedSet<HashRange> wanted = learning();
    addCopies(state.keyMap(), wanted);
    for (Round round : uncovered) {
      if (round.keyMap().version() != version) {
        addCopies(round.keyMap(), wanted);
      }
    }
    for (Shard shard : shards) {
      boolean isWanted = wanted.contains(shard.name.range());
      shard.become(
          switch (shard.role()) {
            case SERVING, LINGERING -> isWanted ? Role.SERVING : Role.LINGERING;
            case SUCCESSOR -> isWanted ? Role.SUCCESSOR : Role.DISCARDED;
            case DISCARDED -> Role.DISCARDED;
          });
    }
    for (HashRange range : wanted) {
      if (find(range, Role.SERVING) == null) {
        addGeneration(range).become(Role.SERVING);
      }
    }
    shareMemory();
  }

  private SortedSet<HashRange> learning() {
    SortedSet<HashRange> ranges = new TreeSet<>();
    for (KeyMap.Learner learner : state.keyMap().learners()) {
      if (learner.node() == context.self()) {
        ranges.add(new HashRange(learner.from(), learner.to()));
      }
    }
    return ranges;
  }

  private void addCopies(KeyMap map, SortedSet<HashRange> into) {
    for (KeyMap.Range range : map.ranges()) {
      if (range.copies().contains(context.self())) {
        into.add(new HashRange(range.from(), range.to()));
      }
    }
  }

  private void shareMemory() {
    long total = shards.stream().mapToLong(Shards::weight).sum();
    for (Shard shard : shards) {
      double share = (double) weight(shard) / Math.max(1, total);
      shard.indexManager.limitMemory(context.tuning().indexMemory().times(share));
    }
  }

  /** A lingering shard keeps a little, so that its filter is cheap to make. */
  private static long weight(Shard shard) {
    long width = shard.name.range().width();
    return shard.role() == Role.SERVING || shard.role() == Role.SUCCESSOR ? width : width / 64;
  }

  private void tick() {
    if (hash == null) {
      return;
    }
    for (Shard shard : shards) {
      if (shard.role() == Role.LINGERING && shard.millisInRole() > LINGER_MILLIS) {
        discardOnceSure(shard);
      } else if (shard.role() == Role.SERVING) {
        shedSpentKeys(shard);
        LostKeys.report(context, shard);
      }
    }
    shards = shards.stream().filter(shard -> !shard.indexManager.isGone()).toList();
    shareMemory();
    room.reconsider(state);
    reportProgress();
    stepSoon();
  }

  private void discardOnceSure(Shard shard) {
    if (stateIsFresh) {
      shard.become(Role.DISCARDED);
    } else if (!checkingState) {
      checkingState = true;
      context
          .ledger()
          .read()
          .whenCompleteAsync(
              (fresh, failure) -> {
                checkingState = false;
                stateIsFresh = failure == null && state.index() >= fresh.index();
              },
              context.loop());
    }
  }

  /**
   * Replaces a shard that has many {@link SpentKeys} by a copy without them. One at a time, since
   * the copy takes disk and memory beside it.
   */
  private void shedSpentKeys(Shard shard) {
    Shard successor = find(shard.name.range(), Role.SUCCESSOR);
    KeyIndex index = shard.indexManager.index();
    if (successor != null && successor.isCaughtUp(state)) {
      successor.become(Role.SERVING);
      shard.become(Role.DISCARDED);
    } else if (index != null
        && shards.stream().noneMatch(other -> other.role() == Role.SUCCESSOR)
        && shard.spent.isWorthRewriting(state, index)
        && room.admitsRewrite(shard, shard.spent.likelyBytesLeft(index))) {
      addGeneration(shard.name.range()).become(Role.SUCCESSOR);
    }
  }

  /** Whether an index may lack any of a table's keys, since it is dropped or has lost some. */
  static boolean isUnindexed(LedgerState state, long table) {
    return isDropped(state, table) || state.catalog().objects().lifetimeOf(table).keysLost();
  }

  /** Call it after reading an index, with a state that is no older than that reading. */
  static void requireIndexed(LedgerState state, long table) {
    if (isDropped(state, table)) {
      throw new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped");
    }
    state.catalog().objects().lifetimeOf(table).requireKeys();
  }

  /** A table's id is the index of the entry that made it, so a later id is not known yet. */
  private static boolean isDropped(LedgerState state, long table) {
    return table <= state.index() && state.catalog().table(table) == null;
  }

  /**
   * A shard is losing if it is short of the last look's watermark and has not gained. Once may be a
   * moment's trouble; twice running, it struggles if it stands still or its node lags. Otherwise
   * that takes very long: under full load each range's slowest copies lose, since credit waits only
   * for the two fastest, and moving them would only add work.
   */
  private void weighLags() {
    Map<HashRange, Lag> latest = new TreeMap<>();
    struggling = false;
    for (Shard shard : shards) {
      boolean awaitsRoom = shard.isPaused() && learning().contains(shard.name.range());
      if (shard.role() == Role.SERVING && !awaitsRoom) {
        long rows = state.watermark() - shard.next();
        Lag before = lags.get(shard.name.range());

        Lag lag = new Lag(state.watermark(), rows, 0, 0);
        if (before != null && shard.next() < before.watermark && rows >= before.rows) {
          boolean stands = shard.next() <= before.watermark - before.rows;
          lag =
              new Lag(state.watermark(), rows, before.losing + 1, stands ? before.standing + 1 : 0);
        }
        struggling |=
            lag.standing >= Math.max(2, LEAST_STANDSTILL_MILLIS / lookMillis())
                || lag.losing >= (state.cluster().lags(context.self()) ? 2 : LOOKS_OF_A_BUSY_NODE);
        latest.put(shard.name.range(), lag);
      }
    }
    lags = latest;
    if (struggling) {
      // On such a node the next tick may be seconds away.
      reportProgress();
    }
  }

  private long lookMillis() {
    return Math.max(TICK_MILLIS, context.tuning().replaceAfterMillis() / 2);
  }

  private void reportProgress() {
    List<HashRange> learned = new ArrayList<>();
    for (HashRange range : learning()) {
      Shard shard = find(range, Role.SERVING);
      if (shard != null && shard.hasLearned(state)) {
        learned.add(range);
      }
    }
    List<HashRange> large = new ArrayList<>();
    for (Shard shard : shards) {
      KeyIndex index = shard.role() == Role.SERVING ? shard.indexManager.index() : null;
      if (index != null && index.logBytes() > context.tuning().splitBytes()) {
        large.add(shard.name.range());
      }
    }
    int leader = context.ledger().leader();
    if ((struggling || !learned.isEmpty() || !large.isEmpty()) && leader != Network.NOBODY) {
      context.network().send(leader, new Progress(learned, large, struggling));
    }
  }

  private @Nullable Shard find(HashRange range, Role role) {
    for (Shard shard : shards) {
      if (shard.role() == role && shard.name.range().equals(range)) {
        return shard;
      }
    }
    return null;
  }

  private Shard addGeneration(HashRange range) {
    int generation = 0;
    for (Shard shard : shards) {
      if (shard.name.range().equals(range)) {
        generation = Math.max(generation, shard.name.generation() + 1);
      }
    }
    return add(new Shard.Name(range, generation));
  }

  private Shard add(Shard.Name name) {
    Shard shard =
        new Shard(
            context, inbox, name, requireNonNull(hash), workersFor(name.range()), this::stepSoon);
    List<Shard> more = new ArrayList<>(shards);
    more.add(shard);
    shards = List.copyOf(more);
    return shard;
  }

  /** A successor takes over its shard's threads unless others are free, so that none falls idle. */
  private IndexManager.Workers workersFor(HashRange range) {
    IndexManager.Workers idlest = idlestWorkers();
    Shard replaced = find(range, Role.SERVING);
    return replaced == null || load(idlest) == 0 ? idlest : replaced.indexManager.workers();
  }

  private IndexManager.Workers idlestWorkers() {
    IndexManager.Workers idlest =
        workers.stream().min(Comparator.comparingLong(this::load)).orElse(null);
    if (idlest == null || (load(idlest) > 0 && workers.size() < context.tuning().threads())) {
      int number = workers.size();
      idlest =
          new IndexManager.Workers(
              context.host().loop("judge-" + number),
              context.host().loop("index-" + number),
              context.host().loop("index-checkpoint-" + number));
      workers.add(idlest);
    }
    return idlest;
  }

  /** A successor counts too, since it will serve. */
  private long load(IndexManager.Workers pair) {
    return shards.stream()
        .filter(shard -> shard.indexManager.workers() == pair)
        .filter(shard -> shard.role() == Role.SERVING || shard.role() == Role.SUCCESSOR)
        .mapToLong(shard -> shard.name.range().width())
        .sum();
  }
}
