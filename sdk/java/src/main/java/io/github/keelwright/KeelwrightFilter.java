package io.github.keelwright;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.FilterRegistration;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletRequestEvent;
import jakarta.servlet.ServletRequestListener;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.Collections;
import java.util.Enumeration;

/**
 * Has a request that carries a Keelwright ticket join its caller's transaction. Any other request is
 * handled as before.
 *
 * <p>A joined request runs in a {@link Scope}, and cannot be asynchronous. Its response is held in
 * memory until the handler returns. An exception that gets this far discards the service's work. A
 * {@link DeclineException} is answered with status 409 and its reason, and the caller decides what to do.
 * Any other is answered with status 500, and aborts the try. So does a status of 408, or of 500 or more.
 */
public final class KeelwrightFilter extends HttpFilter {
  private final transient Agent agent;

  private KeelwrightFilter(Keelwright keelwright) {
    this.agent = keelwright.agent;
  }

  /**
   * Adds the filter to an application that is starting, ahead of those that it declares. If another is still in front,
   * its statements and calls for a joined request fail, since no abort would undo them.
   *
   * @param keelwright a connection to an agent that has {@code --service} and {@code --postgres}
   */
  public static void install(ServletContext context, Keelwright keelwright) {
    FilterRegistration.Dynamic filter = context.addFilter("keelwright", new KeelwrightFilter(keelwright));
    filter.setAsyncSupported(true);
    filter.addMappingForUrlPatterns(null, false, "/*");
    context.addListener(new ServletRequestListener() { // the container calls it before any filter
      @Override
      public void requestInitialized(ServletRequestEvent event) {
        boolean ticketed = event.getServletRequest() instanceof HttpServletRequest request && request.getHeader(Call.TICKET) != null;
        Scope.enter(ticketed ? Scope.UNJOINED : null);
      }

      @Override
      public void requestDestroyed(ServletRequestEvent event) {
        Scope.enter(null);
      }
    });
  }

  @Override
  protected void doFilter(HttpServletRequest request, HttpServletResponse response, FilterChain chain) throws IOException, ServletException {
    String ticket = request.getHeader(Call.TICKET);
    if (ticket == null || request.getDispatcherType() != DispatcherType.REQUEST) { // an error page sees the ticket again
      chain.doFilter(request, response);
      return;
    }
    Answer answer;
    try {
      answer = join(ticket, request, response, chain);
    } catch (IOException | KeelwrightException e) {
      answer = unavailable(response, e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      answer = unavailable(response, "the service's thread was interrupted");
    }
    answer.send();
  }

  /** What remains to be sent. Its IOException concerns the caller, where that of {@link #join} concerns the agent. */
  private interface Answer {
    void send() throws IOException;
  }

  private Answer join(String ticket, HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, InterruptedException {
    Link link = agent.link();
    String target = request.getRequestURI() + (request.getQueryString() == null ? "" : "?" + request.getQueryString());
    JsonNode joined = link.ask(Link.message("join").put("ticket", ticket).put("request", request.getMethod() + " " + target));
    if (!joined.has("scope")) {
      setHeaders(response, joined);
      return text(response, joined.get("status").asInt(), joined.path("body").asText());
    }

    var scope = new Scope(agent, link, joined, TraceContext.orNull(request.getHeader("traceparent"), request.getHeader("tracestate")));
    var held = new HeldResponse(response);
    ObjectNode end = Link.message("end");
    Throwable thrown = scope.attempt(unused -> chain.doFilter(new JoinedRequest(request), held), end);
    JsonNode ended = link.ask(scope.complete(end.put("status", held.worstStatus()), thrown));
    if (thrown == null) {
      setHeaders(response, ended);
      return held::release;
    }
    // It is not thrown on, since the container would drop the receipts, which tell the caller whether to try again.
    KeelwrightException.log("a joined request for " + request.getRequestURI(), thrown);
    response.reset();
    setHeaders(response, ended);
    if (end.at("/error/cause").asText().equals("declined")) {
      return text(response, HttpServletResponse.SC_CONFLICT, end.at("/error/reason").asText());
    }
    return text(response, HttpServletResponse.SC_INTERNAL_SERVER_ERROR, "the handler failed\n");
  }

  private static Answer unavailable(HttpServletResponse response, String why) {
    response.reset();
    response.setHeader(Call.REFUSAL, "unavailable");
    return text(response, HttpServletResponse.SC_SERVICE_UNAVAILABLE, why + "\n");
  }

  private static Answer text(HttpServletResponse response, int status, String body) {
    response.setStatus(status);
    response.setContentType("text/plain; charset=utf-8");
    byte[] bytes = body.getBytes(UTF_8);
    response.setContentLength(bytes.length);
    return () -> response.getOutputStream().write(bytes);
  }

  private static void setHeaders(HttpServletResponse response, JsonNode reply) {
    reply.path("headers").fields().forEachRemaining(field -> response.setHeader(field.getKey(), field.getValue().asText()));
  }

  /** Hides the ticket, and refuses to go on in another thread, which would be outside the transaction. */
  private static final class JoinedRequest extends HttpServletRequestWrapper {
    JoinedRequest(HttpServletRequest request) {
      super(request);
    }

    @Override
    public String getHeader(String name) {
      return Call.TICKET.equalsIgnoreCase(name) ? null : super.getHeader(name);
    }

    @Override
    public Enumeration<String> getHeaders(String name) {
      return Call.TICKET.equalsIgnoreCase(name) ? Collections.emptyEnumeration() : super.getHeaders(name);
    }

    @Override
    public Enumeration<String> getHeaderNames() {
      var names = Collections.list(super.getHeaderNames());
      names.removeIf(Call.TICKET::equalsIgnoreCase);
      return Collections.enumeration(names);
    }

    @Override
    public boolean isAsyncSupported() {
      return false;
    }

    @Override
    public AsyncContext startAsync() {
      var e = new IllegalStateException("a request that has joined a Keelwright transaction cannot be asynchronous");
      throw Scope.current().map(scope -> scope.fail(e)).orElse(e);
    }

    @Override
    public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
      return startAsync();
    }
  }
}
