package io.github.keelwright;

import java.sql.SQLException;
import java.util.function.Predicate;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Refuses a commit after which Spring would tell the application that its changes are final. Inside a Keelwright transaction
 * they are not, and a service is never told the outcome, so such a hook cannot be put off until then.
 *
 * @param mayRunEarly the hooks that the application has allowed
 */
record EarlyHooks(Predicate<Object> mayRunEarly) {
  private static final boolean SPRING = EarlyHooks.class.getResource("/org/springframework/transaction/support/TransactionSynchronization.class") != null;

  void check(Scope scope) throws SQLException {
    Object hook = SPRING ? Spring.firstAfterCommit(mayRunEarly.negate()) : null;
    if (hook != null) {
      throw GuardedConnection.refuse(scope, hook.getClass().getName() + " would be told of a commit before the Keelwright transaction's outcome is known: "
          + "move its effect to after run or into a table, or allow it in the second argument of Keelwright.lend");
    }
  }

  /** It is loaded only if Spring is there. */
  private static final class Spring {
    static Object firstAfterCommit(Predicate<Object> among) {
      if (!TransactionSynchronizationManager.isSynchronizationActive()) {
        return null;
      }
      return TransactionSynchronizationManager.getSynchronizations().stream()
          .filter(hook -> overrides(hook, "afterCommit") || overrides(hook, "afterCompletion", int.class)).filter(among).findFirst().orElse(null);
    }

    /** The methods that do nothing are in the interface, or before Spring 5 in its adapter. */
    private static boolean overrides(TransactionSynchronization hook, String method, Class<?>... parameters) {
      try {
        String declarer = hook.getClass().getMethod(method, parameters).getDeclaringClass().getName();
        return !declarer.replaceFirst("Adapter$", "").equals(TransactionSynchronization.class.getName());
      } catch (NoSuchMethodException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
