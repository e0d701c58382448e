package winnow.base.bucket;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Where a {@link ObjectStore} is, and how its server is to keep what it gets. No refusal repeats a
 * value, which may be a key in the wrong place.
 *
 * @param prefix empty, or ending in a slash
 * @param encryption as in S3's header for server-side encryption, or empty for the bucket's default
 * @param kmsKeyId or empty
 */
public record BucketAddress(
    String bucket,
    String prefix,
    String endpoint,
    String region,
    String encryption,
    String kmsKeyId) {
  public static final String SCHEME = "s3://";

  private static final String KMS = "aws:kms";
  private static final int MAX_URL_LENGTH = 800;
  private static final Pattern URL =
      Pattern.compile(SCHEME + "([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w=-][\\w.=-]*)*)/?");

  /** One that leaves encryption to the bucket's default. */
  public static BucketAddress of(String url, String endpoint, String region) {
    Matcher parts = URL.matcher(url);
    require(
        url.length() <= MAX_URL_LENGTH && parts.matches(),
        "the URL must be like s3://bucket/prefix, with only letters, digits and . _ - = in its names");
    require(
        isEndpoint(endpoint),
        "the endpoint must be like https://s3.eu-west-1.amazonaws.com or http://127.0.0.1:9000");
    require(region.matches("[A-Za-z0-9-]{1,63}"), "the region must be like us-east-1");
    String prefix = parts.group(2).isEmpty() ? "" : parts.group(2).substring(1) + "/";
    return new BucketAddress(parts.group(1), prefix, endpoint, region, "", "");
  }

  public BucketAddress encrypted(String how, String keyId) {
    require(List.of("", "AES256", KMS).contains(how), "encryption must be 'AES256' or 'aws:kms'");
    require(keyId.isEmpty() || how.equals(KMS), "kms_key_id needs encryption 'aws:kms'");
    require(keyId.matches("\\p{Graph}{0,2048}"), "kms_key_id is no id, alias or ARN of a key");
    return new BucketAddress(bucket, prefix, endpoint, region, how, keyId);
  }

  public String url() {
    return SCHEME + bucket + (prefix.isEmpty() ? "" : "/" + prefix.replaceFirst("/$", ""));
  }

  private static boolean isEndpoint(String text) {
    try {
      URI uri = new URI(text);
      return text.length() <= MAX_URL_LENGTH
          && text.matches("https?://[^@?#]+")
          && uri.getHost() != null
          && uri.getPort() <= Character.MAX_VALUE;
    } catch (URISyntaxException _) {
      return false;
    }
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new WinnowException(SqlState.INVALID_PARAMETER, otherwise);
    }
  }
}
