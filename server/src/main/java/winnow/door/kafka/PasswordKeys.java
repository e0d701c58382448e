package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.StoredSubscription;
import winnow.cluster.overlay.ZoneRule;
import winnow.door.bucket.SecretKeeper;
import winnow.door.definition.SinkDefinitions;
import winnow.door.definition.Subscription;

/**
 * Keeps Kafka's passwords and the bucket's keys out of the ledger, whose log and snapshots outlive
 * their use. The ledger gets a password encrypted under a key of its own. The key is a file on
 * every node, which each deletes when the subscription or sink is dropped or the storage replaced.
 * Releases up to 0.3.0 stored passwords in clear: the leader seals those, and every voter then
 * drops the files that have them.
 */
final class PasswordKeys implements SecretKeeper {
  private static final String FOLDER = "kafka-keys";
  private static final String PLAIN = StoredSubscription.CLEAR_PASSWORD;
  private static final Envelope<byte[]> FORMAT = new Envelope<>("password key", 1, byte[].class);
  private static final int KEY_BYTES = 32;
  private static final long CALL_MILLIS = 3_000;
  private static final long TEND_MILLIS = 1_000;

  /** For work that waits for other nodes, which a loop may not. */
  static final Executor OWN_THREAD =
      task -> Thread.ofPlatform().name("kafka-check").daemon().start(task);

  record Keep(String name, byte[] key) implements Request<Boolean> {}

  record Fetch(String name) implements Request<byte[]> {}

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;

  /** Keys that are past their CREATE SUBSCRIPTION, so that absence from the catalog is a drop. */
  private final Set<String> settled;

  private boolean tending;

  PasswordKeys(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    loop = host.loop("kafka-keys");
    settled = new HashSet<>(host.disk().list(FOLDER));
  }

  void start() {
    host.network().serve(Keep.class, loop, (_, keep) -> done(write(keep.name, keep.key)));
    host.network().serve(Fetch.class, loop, (_, fetch) -> done(read(fetch.name)));
    host.network()
        .serve(
            SinkDefinitions.SealSecret.class,
            Runnable::run,
            (_, asked) -> CompletableFuture.supplyAsync(() -> seal(asked.secret()), OWN_THREAD));
    loop.every(TEND_MILLIS, this::tend);
    ledger.expunge(
        OldCatalog.SUBSCRIPTIONS,
        text -> OldCatalog.subscription(text).options().containsKey(PLAIN));
  }

  /** Returns once the keys are on F + 1 disks, in as many zones as the {@link ZoneRule} asks. */
  Subscription seal(Subscription subscription) {
    return forEachPassword(subscription, this::sealOption);
  }

  Subscription unseal(Subscription subscription) {
    return forEachPassword(subscription, this::unsealOption);
  }

  private static Subscription forEachPassword(
      Subscription subscription, BiFunction<Subscription, String, Subscription> change) {
    Subscription changed = subscription;
    for (String option : Subscription.PASSWORDS) {
      changed = change.apply(changed, option);
    }
    return changed;
  }

  private Subscription sealOption(Subscription subscription, String option) {
    String password = subscription.option(option, "");
    if (password.isEmpty()) {
      return subscription;
    }
    Storage.Keys sealed = seal(password);
    return subscription
        .with(option, null)
        .with(option + Subscription.KEY_NAME, sealed.keyName())
        .with(option + Subscription.SEALED, sealed.sealed());
  }

  @Override
  public Storage.Keys seal(String secret) {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    Keep keep = new Keep(UUID.randomUUID().toString(), key);
    Cluster cluster = ledger.state().cluster();
    Map<Integer, CompletableFuture<Boolean>> kept =
        Maps.toMap(
            Iterables.limit(sources(cluster), cluster.leastVoters()),
            node -> host.network().call(node, keep, CALL_MILLIS).exceptionally(_ -> false));
    if (!ZoneRule.of(cluster).isSafeOn(Maps.filterValues(kept, WinnowException::await).keySet())) {
      throw new WinnowException(
          SqlState.UNAVAILABLE, "too few nodes can keep the password", "Try again.");
    }
    byte[] sealed = crypt(Cipher.ENCRYPT_MODE, key, secret.getBytes(UTF_8));
    return new Storage.Keys(keep.name, Base64.getEncoder().encodeToString(sealed));
  }

  private Subscription unsealOption(Subscription subscription, String option) {
    String name = subscription.option(option + Subscription.KEY_NAME, "");
    if (name.isEmpty()) {
      return subscription;
    }
    String sealed = subscription.option(option + Subscription.SEALED, "");
    return subscription.with(option, unseal(new Storage.Keys(name, sealed)));
  }

  @Override
  public String unseal(Storage.Keys sealed) {
    byte[] key =
        WinnowException.await(find(sealed.keyName(), sources(ledger.state().cluster()), 0));
    byte[] text = Base64.getDecoder().decode(sealed.sealed());
    return new String(crypt(Cipher.DECRYPT_MODE, key, text), UTF_8);
  }

  /** Hears of every change, since a subscription may come and go between two rounds of tending. */
  void follow(LedgerState state) {
    loop.execute(() -> settled.addAll(wanted(state)));
  }

  /** Fetches the keys that this node lacks, and deletes those of dropped subscriptions. */
  private void tend() {
    Set<String> wanted = wanted(ledger.state());
    if (tending) {
      return;
    }
    List<CompletableFuture<?>> work = new ArrayList<>();
    for (String name : wanted) {
      if (!host.disk().surelyExists(FOLDER + "/" + name)) {
        work.add(
            find(name, sources(ledger.state().cluster()), 0)
                .thenApplyAsync(key -> write(name, key), loop));
      }
    }
    if (ledger.leads()) {
      Subscription.all(ledger.state().catalog()).stream()
          .filter(PasswordKeys::isInClear)
          .forEach(
              old ->
                  work.add(
                      CompletableFuture.supplyAsync(() -> seal(old), OWN_THREAD)
                          .thenCompose(made -> ledger.propose(made.storeOptions()))));
    }
    if (!wanted.containsAll(settled)) {
      // A node that has just started may not know of the newest subscriptions.
      work.add(ledger.read().thenAcceptAsync(now -> forgetAllBut(wanted(now)), loop));
    }
    tending = true;
    Callbacks.on(
        loop,
        CompletableFuture.allOf(work.toArray(CompletableFuture[]::new)).thenApply(_ -> true),
        _ -> tending = false,
        failure -> {
          tending = false;
          LoggerFactory.getLogger(PasswordKeys.class).debug("Keys: {}", failure.getMessage());
        });
  }

  private static boolean isInClear(Subscription subscription) {
    return !subscription.option(PLAIN, "").isEmpty();
  }

  private void forgetAllBut(Set<String> wanted) {
    for (String name : List.copyOf(settled)) {
      if (!wanted.contains(name)) {
        host.disk().delete(FOLDER + "/" + name);
        settled.remove(name);
      }
    }
  }

  private static Set<String> wanted(LedgerState state) {
    Stream<String> ofSubscriptions =
        Subscription.all(state.catalog()).stream()
            .flatMap(
                each ->
                    Subscription.PASSWORDS.stream()
                        .map(option -> each.option(option + Subscription.KEY_NAME, "")));
    Stream<String> ofStorage =
        Stream.ofNullable(state.storage())
            .flatMap(storage -> Stream.of(storage, storage.coldSource()))
            .flatMap(storage -> Stream.ofNullable(storage.keys()))
            .map(Storage.Keys::keyName);
    Stream<String> ofSinks =
        state.sinks().values().stream()
            .flatMap(sink -> sink.settings().passwords().values().stream())
            .map(Storage.Keys::keyName);
    return Stream.concat(Stream.concat(ofSubscriptions, ofSinks), ofStorage)
        .filter(name -> !name.isEmpty())
        .collect(Collectors.toSet());
  }

  /** The nodes that are up: this one, the voters, and the rest. */
  private List<Integer> sources(Cluster cluster) {
    List<Member> members = new ArrayList<>(cluster.unretired());
    Collections.shuffle(members);
    members.sort(
        Comparator.comparingInt(one -> one.id() == ledger.self() ? 0 : one.voter() ? 1 : 2));
    return members.stream()
        .map(Member::id)
        .filter(id -> id == ledger.self() || cluster.isUp(id))
        .toList();
  }

  private CompletableFuture<byte[]> find(String name, List<Integer> nodes, int next) {
    return next == nodes.size()
        ? CompletableFuture.failedFuture(
            new WinnowException(SqlState.UNAVAILABLE, "no node that is up has the password's key"))
        : host.network()
            .call(nodes.get(next), new Fetch(name), CALL_MILLIS)
            .exceptionallyCompose(_ -> find(name, nodes, next + 1));
  }

  private boolean write(String name, byte[] key) {
    host.disk().replace(file(name), FORMAT.seal(key));
    return true;
  }

  private byte[] read(String name) {
    try {
      return FORMAT.open(host.disk().readAll(file(name)));
    } catch (WinnowException damaged) {
      host.disk().delete(file(name));
      throw damaged;
    }
  }

  private static String file(String name) {
    return FOLDER + "/" + UUID.fromString(name);
  }

  private static <T> CompletableFuture<T> done(T answer) {
    return CompletableFuture.completedFuture(answer);
  }

  /** A key seals one text, so its nonce can be constant. */
  private static byte[] crypt(int mode, byte[] key, byte[] text) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, new byte[12]));
      return cipher.doFinal(text);
    } catch (GeneralSecurityException failure) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED, "the password is unreadable", null, failure);
    }
  }
}
