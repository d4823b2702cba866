package org.hibernate.id.insert;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** Updates from the package in which Hibernate does, if an entity has columns that the database generates. */
public final class Delegate {
  private Delegate() {}

  public static void update(Connection connection, String sql) throws SQLException {
    try (var statement = connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
      statement.executeUpdate();
    }
  }
}
