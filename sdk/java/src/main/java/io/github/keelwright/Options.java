package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Objects;

/** The options of one of the client's requests. They are immutable: each method returns a changed copy. */
public final class Options {
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(10);

  private final ObjectNode fields;

  /** Makes the default options: no key, no wait for the services to apply, and ten seconds. */
  public Options() {
    this(Link.message(""));
  }

  private Options(ObjectNode fields) {
    this.fields = fields;
  }

  /**
   * Sets an idempotency key. Of all the tries with that key at most one commits, and the later ones
   * return its result.
   *
   * @param service the service that keeps the key
   * @param key 1 to 256 bytes in UTF-8
   */
  public Options withKey(String service, String key) {
    if (!UTF_8.newEncoder().canEncode(Objects.requireNonNull(key, "key"))) { // two such keys could be sent as one
      throw new IllegalArgumentException("the key has an unpaired surrogate, so it is not valid Unicode");
    }
    ObjectNode copy = fields.deepCopy();
    copy.putObject("key").put("service", Objects.requireNonNull(service, "service")).put("key", key);
    return new Options(copy);
  }

  /**
   * Sets an idempotency key, and says which request it is for. A later try with the same key and another
   * fingerprint applies nothing, and is told that the key was reused.
   */
  public Options withKey(String service, String key, String fingerprint) {
    if (!UTF_8.newEncoder().canEncode(Objects.requireNonNull(fingerprint, "fingerprint"))) {
      throw new IllegalArgumentException("the fingerprint has an unpaired surrogate, so it is not valid Unicode");
    }
    Options keyed = withKey(service, key);
    ((ObjectNode) keyed.fields.get("key")).put("fingerprint", fingerprint);
    return keyed;
  }

  /**
   * Has the request return only once every service has applied its part, so that a read which follows finds it.
   * It is off by default because the request must then ask each service, and wait for its disk. That wait was not
   * measured by itself. Use it when the caller goes on to read what it wrote. See journal/steps.md.
   */
  public Options withReadYourWrites() {
    return new Options(fields.deepCopy().put("readYourWrites", true));
  }

  /** Limits the whole request, to between a millisecond and ten minutes. */
  public Options withTimeout(Duration timeout) {
    if (timeout.compareTo(MAX_TIMEOUT) > 0 || timeout.compareTo(Duration.ofMillis(1)) < 0) {
      throw new IllegalArgumentException("the timeout must be between a millisecond and ten minutes, and it is " + timeout);
    }
    return new Options(fields.deepCopy().put("timeoutMs", timeout.toMillis()));
  }

  /** Sets the trace context that each handler is given. */
  public Options withTrace(TraceContext trace) {
    return new Options(fields.deepCopy().put("traceparent", trace.traceparent()).put("tracestate", trace.tracestate()));
  }

  ObjectNode request(String op) {
    return fields.deepCopy().put("op", op);
  }
}
