package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.NoSuchElementException;

/**
 * What a committed transaction returns.
 *
 * @param tx its id, or null if a function left nothing to commit
 * @param values each service's result under its name, and whatever the function added
 * @param repeated whether an earlier try with the key had committed, so that this is that one's result
 */
public record Result(String tx, Map<String, byte[]> values, boolean repeated) {
  /**
   * Returns a value as text, from UTF-8.
   *
   * @throws NoSuchElementException if there is no value of that name
   */
  public String text(String name) {
    if (!values.containsKey(name)) {
      throw new NoSuchElementException("the transaction committed, but its result has no \"" + name + "\", only " + values.keySet());
    }
    return new String(values.get(name), UTF_8);
  }

  static Result of(JsonNode reply) {
    var values = new HashMap<String, byte[]>();
    reply.path("values").fields().forEachRemaining(field -> values.put(field.getKey(), Link.bytes(field.getValue())));
    return new Result(reply.path("tx").textValue(), Map.copyOf(values), reply.path("repeated").asBoolean());
  }
}
