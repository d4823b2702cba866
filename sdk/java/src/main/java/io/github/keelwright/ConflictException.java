package io.github.keelwright;

/**
 * Thrown by the application when it has lost a race, as with an optimistic lock, to have the transaction
 * tried again. PostgreSQL's own lock conflicts are recognized without it.
 */
public class ConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Takes what the conflict was over. */
  public ConflictException(String reason) {
    super(reason);
  }
}
