package io.github.keelwright;

import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.function.Predicate;

/**
 * Wraps what a wrapped connection returns, such as its statements. The driver's own objects would
 * go round the wrapper's check, and their {@code getConnection} would return the connection behind it.
 *
 * @param connection the wrapper
 * @param wraps which return types are wrapped in turn
 */
record Guarded(Connection connection, Predicate<Class<?>> wraps, Check check) {
  /** Comes before each call, and throws to refuse it. */
  interface Check {
    void before(Method method, Object[] args) throws SQLException;
  }

  /** Returns a method's result, wrapped if its type is one of those. The parent is the wrapper that was called. */
  Object wrap(Object result, Class<?> type, Object parent) {
    if (result == null || !wraps.test(type)) {
      return result;
    }
    return Proxy.newProxyInstance(Guarded.class.getClassLoader(), new Class<?>[] {type}, (proxy, method, args) -> {
      check.before(method, args);
      Class<?> returns = method.getReturnType();
      Object returned = ScopedConnection.forward(proxy, result, method, args);
      if (returns == Connection.class) {
        return connection;
      }
      if (method.getName().equals("getObject") && returned instanceof ResultSet) { // a refcursor
        return wrap(returned, ResultSet.class, null);
      }
      return method.getName().equals("getStatement") && returns.isInstance(parent) ? parent : wrap(returned, returns, proxy);
    });
  }
}
