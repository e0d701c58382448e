package winnow.base.net;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each trouble with a link once a minute, since peers dial again many times a second. */
final class Complaints {
  private static final Logger LOG = LoggerFactory.getLogger("Links");
  private static final Cache<String, Boolean> RECENT =
      CacheBuilder.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofMinutes(1)).build();

  private Complaints() {}

  /** Returns whether it was logged. */
  static boolean warn(String trouble) {
    boolean isNew = RECENT.asMap().putIfAbsent(trouble, true) == null;
    if (isNew) {
      LOG.warn(trouble);
    }
    return isNew;
  }
}
