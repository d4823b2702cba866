package io.github.keelwright.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.github.keelwright.AbortedException;
import io.github.keelwright.CallException;
import io.github.keelwright.InvalidException;
import io.github.keelwright.Keelwright;
import io.github.keelwright.KeelwrightException;
import io.github.keelwright.Op;
import io.github.keelwright.Options;
import io.github.keelwright.RefusedException;
import io.github.keelwright.Result;
import io.github.keelwright.Scope;
import io.github.keelwright.TraceContext;
import io.github.keelwright.UnappliedException;
import io.github.keelwright.UnknownOutcomeException;
import io.github.keelwright.WebServer;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Locale;
import org.apache.catalina.LifecycleException;

/** The test application of {@code keelwright conform library}. It uses only the library's public interface. */
public final class Application {
  static final ObjectMapper JSON = new ObjectMapper();
  private static final int CONNECTIONS = 16;

  private final Keelwright keelwright;
  private final Script script;

  private Application(Keelwright keelwright) {
    this.keelwright = keelwright;
    this.script = new Script(keelwright.lend(Database.pool(System.getenv("KEELWRIGHT_TEST_DATABASE"), CONNECTIONS), CONNECTIONS));
  }

  public static void main(String[] args) throws Exception {
    Path socket = Path.of(args[0]);
    var keelwright = Keelwright.connect(socket, Duration.ofSeconds(30));
    var application = new Application(keelwright);
    for (String service : keelwright.services()) {
      keelwright.serve(service, request -> application.script.run(request.text()));
    }
    var server = new WebServer(keelwright, socket.getParent(), Integer.parseInt(args[1]), application::route);
    String noticeMs = System.getenv("KEELWRIGHT_TEST_NOTICE_MS");
    if (noticeMs != null) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> application.stop(server, Long.parseLong(noticeMs))));
    }
    keelwright.awaitClose();
  }

  /** Follows docs/guides/deploying.md. */
  private void stop(WebServer server, long noticeMs) {
    try (keelwright) {
      keelwright.drain();
      Thread.sleep(noticeMs);
      server.stop();
    } catch (InterruptedException | LifecycleException e) {
      throw new IllegalStateException(e);
    }
  }

  private void route(HttpServletRequest request, HttpServletResponse response) throws Exception {
    String body = new String(request.getInputStream().readAllBytes(), UTF_8);
    switch (request.getRequestURI()) {
      case "/ready" -> response.setStatus(keelwright.isReady() ? 200 : 503);
      case "/readyz" -> response.setStatus(keelwright.whyNotReady().isEmpty() ? 200 : 503);
      case "/client" -> JSON.writeValue(response.getOutputStream(), answer(JSON.readTree(body)));
      case "/script" -> Scope.join(() -> runScript(body, request.getQueryString(), response));
      default -> response.sendError(404);
    }
  }

  private void runScript(String body, String query, HttpServletResponse response) throws IOException, InterruptedException {
    try {
      response.getOutputStream().write(script.run(body));
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (query == null || !query.startsWith("failure=")) {
        throw e;
      }
      response.setStatus(Integer.parseInt(query.substring("failure=".length())));
      response.getOutputStream().write(e.toString().getBytes(UTF_8));
    }
  }

  private ObjectNode answer(JsonNode order) {
    ObjectNode answer = JSON.createObjectNode();
    Options options = options(order);
    String tx = order.path("tx").asText();
    var ops = new ArrayList<Op>();
    order.path("ops").forEach(op -> ops.add(new Op(op.path("service").asText(), op.path("payload").asText())));
    try {
      switch (order.get("op").asText()) {
        case "commit" -> answer.put("tx", keelwright.commit(options, ops.toArray(Op[]::new)));
        case "exec" -> put(answer, keelwright.exec(options, ops.toArray(Op[]::new)));
        case "run" -> put(answer, keelwright.run(options, t -> t.setResult("output", script.run(order.path("script").asText()))));
        case "lookup" -> answer.put("outcome", keelwright.lookup(options, tx).name().toLowerCase(Locale.ROOT));
        case "await" -> put(answer, keelwright.await(options, tx, JSON.convertValue(order.get("services"), String[].class)));
        default -> throw new IllegalArgumentException("there is no operation " + order.get("op"));
      }
    } catch (KeelwrightException e) {
      put(answer, e);
    }
    return answer;
  }

  private static Options options(JsonNode order) {
    var options = new Options();
    if (order.has("key")) {
      options = options.withKey(order.at("/key/service").asText(), order.at("/key/key").asText());
    }
    if (order.path("readYourWrites").asBoolean()) {
      options = options.withReadYourWrites();
    }
    if (order.has("timeoutMs")) {
      options = options.withTimeout(Duration.ofMillis(order.get("timeoutMs").asLong()));
    }
    if (order.has("traceparent")) {
      options = options.withTrace(new TraceContext(order.get("traceparent").asText(), null));
    }
    return options;
  }

  private static void put(ObjectNode answer, Result result) {
    ObjectNode values = answer.put("tx", result.tx()).put("repeated", result.repeated()).putObject("values");
    result.values().keySet().forEach(name -> values.put(name, result.text(name)));
  }

  private static void put(ObjectNode answer, KeelwrightException thrown) {
    ObjectNode error = answer.putObject("error").put("message", thrown.getMessage());
    if (thrown instanceof AbortedException e) {
      error.put("kind", "aborted").put("tx", e.tx()).put("cause", e.why().toString()).put("service", e.service()).put("reason", e.reason());
    } else if (thrown instanceof RefusedException e) {
      error.put("kind", "refused").put("cause", e.why().toString()).put("service", e.service());
    } else if (thrown instanceof CallException e) {
      error.put("kind", "call").put("service", e.service());
    } else if (thrown instanceof InvalidException) {
      error.put("kind", "invalid");
    } else if (thrown instanceof UnknownOutcomeException e) {
      error.put("kind", "unknown").put("tx", e.tx());
    } else if (thrown instanceof UnappliedException e) {
      error.put("kind", "unapplied").put("tx", e.result().tx()).put("lost", e.lost()).put("cannotTell", e.cannotTell());
      put(answer, e.result());
    } else {
      throw thrown;
    }
  }
}
