package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.base.row.WinnowException.await;

import com.google.common.io.ByteSource;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.base.bucket.BucketAddress;
import winnow.base.bucket.BucketKeys;
import winnow.base.bucket.BucketProbe;
import winnow.base.bucket.ObjectStore;
import winnow.base.bucket.S3Bucket;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** The one interface means the same on each real server. */
@Timeout(120)
class S3BucketTest {
  @ParameterizedTest
  @EnumSource
  void aServerKeepsTheContract(S3Server.Kind kind, @TempDir Path dir) throws Exception {
    byte[] large = new byte[3 << 20];
    new Random(1).nextBytes(large);
    try (S3Server server = S3Server.start(kind, dir);
        ObjectStore store = server.open("a/b")) {
      BucketProbe.run(store);
      assertThat(await(store.exists("x/2"))).isFalse();
      assertThat(await(store.read("x/2"))).isEmpty();
      assertThat(await(store.read("x/2", 0, 1))).isEmpty();
      assertThat(await(store.firstName("x/"))).isEmpty();

      await(store.put("x/2", ByteSource.wrap(new byte[] {1})));
      await(store.put("x/2", ByteSource.wrap(large)));
      await(store.putIfAbsent("x/2", new byte[] {2}));
      await(store.putIfAbsent("x/1", new byte[] {3}));
      assertThat(await(store.exists("x/2"))).isTrue();
      assertThat(await(store.read("x/2"))).contains(large);
      assertThat(await(store.read("x/2", 70_000, 9)))
          .contains(Arrays.copyOfRange(large, 70_000, 70_009));
      assertThat(await(store.read("x/1", 0, 9))).contains(new byte[] {3});
      assertThat(await(store.read("x/1", 5, 9))).isEmpty();
      assertThat(await(store.firstName("x/"))).contains("x/1");

      BucketAddress address = BucketAddress.of(S3Server.url("a"), server.endpoint(), "us-east-1");
      try (ObjectStore stranger =
          new S3Bucket(address, new BucketKeys(S3Server.ACCESS_KEY, "wrong", ""))) {
        assertThatThrownBy(() -> BucketProbe.run(stranger))
            .hasMessageContaining("refuses the keys");
      }

      server.close();
      assertThatThrownBy(() -> await(store.read("x/1")))
          .isInstanceOfSatisfying(
              WinnowException.class,
              failure -> assertThat(failure.state()).isEqualTo(SqlState.UNAVAILABLE));
    }
  }
}
