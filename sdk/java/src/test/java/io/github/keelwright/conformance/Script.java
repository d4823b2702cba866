package io.github.keelwright.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.github.keelwright.DeclineException;
import io.github.keelwright.KeelwrightHttpClient;
import io.github.keelwright.KeelwrightInterceptor;
import io.github.keelwright.KeelwrightTransactionManager;
import io.github.keelwright.Scope;
import io.github.keelwright.TraceContext;
import io.github.keelwright.Transaction;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.springframework.http.RequestEntity;
import org.springframework.http.MediaType;
import org.springframework.http.converter.ByteArrayHttpMessageConverter;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DataSourceTransactionManager;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.support.DefaultTransactionDefinition;
import org.springframework.web.client.RestTemplate;

/** Runs the conformance suite's scripts, with Spring's JdbcTemplate and transaction manager. */
final class Script {
  private static final String ADD = "INSERT INTO counts VALUES (?, 1) ON CONFLICT (k) DO UPDATE SET n = counts.n + 1 RETURNING n";

  /** The suite is run with each of the two HTTP clients. */
  private static final boolean REST_TEMPLATE = System.getenv("KEELWRIGHT_TEST_REST_TEMPLATE") != null;

  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final JdbcTemplate jdbc;
  private final KeelwrightTransactionManager transactions;

  Script(DataSource database) {
    jdbc = new JdbcTemplate(database);
    transactions = new KeelwrightTransactionManager(new DataSourceTransactionManager(database));
  }

  byte[] run(String script) throws IOException, InterruptedException {
    var words = new ArrayList<String>();
    run(script, words);
    words.removeIf(String::isEmpty);
    return String.join(" ", words).getBytes(UTF_8);
  }

  private void run(String script, List<String> words) throws IOException, InterruptedException {
    for (JsonNode action : Application.JSON.readTree(script)) {
      String text = action.path("text").asText();
      String inner = action.path("script").asText();
      String service = action.path("service").asText();
      switch (action.get("do").asText()) {
        case "echo" -> words.add(text);
        case "add" -> words.add(jdbc.queryForObject(ADD, String.class, text));
        case "sql" -> jdbc.execute(text);
        case "outside" -> Scope.outside(() -> jdbc.execute(text)); // for verify/e2e/languages
        case "value" -> words.add(jdbc.queryForObject(text, String.class));
        case "idle" -> Scope.mayDoNothing();
        case "commit" -> inTransaction(inner, words, true);
        case "rollback" -> inTransaction(inner, words, false);
        case "try" -> {
          try {
            run(inner, words);
          } catch (IOException | RuntimeException e) {
            words.add("caught");
          }
        }
        case "step" -> words.add(((Transaction) Scope.current().orElseThrow()).step(service, inner));
        case "call" -> words.add(call(service, URI.create(action.get("url").asText()), inner));
        case "client" -> words.add(Scope.current().flatMap(Scope::client).orElse(""));
        case "trace" -> words.add(Scope.current().flatMap(Scope::trace).map(TraceContext::traceparent).orElse(""));
        case "sleep" -> Thread.sleep(action.get("ms").asLong());
        case "decline" -> throw new DeclineException(text);
        case "fail" -> throw new IOException(text);
        default -> throw new IllegalArgumentException("there is no action " + action);
      }
    }
  }

  private void inTransaction(String script, List<String> words, boolean commit) throws IOException, InterruptedException {
    TransactionStatus status = transactions.getTransaction(new DefaultTransactionDefinition());
    try {
      run(script, words);
      if (commit) {
        transactions.commit(status);
      }
    } finally {
      if (!status.isCompleted()) {
        transactions.rollback(status);
      }
    }
  }

  private String call(String service, URI url, String script) throws IOException, InterruptedException {
    if (REST_TEMPLATE) {
      var rest = new RestTemplate(List.of(new ByteArrayHttpMessageConverter()));
      rest.getInterceptors().add(new KeelwrightInterceptor(service));
      var request = RequestEntity.post(url).contentType(MediaType.APPLICATION_JSON).body(script.getBytes(UTF_8));
      byte[] body = rest.exchange(request, byte[].class).getBody();
      return body == null ? "" : new String(body, UTF_8);
    }
    var request = HttpRequest.newBuilder(url).header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofString(script));
    var response = new KeelwrightHttpClient(service, http).send(request.build(), HttpResponse.BodyHandlers.ofString(UTF_8));
    if (response.statusCode() != 200) {
      throw new IOException("status " + response.statusCode() + ": " + response.body());
    }
    return response.body();
  }
}
