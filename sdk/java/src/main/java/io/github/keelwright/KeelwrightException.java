package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A request did not succeed. <b>That alone does not mean that nothing was applied:</b> see
 * {@link UnknownOutcomeException} and {@link UnappliedException}.
 */
public abstract sealed class KeelwrightException extends RuntimeException
    permits AbortedException, RefusedException, InvalidException, UnknownOutcomeException, UnappliedException, CallException {
  private static final long serialVersionUID = 1;

  private static final int MAX_REASON_CHARS = 2000;

  /** A chain of causes can be a loop. */
  private static final int MAX_CAUSES = 32;

  KeelwrightException(String message) {
    super(message);
  }

  /** Translates the error in a reply. */
  static KeelwrightException of(JsonNode reply) {
    JsonNode error = reply.get("error");
    String message = error.path("message").asText();
    String tx = error.path("tx").textValue();
    String service = error.path("service").textValue();
    String reason = error.path("reason").asText();
    Cause cause = Cause.of(error.path("cause").asText());
    boolean expired = error.path("expired").asBoolean();
    return switch (error.path("kind").asText()) {
      case "aborted" -> new AbortedException(message, tx, cause, service, reason, error.path("unanswered").textValue());
      case "refused" -> new RefusedException(message, cause, service, Duration.ofMillis(error.path("retryAfterMs").asLong()));
      case "invalid", "protocol" -> new InvalidException(message);
      case "unapplied" -> new UnappliedException(message, Result.of(reply), error);
      case "call" -> new CallException(message, service, cause, reason);
      case "ended" -> new CallException(message, null, Cause.ABANDONED, message);
      default -> new UnknownOutcomeException(message, tx, expired, error.path("keyReused").asBoolean());
    };
  }

  /** Words what the application threw for the agent. Frameworks wrap exceptions, so it looks through causes. */
  static ObjectNode worded(Throwable thrown) {
    ObjectNode error = JsonNodeFactory.instance.objectNode();
    for (Throwable t : causes(thrown)) {
      if (t instanceof CallException call) {
        error.put("message", shorten(call.getMessage())); // a step that timed out has no reason of the service's
        return error.put("kind", "call").put("cause", call.why().toString()).put("service", call.service()).put("reason", shorten(call.reason()));
      } else if (t instanceof DeclineException || t instanceof ConflictException) {
        return error.put("cause", t instanceof DeclineException ? "declined" : "conflict").put("reason", shorten(t.getMessage()));
      }
    }
    return error.put("reason", shorten(thrown.toString()));
  }

  /** Reports whether the agent would be told that the application has said no. */
  static boolean declines(Throwable thrown) {
    ObjectNode error = worded(thrown);
    return !error.has("kind") && error.path("cause").asText().equals("declined");
  }

  /** Logs what a handler threw, unless it is a decline or a conflict, which are routine. */
  static void log(String what, Throwable thrown) {
    boolean routine = causes(thrown).stream().anyMatch(t -> t instanceof DeclineException || t instanceof ConflictException
        || t instanceof SQLException e && ("55P03".equals(e.getSQLState()) || "40P01".equals(e.getSQLState())));
    Keelwright.LOG.log(routine ? Level.DEBUG : Level.WARNING, what + " failed", thrown);
  }

  private static List<Throwable> causes(Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSES).toList();
  }

  static String shorten(String text) {
    return text == null || text.length() <= MAX_REASON_CHARS ? text : text.substring(0, MAX_REASON_CHARS);
  }
}
