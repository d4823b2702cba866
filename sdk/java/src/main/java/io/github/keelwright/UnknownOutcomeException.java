package io.github.keelwright;

/** The transaction <b>may have committed, or may still</b>. Try again with the same key, or look it up. */
public final class UnknownOutcomeException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  private final String tx;
  private final boolean expired;
  private final boolean keyReused;

  UnknownOutcomeException(String message, String tx, boolean expired) {
    this(message, tx, expired, false);
  }

  UnknownOutcomeException(String message, String tx, boolean expired, boolean keyReused) {
    super(message);
    this.tx = tx;
    this.expired = expired;
    this.keyReused = keyReused;
  }

  /** Returns the id for {@link Keelwright#lookup}. It may be null if the request had a key. */
  public String tx() {
    return tx;
  }

  /** Reports whether the outcome is no longer kept, so that asking again will not help. */
  public boolean expired() {
    return expired;
  }

  /** Reports whether another request has committed under this key, so that trying again will not help. */
  public boolean keyReused() {
    return keyReused;
  }
}
