package winnow.door.kafka;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.MemoryPool;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.StoredSubscription;
import winnow.door.bucket.SecretKeeper;
import winnow.door.definition.Subscription;
import winnow.door.session.Sessions;

/**
 * Runs a consumer on this node for each subscription that the node is chosen for. Kafka's consumer
 * group then shares out the partitions. No class of Kafka's is loaded before that.
 */
public final class Subscribers {
  private static final long WATCH_MILLIS = 500;

  /**
   * A subscription as this node sees it.
   *
   * @param nodes the ids of those that consume it
   * @param here what this node's consumer is doing
   * @param retrying whether a RETRY REJECTED is unfinished
   */
  public record Status(Subscription subscription, String nodes, String here, boolean retrying) {}

  /** A subscription at one revision, whose sessions store nothing under any other. */
  private record Job(Subscription subscription, long revision, Duty duty) {
    static Job of(Subscription subscription, Catalog catalog, Duty duty) {
      StoredSubscription stored =
          Objects.requireNonNull(catalog.subscriptions().get(subscription.id()));
      return new Job(subscription, stored.revision().version(), duty);
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final MemoryPool pool;
  private final MemoryPool clients;
  private final PasswordKeys keys;
  private final Map<Job, Subscriber> running = new ConcurrentHashMap<>();
  private @Nullable LedgerState seen;
  private CompletableFuture<?> reports = CompletableFuture.completedFuture(null);

  public Subscribers(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    pool = new MemoryPool(HeapShare.KAFKA.of(host));
    clients = ClientRoom.poolOf(host.memoryBytes());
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
    Loop loop = host.loop("subscriptions");
    ledger.replica().subscribeToClusterAndCatalog(loop, state -> follow(state, sessions));
    loop.every(WATCH_MILLIS, this::watch);
  }

  /** It works once this has been started. */
  public SecretKeeper secrets() {
    return keys;
  }

  public List<Status> statuses(LedgerState state) {
    return Subscription.all(state.catalog()).stream()
        .map(
            subscription -> {
              String nodes =
                  Duty.CONSUME.nodes(subscription, state).stream()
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
    Subscriber own = running.get(Job.of(subscription, catalog, Duty.CONSUME));
    return own != null ? own.status() : subscription.enabled() ? "not chosen" : "disabled";
  }

  private List<Job> jobs(LedgerState state) {
    List<Job> jobs = new ArrayList<>();
    for (Subscription subscription : Subscription.all(state.catalog())) {
      for (Duty duty : Duty.values()) {
        if (duty.isDue(subscription, state.catalog())
            && duty.nodes(subscription, state).contains(ledger.self())) {
          jobs.add(Job.of(subscription, state.catalog(), duty));
        }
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
    keys.follow(state);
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
                new Subscriber(
                    host, sessions, job.subscription, keys, new KafkaBudget(pool), clients);
            return job.duty == Duty.RETRY ? made.startRetrying() : made.startConsuming();
          });
    }
    if (ledger.leads()) {
      forgetDropped(TopicStart.PREFIX, state.catalog());
      forgetDropped(InformedBrokers.PREFIX, state.catalog());
      forgetDropped(RejectedRetry.PREFIX, state.catalog());
      for (Duty duty : Duty.values()) {
        forgetDropped(duty.prefix, state.catalog());
      }
    }
  }

  /** Keeps the ledger told of what is stalled here, and frees partitions that another can take. */
  private void watch() {
    LedgerState state = ledger.state();
    Catalog catalog = state.catalog();
    int self = ledger.self();
    boolean mayReport = reports.isDone();
    for (Subscription subscription : Subscription.all(catalog)) {
      for (Duty duty : Duty.values()) {
        Subscriber own = running.get(Job.of(subscription, catalog, duty));
        Set<Integer> listed = duty.stalled(subscription, catalog);
        boolean stalled = own != null && own.needsStandIn(listed.contains(self));
        if (own != null && stalled) {
          own.attend(
              duty.nodes(subscription, state).stream()
                  .anyMatch(node -> node != self && !listed.contains(node)));
        }
        if (mayReport && stalled != listed.contains(self)) {
          reports = ledger.propose(duty.report(subscription, catalog, self, stalled));
        }
      }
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
}
