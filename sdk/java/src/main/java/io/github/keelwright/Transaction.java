package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** One try of the function of {@link Keelwright#run}. Several threads may make steps at once. */
public final class Transaction extends Scope {
  private final Map<String, byte[]> results = new ConcurrentHashMap<>();

  Transaction(Agent agent, Link link, JsonNode event, TraceContext trace) {
    super(agent, link, event, trace);
  }

  /**
   * Has a service handle a payload, and returns its result. Later steps see what it did.
   *
   * @throws CallException if it failed. The function may go on only if the service declined.
   */
  public byte[] step(String service, byte[] payload) {
    try {
      var op = new Op(service, payload);
      return Link.bytes(ask(Link.message("step").put("service", op.service()).put("payload", op.payload()), service).path("result"));
    } catch (RuntimeException e) {
      throw e instanceof CallException ? e : fail(e); // the agent may not know of any other
    }
  }

  /** Is {@link #step(String, byte[])} for text in UTF-8. */
  public String step(String service, String payload) {
    return new String(step(service, payload == null ? null : payload.getBytes(UTF_8)), UTF_8);
  }

  /** Adds a value to the {@link Result}. It is kept with the idempotency key, so a repeat gets it too. */
  public void setResult(String name, byte[] value) {
    results.put(Objects.requireNonNull(name, "name"), value.clone());
  }

  /** Is {@link #setResult(String, byte[])} for text in UTF-8. */
  public void setResult(String name, String value) {
    setResult(name, value.getBytes(UTF_8));
  }

  void addResults(ObjectNode end) {
    results.forEach(end.putObject("values")::put);
  }
}
