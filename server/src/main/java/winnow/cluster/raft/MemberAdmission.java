package winnow.cluster.raft;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OtherCopies;
import winnow.cluster.ledger.Release;
import winnow.cluster.raft.log.Refusals;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.membership.Hello;
import winnow.cluster.raft.membership.NodeIdentity;
import winnow.cluster.raft.membership.Referrals;
import winnow.cluster.raft.membership.Replacements;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.membership.Welcome;

/** How a node gets its member id, and how one that has moved or lost touch finds the others. */
public final class MemberAdmission {

  /** Asks a member to greet the caller, which knows it at another address than the ledger does. */
  public record Recall(long identity, String callerLink) implements Request<Boolean> {}

  /** Admits a node whose join retires a member, once others have shown that member's rows. */
  private interface Replacer {
    CompletableFuture<Welcome> admit(Hello hello, MemberCommand.Join join);
  }

  static final long GREET_MILLIS = 1000;

  private static final Logger LOG = LoggerFactory.getLogger(MemberAdmission.class);
  private static final long HELLO_MILLIS = Refusals.PATIENCE_MILLIS + 1000;
  private static final long LARGE_GREET_MILLIS = 5000;
  private static final long RETRY_MILLIS = 150;
  private static final long COMPLAINT_MILLIS = 10_000;

  private MemberAdmission() {}

  /**
   * Asks the seeds in turn until one admits this node. It does not wait for each answer, since a
   * seed that is cut off would hold it up.
   */
  public static NodeIdentity join(
      Host host, NodeIdentity blank, Member.Place place, List<String> seeds) {
    Hello hello = new Hello(false, false, blank.identity(), place);
    long complainAt = host.nowMillis() + COMPLAINT_MILLIS;
    CompletableFuture<Welcome> welcomed = new CompletableFuture<>();
    Set<String> asking = ConcurrentHashMap.newKeySet();
    AtomicReference<String> trouble = new AtomicReference<>("no answer");
    for (int attempt = 0; !welcomed.isDone(); attempt++) {
      String seed = seeds.get(attempt % seeds.size());
      if (asking.add(seed)) {
        host.network()
            .call(seed, hello, HELLO_MILLIS)
            .whenComplete(
                (welcome, failure) -> {
                  if (failure == null) {
                    welcomed.complete(welcome);
                  } else {
                    trouble.set(seed + ": " + WinnowException.of(failure).getMessage());
                    asking.remove(seed);
                  }
                });
      }
      if (host.nowMillis() >= complainAt) {
        complainAt = host.nowMillis() + COMPLAINT_MILLIS;
        LOG.warn("Still trying to join. {}", trouble.get());
      }
      pause(RETRY_MILLIS);
    }
    Welcome welcome = welcomed.join();
    return new NodeIdentity(
        blank.identity(), welcome.member(), welcome.index(), welcome.cluster(), blank.tip());
  }

  /** For the thread that starts the node. An interrupt cancels the start. */
  public static void pause(long millis) {
    WinnowException.await(
        new CompletableFuture<>().completeOnTimeout(true, millis, TimeUnit.MILLISECONDS));
  }

  /** Tells the seeds and voters where this member is, and learns where the others are. */
  public static void greet(Host host, Roster roster, Hello hello, List<String> seeds) {
    addresses(roster, hello, seeds).forEach(address -> greetAt(address, host, roster, hello));
  }

  /**
   * The same for a member that has moved or knows no leader. Returns the milliseconds until it is
   * due again. Each answer lists all members, so hundreds of nodes that greeted every voter would
   * leave those no time to elect a leader. They greet any one, and seldom.
   */
  static long greetWhileWaiting(
      Host host, Roster roster, Hello hello, List<String> seeds, boolean hasMoved) {
    if (hasMoved || !host.patience().isLargeCluster()) {
      greet(host, roster, hello, seeds);
      return GREET_MILLIS;
    }
    List<String> all = addresses(roster, hello, seeds);
    if (!all.isEmpty()) {
      greetAt(all.get(host.random().nextInt(all.size())), host, roster, hello);
    }
    return LARGE_GREET_MILLIS;
  }

  private static List<String> addresses(Roster roster, Hello hello, List<String> seeds) {
    Stream<String> voters =
        roster.cluster().voters().stream().flatMap(id -> roster.addressOf(id).stream());
    return Stream.concat(seeds.stream(), voters)
        .distinct()
        .filter(address -> !address.equals(hello.place().link()))
        .toList();
  }

  private static void greetAt(String address, Host host, Roster roster, Hello hello) {
    host.network()
        .call(address, hello, HELLO_MILLIS)
        .thenAccept(roster::learn)
        .whenComplete((_, failure) -> roster.evictIfTaken(failure));
  }

  /**
   * A member may have moved and come back before the ledger knew. Its greeting then counts as any
   * other, so this gives nobody a place.
   */
  public static void recallMoved(Host host, Roster roster) {
    for (Member member : roster.cluster().unretired()) {
      String link = member.place().link();
      if (member.id() != roster.self()
          && !roster.addressOf(member.id()).equals(Optional.of(link))) {
        Recall recall = new Recall(member.identity(), roster.caller().link());
        var _ = host.network().call(link, recall, HELLO_MILLIS);
      }
    }
  }

  /**
   * Answers the nodes that greet this one.
   *
   * @param chores for work that grows with the number of segments
   */
  public static void serve(Host host, Executor on, Loop chores, Roster roster, Core core) {
    Replacements replacements = new Replacements(chores, Refusals.PATIENCE_MILLIS);
    Executor later = task -> chores.after(OtherCopies.ASKING_PAUSE_MILLIS, task);
    BiFunction<LedgerState, MemberCommand.Join, CompletableFuture<MemberCommand>> check =
        (state, join) ->
            replacements.await(
                join.identity(), () -> OtherCopies.secure(host, later, state, join, false));
    Referrals referrals = new Referrals(host, roster);
    Replacer replacer =
        (hello, join) ->
            core.read()
                .thenComposeAsync(
                    state ->
                        referrals
                            .refer(state.cluster(), hello)
                            .orElseGet(
                                () ->
                                    check
                                        .apply(state, join)
                                        .thenCompose(entry -> enter(entry, roster, core, hello))),
                    chores);
    host.network()
        .serve(Hello.class, on, (_, hello) -> answer(host, replacer, roster, core, hello));
  }

  private static CompletableFuture<Welcome> answer(
      Host host, Replacer replacer, Roster roster, Core core, Hello hello) {
    Optional<Member> known = find(roster, hello);
    if (!hello.joined() && known.isEmpty()) {
      new Release("of the new node", Math.max(hello.level(), ClusterLevel.FIRST))
          .requireFitFor(ClusterLevel.current());
      return admit(replacer, roster, core, hello);
    }
    if (known.isEmpty()) {
      throw new WinnowException(SqlState.UNAVAILABLE, "that node does not know this one");
    }
    int member = known.get().id();
    return hello.voting()
        ? CompletableFuture.completedFuture(roster.welcome(member))
        : AddressClaim.moveIn(host, roster, member, hello.place().link())
            .thenApply(_ -> roster.welcome(member));
  }

  private static CompletableFuture<Welcome> admit(
      Replacer replacer, Roster roster, Core core, Hello hello) {
    List<Member> earlier =
        roster.cluster().members().values().stream()
            .filter(old -> old.place().link().equals(hello.place().link()))
            .toList();
    Member.Place place =
        earlier.isEmpty() ? hello.place() : hello.place().orInZoneOf(earlier.getLast().place());
    MemberCommand.Join join =
        new MemberCommand.Join(
            hello.identity(),
            place,
            ClusterLevel.current() >= MemberCommand.Join.LEVEL_OF_ACTIVATION);
    List<Integer> replaced =
        earlier.stream()
            .filter(old -> old.phase() != Member.Phase.RETIRED)
            .map(Member::id)
            .toList();
    if (replaced.isEmpty()) {
      return enter(new MemberCommand.RelyingOn(List.of(), join), roster, core, hello);
    }
    // Under the alarm no holder can answer, and only this retirement ends the alarm.
    if (core.witnesses().containsAll(replaced)) {
      return enter(new MemberCommand.SparingLastCopies(join), roster, core, hello);
    }
    return replacer.admit(hello, join);
  }

  private static CompletableFuture<Welcome> enter(
      MemberCommand entry, Roster roster, Core core, Hello hello) {
    return core.propose(entry)
        .thenApply(_ -> roster.welcome(find(roster, hello).orElseThrow().id()));
  }

  private static Optional<Member> find(Roster roster, Hello hello) {
    return roster.cluster().members().values().stream()
        .filter(member -> member.identity() == hello.identity())
        .findAny();
  }
}
