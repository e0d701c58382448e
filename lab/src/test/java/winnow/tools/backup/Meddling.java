package winnow.tools.backup;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lets a test act between two statements of a command. */
public final class Meddling {
  public interface Action {
    void run() throws Exception;
  }

  private final String pattern;
  private final Action action;
  private final boolean repeats;
  private final AtomicBoolean done = new AtomicBoolean();

  /** Acts once, when the first statement that matches has been answered. */
  public Meddling(String pattern, Action action) {
    this(pattern, action, false);
  }

  private Meddling(String pattern, Action action, boolean repeats) {
    this.pattern = "(?s).*(" + pattern + ").*";
    this.action = action;
    this.repeats = repeats;
  }

  public static Meddling eachTime(String pattern, Action action) {
    return new Meddling(pattern, action, true);
  }

  public boolean hasActed() {
    return done.get();
  }

  public Connection with(Connection real) throws SQLException {
    return proxy(
        Connection.class,
        (_, method, arguments) -> {
          Object result = call(real, method, arguments);
          return method.getName().equals("createStatement") ? with((Statement) result) : result;
        });
  }

  private Statement with(Statement real) {
    return proxy(
        Statement.class,
        (_, method, arguments) -> {
          Object result = call(real, method, arguments);
          if (method.getName().startsWith("execute")
              && ((String) arguments[0]).matches(pattern)
              && (!done.getAndSet(true) || repeats)) {
            action.run();
          }
          return result;
        });
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(Meddling.class.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Object call(Object real, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(real, arguments);
    } catch (InvocationTargetException failure) {
      throw failure.getCause();
    }
  }
}
