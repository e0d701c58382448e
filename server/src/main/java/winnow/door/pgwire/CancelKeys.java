package winnow.door.pgwire;

import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import winnow.door.session.Session;

/** The secrets by which a second connection may cancel a session's statement. */
final class CancelKeys {
  record Key(int process, int secret) {}

  private final SecureRandom random = new SecureRandom();
  private final Map<Key, Session> sessions = new ConcurrentHashMap<>();

  Key add(Session session) {
    Key key;
    do {
      key = new Key(random.nextInt(1, Integer.MAX_VALUE), random.nextInt());
    } while (sessions.putIfAbsent(key, session) != null);
    return key;
  }

  void remove(Key key) {
    sessions.remove(key);
  }

  void cancel(int process, int secret) {
    Session session = sessions.get(new Key(process, secret));
    if (session != null) {
      session.cancel();
    }
  }
}
