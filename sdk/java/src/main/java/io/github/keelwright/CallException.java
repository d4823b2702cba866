package io.github.keelwright;

/**
 * A step or a joined HTTP call has failed. Let it propagate, unless a step was declined and there is another way.
 * From {@code run} itself: a server answered a call without joining, so what it did stays, though the try has not committed.
 */
public final class CallException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  private final String service;
  private final Cause why;
  private final String reason;

  CallException(String service, Cause why, String reason) {
    this((service == null ? "" : service + ": ") + why + ": " + reason, service, why, reason);
  }

  CallException(String message, String service, Cause why, String reason) {
    super(message);
    this.service = service;
    this.why = why;
    this.reason = reason;
  }

  /** Returns the service that failed, or null if the caller's own scope had ended. */
  public String service() {
    return service;
  }

  /** Returns why it failed. */
  public Cause why() {
    return why;
  }

  /** Returns the service's own words, which may be empty. */
  public String reason() {
    return reason;
  }
}
