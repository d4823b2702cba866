package io.github.keelwright;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The SQL that a statement will run, which the agent must be told. JDBC has no way to ask for it, so this follows the calls that give it. */
final class StatementText {
  private final String prepared;

  /** The parameters that are text. They are kept only if one may be the name of a setting. */
  private final Map<Object, String> parameters;

  private final List<String> batch = new ArrayList<>();
  private final List<String> batchParameters = new ArrayList<>();

  /** Takes the SQL with which the statement was prepared, or null. */
  StatementText(String prepared) {
    this.prepared = prepared;
    this.parameters = prepared != null && prepared.toLowerCase(Locale.ROOT).contains("set_config") ? new HashMap<>() : null;
  }

  /** Notes a call that the driver has accepted. */
  void note(String method, Object[] args) {
    if (method.equals("clearBatch")) {
      clearBatch();
    } else if (method.equals("addBatch")) {
      if (args != null || batch.isEmpty()) {
        batch.add(sql(args));
      }
      batchParameters.addAll(parameters());
    } else if (parameters != null && method.startsWith("set") && args != null && args.length > 1) {
      parameters.put(args[0], String.valueOf(args[1]));
    }
  }

  /** Returns the SQL of a call with these arguments, or null if it is not known. */
  String sql(Object[] args) {
    return args == null ? prepared : (String) args[0];
  }

  List<String> parameters() {
    return parameters == null ? List.of() : List.copyOf(parameters.values());
  }

  /** Returns the batch's SQL. The line break ends any comment. */
  String batchSql() {
    return String.join("\n;", batch);
  }

  List<String> batchParameters() {
    return List.copyOf(batchParameters);
  }

  void clearBatch() {
    batch.clear();
    batchParameters.clear();
  }
}
