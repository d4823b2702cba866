package io.github.keelwright;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLData;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A connection that sees every call which can reach its session. There is one rule: whatever it returns that implements an
 * interface of {@code java.sql} is wrapped, and so is whatever that returns. The driver gets its own objects back as arguments.
 */
abstract sealed class GuardedConnection permits OutsideConnection, JoinedConnection {
  /** The SQLSTATE for an invalid transaction state. */
  static final String INVALID_STATE = "25000";

  /** Besides getters, the methods that change nothing in the database. */
  private static final Set<String> PASSIVE = Set.of("next", "wasNull", "findColumn", "close", "free", "cancel", "abort", "clearWarnings", "toString");

  private static final ClassValue<Class<?>[]> INTERFACES = new ClassValue<>() {
    @Override
    protected Class<?>[] computeValue(Class<?> type) {
      // SQLData is implemented by the application's own values, and not by the driver.
      return supertypes(type).filter(t -> t.isInterface() && t.getPackageName().equals("java.sql") && t != SQLData.class).distinct().toArray(Class<?>[]::new);
    }

    private Stream<Class<?>> supertypes(Class<?> type) {
      return Stream.concat(Stream.of(type.getSuperclass()).filter(Objects::nonNull), Arrays.stream(type.getInterfaces()))
          .flatMap(parent -> Stream.concat(Stream.of(parent), supertypes(parent)));
    }
  };

  /** What the application gets. */
  final Connection wrapper;

  GuardedConnection(Connection target) {
    wrapper = (Connection) new Guard(target, null).proxy;
  }

  /** Refuses a call on the connection or one of its objects, or carries it out. */
  abstract Object call(Object target, Method method, Object[] args) throws SQLException;

  static boolean isPassive(Method method) {
    String name = method.getName();
    return name.startsWith("get") || name.startsWith("is") || PASSIVE.contains(name);
  }

  /** Refuses a statement that would not be where it seems to be. No transaction that is concerned commits without it. */
  static SQLException refuse(Scope owner, String why) {
    var refusal = new SQLException(why, INVALID_STATE);
    Stream.concat(Stream.ofNullable(owner), Scope.current().stream()).forEach(scope -> scope.fail(refusal));
    return refusal;
  }

  /** Is {@link Place#scopeOrOutside} with the exception that JDBC's callers expect. */
  static Scope scopeOrOutside() throws SQLException {
    try {
      return Place.scopeOrOutside();
    } catch (IllegalStateException e) {
      throw new SQLException(e.getMessage(), INVALID_STATE);
    }
  }

  /** Passes a call on, and throws what it throws. */
  static Object forward(Object target, Method method, Object[] args) throws SQLException {
    try {
      return method.invoke(target, args);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof RuntimeException unchecked) {
        throw unchecked;
      } else if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof SQLException thrown ? thrown : new SQLException(e.getCause());
    }
  }

  private final class Guard implements InvocationHandler {
    private final Object target;
    private final Guard parent;
    private final Object proxy;

    Guard(Object target, Guard parent) {
      this.target = target;
      this.parent = parent;
      this.proxy = Proxy.newProxyInstance(Guard.class.getClassLoader(), INTERFACES.get(target.getClass()), this);
    }

    @Override
    public Object invoke(Object unused, Method method, Object[] args) throws SQLException {
      return switch (method.getName()) {
        case "equals" -> proxy == args[0];
        case "hashCode" -> System.identityHashCode(proxy);
        case "toString" -> target.toString();
        case "isWrapperFor" -> ((Class<?>) args[0]).isInstance(proxy) || (Boolean) call(target, method, args);
        case "unwrap" -> ((Class<?>) args[0]).isInstance(proxy) ? proxy : call(target, method, args);
        default -> wrap(call(target, method, unwrap(args)));
      };
    }

    private Object wrap(Object result) {
      if (result == null || INTERFACES.get(result.getClass()).length == 0) {
        return result;
      } else if (result instanceof Connection) {
        return wrapper;
      }
      return parent != null && parent.target == result ? parent.proxy : new Guard(result, this).proxy;
    }
  }

  private static Object[] unwrap(Object[] args) {
    for (int i = 0; args != null && i < args.length; i++) {
      if (args[i] instanceof Proxy && Proxy.getInvocationHandler(args[i]) instanceof Guard guard) {
        args[i] = guard.target;
      }
    }
    return args;
  }
}
