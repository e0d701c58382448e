package winnow.base.bucket;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** What a store knows its user by. Only temporary keys have a session token. */
public record BucketKeys(String accessKey, String secretKey, String sessionToken) {
  public BucketKeys {
    if (!accessKey.matches("\\p{Graph}{1,256}")
        || !secretKey.matches("\\P{Cntrl}{1,256}")
        || secretKey.isBlank()
        || !sessionToken.matches("\\p{Graph}*")) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "a key is empty or too long, or has a character that none has");
    }
  }

  /** From the variables that the AWS tools read. */
  public static BucketKeys in(Map<String, String> environment) {
    return new BucketKeys(
        variable(environment, "AWS_ACCESS_KEY_ID"),
        variable(environment, "AWS_SECRET_ACCESS_KEY"),
        environment.getOrDefault("AWS_SESSION_TOKEN", ""));
  }

  /** The value of one that must be set. */
  public static String variable(Map<String, String> environment, String name) {
    String value = environment.getOrDefault(name, "");
    if (value.isEmpty()) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER, "the environment variable " + name + " is not set");
    }
    return value;
  }

  /** The reverse of {@link #joined}. */
  public static BucketKeys split(String joined) {
    List<String> parts = Splitter.on('\n').splitToList(joined);
    return new BucketKeys(parts.get(0), parts.get(1), parts.get(2));
  }

  public String joined() {
    return String.join("\n", accessKey, secretKey, sessionToken);
  }

  @Override
  public String toString() {
    return "the keys of a bucket";
  }
}
