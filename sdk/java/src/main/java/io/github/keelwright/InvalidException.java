package io.github.keelwright;

/** The request was not carried out, and sending it again will not help. The message says what is wrong. */
public final class InvalidException extends KeelwrightException {
  InvalidException(String message) {
    super(message);
  }
}
