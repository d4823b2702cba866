package io.github.keelwright;

/** Thrown by the application to say no for a reason of its own, such as that a voyage is sold out. */
public class DeclineException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Takes the reason, which the client finds in {@link AbortedException#reason()}. */
  public DeclineException(String reason) {
    super(reason);
  }
}
