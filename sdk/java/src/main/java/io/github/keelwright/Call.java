package io.github.keelwright;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/** An outgoing HTTP call that joins a transaction. Once it is begun, the scope cannot commit without its receipts. */
final class Call {
  static final String TICKET = "Keelwright-Ticket";
  static final String RECEIPTS = "Keelwright-Receipts";
  static final String LENGTH = "Keelwright-Length";
  static final String REFUSAL = "Keelwright-Refusal";

  /** How much of a response with no receipts goes into the error. */
  static final int DETAIL_BYTES = 512;

  /** Whether the application gets its reply. That of a call in the background must be asked for. */
  volatile boolean taken = true;

  private final Scope scope;
  private final String service;
  private final String method;
  private final URI uri;
  private final String pathAndQuery;
  private JsonNode begun;
  private JsonNode next; // says where the next try goes

  /** Refuses an ordinary call with a key. It would reach the first shard, which would answer as if the key had no rows. */
  static void checkOrdinary(String service) {
    if (service.contains("#")) {
      throw new IllegalStateException("nothing was sent, since only a call in a transaction finds the shard of its key: make it inside run, or give it no key");
    }
  }

  Call(Scope scope, String service, String method, URI uri) {
    URI sent = URI.create(uri.toASCIIString());
    String path = sent.getRawPath() == null || sent.getRawPath().isEmpty() ? "/" : sent.getRawPath();
    String query = sent.getRawQuery() == null || sent.getRawQuery().isEmpty() ? "" : "?" + sent.getRawQuery();
    this.scope = scope;
    this.service = service;
    this.method = method;
    this.uri = uri;
    this.pathAndQuery = path + query;
  }

  /** Gets a ticket for the call's body. */
  void begin(byte[] body) {
    ObjectNode call = Link.message("call").put("service", service).put("request", method + " " + pathAndQuery);
    begun = scope.ask(call.put("seal", Seal.of(body).toString()), service);
    next = begun;
    scope.sent.add(this, service, method, uri, body);
  }

  /** Returns where the next try goes, which for a service with shards the agent may say. */
  URI target(URI given) {
    return next.has("host") ? URI.create(given.getScheme() + "://" + next.get("host").asText() + pathAndQuery) : given;
  }

  void addHeaders(BiConsumer<String, String> header) {
    scope.unanswered.put(this, service);
    (next.has("headers") ? next : begun).path("headers").fields().forEachRemaining(field -> header.accept(field.getKey(), field.getValue().asText()));
  }

  /** Fails unless a cut in a reply's body would have shown. Where it may be HTTP/2, which needs no chunks, the service's own count decides. */
  static void checkWhole(String method, boolean knownHttp1, int read, IntSupplier status, UnaryOperator<String> header) throws IOException {
    boolean http1 = knownHttp1 || "close".equalsIgnoreCase(header.apply("Connection"));
    boolean framed = header.apply("Content-Length") != null || header.apply("Transfer-Encoding") != null;
    boolean counted = !http1 && String.valueOf(read).equals(header.apply(LENGTH));
    if (!framed && !counted && !method.equals("HEAD") && status.getAsInt() != 204 && status.getAsInt() != 304) {
      throw new IOException("its reply ended only with the connection, so it may have been cut: have the proxy keep Content-Length, or use chunks");
    }
  }

  /** Reports a response with receipts. If they say that the handler failed, or its status is a server error, the agent will abort the try. */
  void received(String receipts, int status) {
    scope.unanswered.remove(this);
    tell(called().put("receipts", receipts).put("status", status));
  }

  /** Reports a response with no receipts, or no response, whose status is 0. It returns only if the request should be sent again. */
  void missed(int status, String refusal, String detail) {
    if (refusal != null) {
      scope.unanswered.remove(this);
    }
    next = tell(called().put("status", status).put("refusal", refusal).put("detail", KeelwrightException.shorten(detail)));
    if (!next.path("again").asBoolean()) {
      throw scope.fail(new CallException(service, Cause.FAILED, detail));
    }
  }

  /** Fails the scope for a call that could not be begun, and of which the agent therefore never hears. */
  RuntimeException unsent(Exception cause) {
    var e = new CallException(service, Cause.FAILED, "its body could not be read: " + cause);
    e.initCause(cause);
    return scope.fail(e);
  }

  /**
   * Reports that no response came. It returns only if the request should be sent again, since no connection could be made.
   * An HTTP client may repeat an idempotent method by itself (RFC 9110), so one of those may have been sent before that.
   */
  void failedToSend(Exception cause) {
    if (!(cause instanceof ConnectException) || !(method.equals("POST") || method.equals("PATCH"))) {
      throw failed(cause);
    }
    try {
      missed(0, "unsent", cause.toString());
    } catch (KeelwrightException e) {
      e.initCause(cause);
      throw e;
    }
  }

  /** Reports that sending failed, and returns the exception for the application. */
  RuntimeException failed(Exception cause) {
    try {
      missed(0, null, cause.toString());
    } catch (KeelwrightException e) {
      e.initCause(cause);
      return e;
    }
    return scope.fail(new CallException(service, Cause.FAILED, cause.toString()));
  }

  /** A call that has outlasted its scope must not count. But the function is tried again only if the agent hears the call's answer. */
  private JsonNode tell(ObjectNode called) {
    try {
      return scope.ask(called, service);
    } catch (CallException e) {
      if (scope.hasEnded()) {
        called.put("scope", scope.token).putObject("error").put("reason", "its caller has returned");
        scope.link.sendUnheeded(called);
      }
      throw e;
    }
  }

  private ObjectNode called() {
    return Link.message("called").put("call", begun.get("call").asLong());
  }
}
