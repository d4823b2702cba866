package io.github.keelwright;

/** The request was not carried out, and sending it again will not help. The message says what is wrong. */
public final class InvalidException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  InvalidException(String message) {
    super(message);
  }
}
