package io.github.keelwright;

import jakarta.servlet.Filter;
import jakarta.servlet.MultipartConfigElement;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.catalina.Context;
import org.apache.catalina.LifecycleException;
import org.apache.catalina.Wrapper;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.modeler.Registry;

/** A Tomcat on the loopback address, with its routes behind Keelwright's filter and any others. */
public final class WebServer {
  public interface Routes {
    void serve(HttpServletRequest request, HttpServletResponse response) throws Exception;
  }

  private final Tomcat tomcat = new Tomcat();

  public WebServer(Keelwright keelwright, Path scratch, int port, Routes routes, Filter... filters) throws IOException, LifecycleException {
    Registry.disableRegistry(); // which shortens its start
    tomcat.setSilent(true);
    tomcat.setBaseDir(Files.createTempDirectory(scratch, "tomcat").toString());
    tomcat.setPort(port);
    tomcat.getConnector().setProperty("address", "127.0.0.1");
    Context context = tomcat.addContext("", null);
    HttpServlet all = new HttpServlet() {
      private static final long serialVersionUID = 1;

      @Override
      protected void service(HttpServletRequest request, HttpServletResponse response) throws ServletException {
        try {
          routes.serve(request, response);
        } catch (Exception e) {
          throw new ServletException(e);
        }
      }
    };
    Tomcat.addServlet(context, "without parts", all).addMapping("/without-parts");
    Wrapper servlet = Tomcat.addServlet(context, "routes", all);
    servlet.setAsyncSupported(true);
    servlet.setMultipartConfigElement(new MultipartConfigElement(""));
    servlet.addMapping("/");

    context.addServletContainerInitializer((classes, application) -> {
      for (Filter filter : filters) {
        application.addFilter(filter.toString(), filter).addMappingForUrlPatterns(null, true, "/*");
      }
      KeelwrightFilter.install(application, keelwright);
    }, null);
    tomcat.start();
  }

  /** Waits a moment for the requests in progress, and stops. */
  public void stop() throws LifecycleException {
    tomcat.stop();
  }

  URI uri(String target) {
    return URI.create("http://127.0.0.1:" + tomcat.getConnector().getLocalPort() + target);
  }
}
