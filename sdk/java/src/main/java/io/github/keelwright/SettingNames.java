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
 * cannot list those, and nobody sees the statements with which a data source makes them.
 */
final class SettingNames {
  private static final int MAX_NAMES = 1024;
  private static final String NAME = "[a-z_]\\w*(?:\\.\\w+)+";
  private static final Pattern READ = Pattern.compile("(?i)(?:current_setting\\s*\\(\\s*e?'|\\bshow\\s+\"?)(" + NAME + ")|current_setting\\s*\\(\\s*\\?");
  private static final Pattern PARAMETER = Pattern.compile("(?i)" + NAME);

  private final Set<String> known = ConcurrentHashMap.newKeySet();

  interface Listener {
    /** Takes all the names that a connection has needed, before it runs a statement that reads a new one. */
    void needs(Set<String> names) throws SQLException;
  }

  Set<String> known() {
    return new TreeSet<>(known);
  }

  /** Returns a check for the calls on one connection, which has been given the settings with some names. */
  Guarded.Check watch(Set<String> given, Listener listener) {
    Set<String> needed = ConcurrentHashMap.newKeySet();
    needed.addAll(given);
    var byParameter = new AtomicBoolean();
    return (method, args) -> {
      String call = method.getName();
      var read = new TreeSet<String>();
      if (args != null && args[0] instanceof String sql && (call.startsWith("prepare") || call.startsWith("execute") || call.equals("addBatch"))) {
        for (Matcher found = READ.matcher(sql); found.find(); ) {
          if (found.group(1) == null) {
            byParameter.set(true);
          } else {
            read.add(found.group(1));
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
