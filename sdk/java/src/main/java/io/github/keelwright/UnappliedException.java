package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** The transaction <b>has committed</b>, but some services did not confirm that, or give their results, in time. */
public final class UnappliedException extends KeelwrightException {
  private static final long serialVersionUID = 1;

  private final transient Result result;
  private final List<String> services;
  private final boolean expired;
  private final boolean lost;
  private final boolean cannotTell;

  UnappliedException(String message, Result result, JsonNode error) {
    super(message);
    this.result = result;
    this.services = Link.strings(error.path("services"));
    this.expired = error.path("expired").asBoolean();
    this.lost = error.path("lost").asBoolean();
    this.cannotTell = error.path("cannotTell").asBoolean();
  }

  /** Returns the transaction's id, and the results that did arrive. */
  public Result result() {
    return result;
  }

  /** Returns the services to pass to {@link Keelwright#await}. */
  public List<String> services() {
    return services;
  }

  /** Reports whether their results are no longer kept. */
  public boolean expired() {
    return expired;
  }

  /** Reports whether each of those services has none of the changes. Then make them again in those alone. */
  public boolean lost() {
    return lost;
  }

  /** Reports whether one of them may or may not have the changes. Look at its data before you make them again. */
  public boolean cannotTell() {
    return cannotTell;
  }
}
