package io.github.keelwright;

/** Handles the payloads of a service. */
@FunctionalInterface
public interface Handler {
  /**
   * Does the service's part in its database. Returning votes for the transaction, and throwing votes
   * against it. It must have no other effects, since it may be run again for the same part.
   *
   * @return a result of at most 32 KiB for the client, or null for none
   * @throws DeclineException to give the client a reason, such as that there is no room
   */
  byte[] handle(Request request) throws Exception;
}
