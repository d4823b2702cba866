package io.github.keelwright;

import java.sql.SQLException;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The settings with made-up names, such as {@code app.region}, that the application's SQL has read. PostgreSQL
 * cannot list those, and nobody sees the statements with which a data source makes them. So SQL that reads one
 * without showing its name is refused, unless the application has declared them all.
 */
final class SettingNames {
  private static final int MAX_NAMES = 1024;
  private static final String NAME = "[\\w$]+(?:\\.[\\w$]+)+";
  private static final Pattern PARAMETER = Pattern.compile("(?U)" + NAME);
  private static final Pattern READ = Pattern.compile("(?iU)\\bshow\\b(?=[^;]*?(?<shown>" + NAME + "))|\\bcurrent_setting\\s*(?=[(/-])"
      + "(?:\\(\\s*(?:e?'(?<literal>[\\w$.]+)'|(?<parameter>\\?))(?:::\\w+)?\\s*[,)])?");

  private final Set<String> known = ConcurrentHashMap.newKeySet();
  private final Set<String> declared;

  /** Takes the names that the application has declared, or null. */
  SettingNames(Set<String> declared) {
    if (declared != null && !declared.stream().allMatch(PARAMETER.asMatchPredicate())) {
      throw new IllegalArgumentException("a custom setting has a name such as app.region, and these are " + declared);
    }
    this.declared = declared;
  }

  interface Listener {
    /** Takes all the names that a connection has needed, before it runs a statement that reads a new one. */
    void needs(Set<String> names) throws SQLException;
  }

  Set<String> known() {
    var all = new TreeSet<>(known);
    all.addAll(declared == null ? Set.of() : declared);
    return all;
  }

  void checkComputed(Scope scope, String reader) throws SQLException {
    if (declared == null) {
      String why = reader + " reads a setting whose name it computes, and Keelwright cannot tell whether the data source has made that: "
          + "list the custom settings that it makes, even if there are none, in dataSource(pool, properties, settings)";
      scope.fail(new IllegalStateException(why));
      throw new SQLException(why, ScopedConnection.INVALID_STATE);
    }
  }

  /** Returns a check for the calls on one connection, which has been given the settings with some names. */
  Guarded.Check watch(Scope scope, Set<String> given, Listener listener) {
    Set<String> needed = ConcurrentHashMap.newKeySet();
    needed.addAll(given);
    var byParameter = new AtomicBoolean();
    return (method, args) -> {
      String call = method.getName();
      var read = new TreeSet<String>();
      if (args != null && args[0] instanceof String sql && (call.startsWith("prepare") || call.startsWith("execute") || call.equals("addBatch"))) {
        for (Matcher found = READ.matcher(sql.replace("\"", "")); found.find(); ) {
          String name = found.group("shown") != null ? found.group("shown") : found.group("literal");
          if (name != null) {
            read.add(name);
          } else if (found.group("parameter") != null) {
            byParameter.set(true);
          } else {
            checkComputed(scope, "this statement");
          }
        }
      } else if (byParameter.get() && call.startsWith("set") && args != null && args.length > 1 && args[1] instanceof String value
          && value.length() < 128 && PARAMETER.matcher(value).matches()) {
        read.add(value);
      }
      if (needed.addAll(read)) {
        if (known.size() >= MAX_NAMES) {
          known.clear();
        }
        known.addAll(read);
        listener.needs(needed);
      }
    };
  }
}
