package org.hibernate.id;

import java.sql.Connection;
import java.sql.SQLException;

/** Runs a statement from the package of Hibernate's generators of ids. */
public final class Generator {
  private Generator() {}

  public static void run(Connection connection, String sql) throws SQLException {
    try (var statement = connection.prepareStatement(sql)) {
      statement.execute();
    }
  }
}
