package org.hibernate;

import java.sql.Connection;
import java.sql.SQLException;

/** Commits from Hibernate's package, which is all that the library sees of a session. */
public final class StandIn {
  private StandIn() {}

  public static void commit(Connection connection) throws SQLException {
    connection.commit();
  }
}
