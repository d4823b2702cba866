package io.github.keelwright;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.lang.reflect.Proxy;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.JdbcTemplate;

/** A joined call reads a form as Tomcat does, or is refused. Each body here has one character for each byte. */
class FormsTest {
  private static final String FORM = "application/x-www-form-urlencoded";
  private static final String PARTS = "multipart/form-data; boundary=b";
  private static final String REFUSED = "refused";
  private static final HttpClient HTTP = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static Keelwright desk;
  private static Keelwright billing;
  private static WebServer server;

  /** The path says who reads the body, and the query what the handler does first. */
  @BeforeAll
  static void start() throws Exception {
    desk = Cluster.connect("desk");
    billing = Cluster.connect("billing");
    var jdbc = new JdbcTemplate(billing.lend(Cluster.database("billing")));
    server = new WebServer(billing, Cluster.DIR, 0, (request, response) -> {
      String path = request.getRequestURI();
      String read;
      if (path.equals("/joined")) {
        read = Scope.join(() -> {
          String seen = describe(request);
          jdbc.update("INSERT INTO notes VALUES (?)", seen);
          return seen;
        });
      } else if (path.equals("/tomcat")) {
        read = describe(request);
      } else {
        read = describe(new HeldRequest(path.equals("/held") ? request : new OfAnotherContainer(request), request.getInputStream().readAllBytes()));
      }
      response.setContentType("text/plain; charset=utf-8");
      response.getWriter().print(read);
    });
  }

  @AfterAll
  static void close() {
    desk.close();
    billing.close();
  }

  /** Stands for a container that takes no encoding once its stream has been taken. */
  private static final class OfAnotherContainer extends HttpServletRequestWrapper {
    OfAnotherContainer(HttpServletRequest request) {
      super(request);
    }

    @Override
    public void setCharacterEncoding(String encoding) {}

    @Override
    public ServletContext getServletContext() {
      return (ServletContext) Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ServletContext.class},
          (self, method, args) -> method.getName().equals("getServerInfo") ? "another/1.0" : null);
    }
  }

  /** It goes on after an error, as careless code would. */
  private static String describe(HttpServletRequest request) {
    var seen = new ArrayList<Object>();
    boolean hasParts = request.getContentType().startsWith("multipart");
    try {
      switch (String.valueOf(request.getQueryString())) {
        case "utf8" -> request.setCharacterEncoding("UTF-8");
        case "stream" -> request.getInputStream();
        case "late" -> {
          seen.add(hasParts ? request.getParts().size() : request.getParameterMap().size());
          request.setCharacterEncoding("UTF-8");
        }
        default -> {}
      }
      new TreeMap<>(request.getParameterMap()).forEach((name, values) -> seen.add(name + List.of(values)));
      if (hasParts) {
        for (var part : request.getParts()) {
          seen.add(Arrays.asList(part.getName(), part.getSubmittedFileName(), part.getContentType(),
              new String(part.getInputStream().readAllBytes(), ISO_8859_1)));
        }
      }
    } catch (Exception e) {
      return REFUSED;
    }
    return seen.toString();
  }

  private static HttpRequest post(String target, String type, String body) {
    return HttpRequest.newBuilder(server.uri(target)).header("Content-Type", type).POST(BodyPublishers.ofString(body, ISO_8859_1)).build();
  }

  private static String read(String target, String type, String body) throws Exception {
    return HTTP.send(post(target, type, body), BodyHandlers.ofString()).body();
  }

  private static String escaped(String text, String charset) {
    var out = new StringBuilder();
    for (byte b : text.getBytes(Charset.forName(charset))) {
      out.append(b > 0 && (Character.isLetterOrDigit(b) || b == '_') ? Character.toString(b) : String.format("%%%02X", b));
    }
    return out.toString();
  }

  private static String part(String disposition, String content) {
    return "--b\r\nContent-Disposition: " + disposition + "\r\n\r\n" + content + "\r\n";
  }

  private static void join(String type, String body) {
    desk.run(t -> new KeelwrightHttpClient("billing", HTTP).send(post("/joined", type, body), BodyHandlers.discarding()));
  }

  @Test
  void aFormCommitsTheTextThatWasSentInAnyCharset() {
    for (String[] form : new String[][] {{"UTF-8", "ヤマダ"}, {"Shift_JIS", "ヤマダ"}, {"Big5", "陳大文"}, {"GBK", "張偉國華"}, {"UTF-16", "é"}}) {
      join(FORM + "; charset=" + form[0], escaped("name", form[0]) + "=" + escaped(form[1], form[0]));
      assertEquals(List.of("[name[" + form[1] + "]]"), Cluster.takeNotes("billing"), form[0]);
    }
  }

  @Test
  void aFormThatIsRefusedAbortsThoughItsErrorIsIgnored() {
    join(PARTS, part("form-data; name=name", "x") + "--b--"); // a control
    assertEquals(1, Cluster.takeNotes("billing").size());
    for (String disposition : List.of("form-data; name*=UTF-8''name", "attachment; name=name", "form-data; name=name; filename")) {
      assertThrows(AbortedException.class, () -> join(PARTS, part(disposition, "x") + "--b--"), disposition);
    }
    assertThrows(AbortedException.class, () -> join(FORM, "name=x&other=%z"));
    assertEquals(List.of(), Cluster.takeNotes("billing"));
  }

  @Test
  void anotherContainerKeepsTheEncodingAndGuessesNone() throws Exception {
    assertEquals("[name[é], utf8[]]", read("/another?utf8", FORM, "name=%C3%A9"));
    assertEquals("[name[e]]", read("/another", FORM, "name=e"));
    assertEquals(REFUSED, read("/another", FORM, "name=%C3%A9"));
    assertEquals(REFUSED, read("/another", PARTS, part("form-data; name=name", "Ã©") + "--b--"));
  }

  @Test
  void aDamagedFormIsReadAsTomcatReadsItOrIsRefused() throws Exception {
    String[][] forms = {
        {FORM, "a=1&b=%C3%A9+%26&a=2&c&d=&%83_=%83%84%83%7D%83_&e=Ã©"},
        {PARTS, part("form-data; name=\"a\"", "Ã©") + part("form-data; name=b; filename=\"c\\\"Ã©.txt\"\r\nContent-Type: text/csv", "1\r\n2") + "--b--\r\n"},
        {PARTS, "before\r\n" + part("form-data; name=a; filename=\"=?UTF-8?Q?=C3=A9?=\"; filename*=UTF-8''%C3%A9", "") + "--b--"},
        {PARTS, part("form-data; name=\"=?UTF-8?B?w6k=?= x\"\r\nContent-Type: text/plain; charset=UTF-8", "Ã©") + "--b--"}};
    String[] charsets = {"", "", "; charset=UTF-8", "; charset=Shift_JIS", "; charset=UTF-16", "; charset=ISO-2022-JP", "; charset=none"};
    String[] firsts = {"", "", "?utf8", "?stream", "?late"};
    String[] scraps = {"", "", "\r\n", "\r", "\n", " ", "\t", ";", ",", "=", "\"", "\\", "*", "'", "%", "+", "&", "-", "--b", "\r\n--b", "\u0083", "\0", "X", "_",
        "; name=z", "; filename=\"\"", "; NAME=\"\"", "=?", "?=", "\r\nContent-Type: multipart/mixed; boundary=c", "\r\nContent-Disposition: form-data; name=y"};
    var random = new Random(1);
    int rounds = Integer.getInteger("forms", 1500);
    int alike = 0;
    var different = new ArrayList<String>();
    for (int i = 0; i < rounds; i++) {
      String[] form = forms[random.nextInt(forms.length)];
      String type = form[0] + charsets[random.nextInt(charsets.length)];
      String first = firsts[random.nextInt(firsts.length)];
      var body = new StringBuilder(form[1]);
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        int at = random.nextInt(body.length());
        body.replace(at, at + random.nextInt(3), scraps[random.nextInt(scraps.length)]);
      }
      String got = read("/held" + first, type, body.toString());
      String want = got.equals(REFUSED) ? null : read("/tomcat" + first, type, body.toString());
      if (got.equals(want)) {
        alike++;
      } else if (want != null) {
        different.add((first + " " + type + " " + body + " gives " + got + ", and not " + want).replace("\r", "\\r").replace("\n", "\\n") + "\n");
      }
    }
    assertEquals(List.of(), different.subList(0, Math.min(different.size(), 12)), different.size() + " forms were read differently");
    assertTrue(alike > rounds / 3, "only " + alike + " forms were read at all");
  }
}
