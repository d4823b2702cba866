package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;

/**
 * One service's share of a transaction.
 *
 * @param service the service's name
 * @param payload up to 64 KiB, which only the service's handler interprets
 */
public record Op(String service, byte[] payload) {
  /** Checks that neither is null. */
  public Op {
    Objects.requireNonNull(service, "service");
    Objects.requireNonNull(payload, "payload");
  }

  /** Takes the payload as text, which is sent in UTF-8. */
  public Op(String service, String payload) {
    this(service, Objects.requireNonNull(payload, "payload").getBytes(UTF_8));
  }
}
