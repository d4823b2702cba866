package io.github.keelwright;

/** No service applies its part. If the client's function threw, {@link #getCause()} is that exception. */
public final class AbortedException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  private final String tx;
  private final Cause why;
  private final String service;
  private final String reason;

  AbortedException(String message, String tx, Cause why, String service, String reason) {
    super(message);
    this.tx = tx;
    this.why = why;
    this.service = service;
    this.reason = reason;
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
}
