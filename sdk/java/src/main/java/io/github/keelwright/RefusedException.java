package io.github.keelwright;

import java.time.Duration;

/** Nothing happened, and nothing will. Try again later. */
public final class RefusedException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  private final Cause why;
  private final String service;
  private final Duration retryAfter;

  RefusedException(String message, Cause why, String service, Duration retryAfter) {
    super(message);
    this.why = why;
    this.service = service;
    this.retryAfter = retryAfter;
  }

  /** Returns why it was refused. */
  public Cause why() {
    return why;
  }

  /** Returns the service that is busy or unreachable, or null if the cause lies elsewhere. */
  public String service() {
    return service;
  }

  /** Returns how long to wait before another try, or zero if there is no advice. */
  public Duration retryAfter() {
    return retryAfter;
  }
}
