package winnow.lab.oracle;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Sql;

/** One PostgreSQL server for a class, whose tests do not meet each other's tables. */
final class SharedPostgres implements BeforeAllCallback, AfterAllCallback {
  private Postgres server;
  private int databases;

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    server = Postgres.start("fsync=off");
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (server != null) {
      server.close();
    }
  }

  Connection connectToNewDatabase() throws SQLException {
    Endpoints first = server.endpoints();
    String name = "test_" + ++databases;
    try (Connection admin = first.connect(0)) {
      Sql.execute(admin, "CREATE DATABASE " + name);
    }
    return new Endpoints(first.hosts(), first.user(), first.password(), name, first.options())
        .connect(0);
  }
}
