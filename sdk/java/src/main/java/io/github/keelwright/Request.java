package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** A payload for a {@link Handler}, and the scope in which it is handled. */
public final class Request extends Scope {
  private final JsonNode event;

  Request(Agent agent, Link link, JsonNode event) {
    super(agent, link, event, TraceContext.of(event));
    this.event = event;
  }

  /** Returns the service that the payload is for. */
  public String service() {
    return event.path("service").asText();
  }

  /** Returns what the client sent. */
  public byte[] payload() {
    return Link.bytes(event.path("payload"));
  }

  /** Returns the payload as text, from UTF-8. */
  public String text() {
    return new String(payload(), UTF_8);
  }

  /** Returns the transaction's id. A step has none yet. */
  public Optional<String> tx() {
    return Optional.ofNullable(event.path("tx").textValue());
  }
}
