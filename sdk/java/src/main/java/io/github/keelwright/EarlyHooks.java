package io.github.keelwright;

import java.sql.SQLException;
import java.util.function.Predicate;
import java.util.regex.Pattern;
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
  private static final Pattern UPDATE = Pattern.compile("(?is)\\s*(/\\*.*?\\*/\\s*)?update\\b");

  void check(Scope scope) throws SQLException {
    Object hook = SPRING ? Spring.firstAfterCommit(mayRunEarly.negate()) : null;
    if (hook != null) {
      throw GuardedConnection.refuse(scope, hook.getClass().getName() + " would be told of a commit before the Keelwright transaction's outcome is known: "
          + "move its effect to after run or into a table, or allow it in the last argument of Keelwright.lend");
    }
  }

  /** Is {@link #check} for the commit of a connection, which a mapper may be making. */
  void checkCommit(Scope scope) throws SQLException {
    check(scope);
    checkMappers(scope);
  }

  /** Refuses a caller that may put what it writes or reads in a shared cache. */
  void checkMappers(Scope scope) throws SQLException {
    for (SharedCache cache : SharedCache.ofCallers()) {
      if (!mayRunEarly.test(cache)) {
        throw GuardedConnection.refuse(scope, "this mapper may cache rows before the Keelwright transaction's outcome is known: "
            + "turn its shared cache off, and say so with Keelwright.lend(pool, size, hook -> hook == SharedCache." + cache + "), "
            + "or with @EnableKeelwright(allow = SharedCache." + cache + ")");
      }
      if (cache != SharedCache.MYBATIS && !mayRunEarly.test(SharedCache.ENTITIES)) {
        scope.mayHaveChangedEntities = true;
      }
    }
  }

  /** Refuses a counter of ids in a table. The mapper takes a block of them for its own, and an abort would give that out again. */
  static void checkGenerators(Scope scope, String sql) throws SQLException {
    if (UPDATE.matcher(sql).lookingAt() && SharedCache.generatorIsCalling()) {
      throw GuardedConnection.refuse(scope, "this mapper takes ids from a counter in a table, which an abort would set back, so that ids were given twice: "
          + "use a sequence or an identity column");
    }
  }

  /** Has Spring's transaction, if there is one, checked before it commits. Spring also runs its hooks when it has no connection to commit. */
  static void watch(Scope scope) {
    if (SPRING) {
      Spring.watch(scope, false);
    }
  }

  /** Has it checked once more, after the hooks that it has by now. One of those may add another as it commits. */
  static void watchLast(Scope scope) {
    Spring.watch(scope, true);
  }

  /** Refuses work under a manager that is not wrapped, since another of its methods may run hooks and do no work. */
  static void checkWatched(Scope scope) {
    if (SPRING && Spring.isUnwatched(scope)) {
      throw scope.fail(new IllegalStateException("nothing was done, since this code runs under a transaction manager "
          + "that could tell Spring's hooks of a commit before the Keelwright transaction's outcome is known: "
          + "wrap it, as in new KeelwrightTransactionManager(new DataSourceTransactionManager(database))"));
    }
  }

  /** It spells out every method, since before Spring 5 none has a default. */
  private record Watch(Scope scope, boolean last) implements TransactionSynchronization {
    @Override
    public void beforeCommit(boolean readOnly) {
      try {
        if (!(scope instanceof Transaction && scope.hasEnded())) { // or Spring's transaction is around run, which has given the outcome
          scope.agent.hooks.check(scope);
        }
      } catch (SQLException refusal) {
        throw new IllegalStateException(refusal.getMessage(), refusal);
      }
    }

    @Override public void suspend() {}
    @Override public void resume() {}
    @Override public void flush() {}
    @Override public void beforeCompletion() {}
    @Override public void afterCommit() {}
    @Override public void afterCompletion(int status) {}
  }

  /** It is loaded only if Spring is there. */
  private static final class Spring {
    /** With this, Spring only closes a connection that it has taken for a method with no database transaction. */
    private static final String CLOSES_A_CONNECTION = "org.springframework.jdbc.datasource.DataSourceUtils$ConnectionSynchronization";

    static void watch(Scope scope, boolean last) {
      if (TransactionSynchronizationManager.isSynchronizationActive()) {
        TransactionSynchronizationManager.registerSynchronization(new Watch(scope, last)); // a set keeps one of each
      }
    }

    static boolean isUnwatched(Scope scope) {
      return TransactionSynchronizationManager.isSynchronizationActive()
          && !TransactionSynchronizationManager.getSynchronizations().contains(new Watch(scope, false));
    }

    static Object firstAfterCommit(Predicate<Object> among) {
      if (!TransactionSynchronizationManager.isSynchronizationActive()) {
        return null;
      }
      return TransactionSynchronizationManager.getSynchronizations().stream()
          .filter(hook -> !(hook instanceof Watch) && !hook.getClass().getName().equals(CLOSES_A_CONNECTION))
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
