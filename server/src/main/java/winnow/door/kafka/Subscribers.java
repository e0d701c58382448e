package winnow.door.kafka;

import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.MemoryPool;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.catalog.StoredSubscription;
import winnow.door.session.Sessions;
import winnow.door.session.definition.Subscription;

/**
 * Runs a consumer on this node for each subscription that the node is chosen for. Kafka's consumer
 * group then shares out the partitions. No class of Kafka's is loaded before that.
 */
public final class Subscribers {
  /**
   * A subscription as this node sees it.
   *
   * @param nodes the ids of those that consume it
   * @param here what this node's consumer is doing
   * @param retrying whether a RETRY REJECTED is unfinished
   */
  public record Status(Subscription subscription, String nodes, String here, boolean retrying) {}

  /** A subscription at one revision, whose sessions store nothing under any other. */
  private record Job(Subscription subscription, long revision, boolean retry) {
    static Job of(Subscription subscription, Catalog catalog, boolean retry) {
      StoredSubscription stored =
          Objects.requireNonNull(catalog.subscriptions().get(subscription.id()));
      return new Job(subscription, stored.revision().version(), retry);
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final MemoryPool pool;
  private final PasswordKeys keys;
  private final Map<Job, Subscriber> running = new ConcurrentHashMap<>();
  private @Nullable LedgerState seen;

  public Subscribers(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    pool = new MemoryPool(HeapShare.KAFKA.of(host));
    keys = new PasswordKeys(host, ledger);
  }

  public void start(Sessions sessions) {
    keys.start();
    host.network()
        .serve(
            Subscription.Admit.class,
            Runnable::run,
            (_, admit) ->
                TopicCheck.of(admit.subscription(), pool, PasswordKeys.OWN_THREAD)
                    .thenApplyAsync(keys::seal, PasswordKeys.OWN_THREAD));
    host.network()
        .serve(
            Subscription.Seal.class,
            Runnable::run,
            (_, seal) ->
                CompletableFuture.supplyAsync(
                    () -> keys.seal(seal.subscription()), PasswordKeys.OWN_THREAD));
    ledger
        .replica()
        .subscribeToClusterAndCatalog(host.loop("subscriptions"), state -> follow(state, sessions));
  }

  public List<Status> statuses(LedgerState state) {
    return Subscription.all(state.catalog()).stream()
        .map(
            subscription -> {
              String nodes =
                  chosen(subscription, state).stream()
                      .sorted()
                      .map(String::valueOf)
                      .collect(joining(","));
              return new Status(
                  subscription,
                  nodes,
                  here(subscription, state.catalog()),
                  RejectedRetry.isDue(state.catalog(), subscription));
            })
        .toList();
  }

  private String here(Subscription subscription, Catalog catalog) {
    Subscriber own = running.get(Job.of(subscription, catalog, false));
    return own != null ? own.status() : subscription.enabled() ? "not chosen" : "disabled";
  }

  /** The first of a subscription's nodes also tries its rejected messages again. */
  private List<Job> jobs(LedgerState state) {
    List<Job> jobs = new ArrayList<>();
    for (Subscription subscription : Subscription.all(state.catalog())) {
      int place = chosen(subscription, state).indexOf(ledger.self());
      if (place >= 0 && subscription.enabled()) {
        jobs.add(Job.of(subscription, state.catalog(), false));
      }
      if (place == 0 && RejectedRetry.isDue(state.catalog(), subscription)) {
        jobs.add(Job.of(subscription, state.catalog(), true));
      }
    }
    return jobs;
  }

  private void follow(LedgerState state, Sessions sessions) {
    boolean same =
        seen != null && seen.catalog() == state.catalog() && seen.cluster() == state.cluster();
    seen = state;
    if (same) {
      return;
    }
    keys.follow(state.catalog());
    List<Job> wanted = jobs(state);
    running.forEach(
        (job, subscriber) -> {
          if (!wanted.contains(job)) {
            subscriber.stop();
            running.remove(job);
          }
        });
    for (Job job : wanted) {
      running.computeIfAbsent(
          job,
          _ -> {
            Subscriber made =
                new Subscriber(host, sessions, job.subscription, keys, new KafkaBudget(pool));
            return job.retry ? made.startRetrying() : made.startConsuming();
          });
    }
    if (ledger.leads()) {
      forgetDropped(TopicStart.PREFIX, state.catalog());
      forgetDropped(RejectedRetry.PREFIX, state.catalog());
    }
  }

  private void forgetDropped(String prefix, Catalog catalog) {
    List<String> living =
        Subscription.all(catalog).stream().map(each -> prefix + each.group()).toList();
    catalog.properties().subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .filter(start -> !living.contains(start))
        .findFirst()
        .ifPresent(start -> ledger.propose(new CatalogCommand.SetProperty(start, null)));
  }

  /** By rendezvous hashing, so that a node's coming or going moves only its own place. */
  private static List<Integer> chosen(Subscription subscription, LedgerState state) {
    return state.cluster().active().stream()
        .filter(member -> member.up() && !member.restarting())
        .map(Member::id)
        .sorted(
            Comparator.comparingLong(
                id -> Hashing.murmur3_128(id).hashUnencodedChars(subscription.group()).asLong()))
        .limit(subscription.consumers())
        .toList();
  }
}
