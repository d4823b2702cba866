package org.hibernate;

import java.sql.Connection;
import java.sql.SQLException;

/** Reads and commits from Hibernate's package, which is all that the library sees of a session. */
public final class StandIn {
  private StandIn() {}

  public static void load(Connection connection) throws SQLException {
    try (var query = connection.prepareStatement("SELECT 1")) {
      query.execute();
    }
  }

  public static void commit(Connection connection) throws SQLException {
    connection.commit();
  }
}
