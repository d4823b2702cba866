package io.github.keelwright;

/** No service applies its part. If the client's function threw, {@link #getCause()} is that exception. */
public final class AbortedException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  private final String tx;
  private final Cause why;
  private final String service;
  private final String reason;
  private final String unanswered;

  AbortedException(String message, String tx, Cause why, String service, String reason, String unanswered) {
    super(message);
    this.tx = tx;
    this.why = why;
    this.service = service;
    this.reason = reason;
    this.unanswered = unanswered;
  }

  /** Returns the transaction's id, or null if it ended before it had one. */
  public String tx() {
    return tx;
  }

  /** Returns why it aborted. */
  public Cause why() {
    return why;
  }

  /** Returns the service that caused the abort, or null if none did. */
  public String service() {
    return service;
  }

  /** Returns that service's own words, which may be empty. */
  public String reason() {
    return reason;
  }

  /** Returns a service from which a joined call got no answer, or null. If a server without Keelwright ran that call, its work stays. */
  public String unanswered() {
    return unanswered;
  }
}
