package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Objects;

/**
 * A <a href="https://www.w3.org/TR/trace-context/">W3C trace context</a>. As that standard asks, one
 * that is malformed is dropped on its way, and fails nothing.
 *
 * @param traceparent the value of that header
 * @param tracestate the value of that header, or null
 */
public record TraceContext(String traceparent, String tracestate) {
  /** Checks that there is a traceparent. */
  public TraceContext {
    Objects.requireNonNull(traceparent, "traceparent");
  }

  static TraceContext of(JsonNode message) {
    return orNull(message.path("traceparent").textValue(), message.path("tracestate").textValue());
  }

  static TraceContext orNull(String traceparent, String tracestate) {
    return traceparent == null ? null : new TraceContext(traceparent, tracestate);
  }
}
