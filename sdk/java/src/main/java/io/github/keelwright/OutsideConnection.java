package io.github.keelwright;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * A connection of the pool that was taken outside any transaction, and can change the database only there. Spring
 * would use one inside if a transactional method called {@code run}, since it binds its connection to the thread.
 */
final class OutsideConnection extends GuardedConnection {
  private final Agent agent;

  OutsideConnection(Agent agent, Connection target) {
    super(target);
    this.agent = agent;
  }

  @Override
  Object call(Object target, Method method, Object[] args) throws SQLException {
    if (!isPassive(method) && scopeOrOutside() != null) {
      throw refuse(null, "this connection was opened before the Keelwright transaction, so its statements would not be part of it: "
          + "begin the database transaction inside run or Scope.join, and not around it");
    }
    if (!isPassive(method) && !method.getName().equals("rollback")) {
      agent.checkNotRefused();
    }
    return forward(target, method, args);
  }
}
