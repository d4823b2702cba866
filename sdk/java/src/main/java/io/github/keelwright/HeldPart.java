package io.github.keelwright;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.Part;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.Charset;
import java.nio.charset.UnsupportedCharsetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One part of a {@link HeldRequest}, as RFC 7578 has them. Containers mend a malformed part each in its own way, so it is refused. */
final class HeldPart implements Part {
  static final String FORM_DATA = "multipart/form-data";

  private static final String TOKEN = "[\\w!#$%&'*+.^`|~-]+";

  private static final Pattern HEADER = Pattern.compile("(" + TOKEN + "):([^\\x00-\\x08\\x0A-\\x1F]*)");

  /** The next parameter of a header, whose value may be in quotes. */
  private static final Pattern PARAMETER =
      Pattern.compile("\\G *; *(" + TOKEN + ")=(?:\"((?:[^\"\\\\]|\\\\.)*+)\"|([^;,\"\\\\\\s]+))");

  /** An encoded word of RFC 2047, in which Spring can send a file's name, and any space that parts it from the next. */
  private static final Pattern WORD =
      Pattern.compile("(?<!\\S)=\\?([\\w-]+)\\?(?:B\\?((?:[\\p{Alnum}+/]{4})*+(?:[\\p{Alnum}+/]{3}=|[\\p{Alnum}+/]{2}==)?)"
          + "|Q\\?((?:[!-<>@-~]|=\\p{XDigit}{2})*+))\\?=(?:\\s+(?==\\?)|(?!\\S))");

  /** A value of RFC 8187, as in UTF-8''caf%C3%A9. */
  private static final Pattern EXTENDED = Pattern.compile("([\\w-]+)'[\\w-]*'((?:[\\w!#$&+.^`|~-]|%\\p{XDigit}{2})*+)");

  /** Takes one character for each byte. */
  interface Decoder {
    String decode(String bytes) throws IOException;
  }

  private final ServletContext application;
  private final Map<String, List<String>> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final byte[] content;
  private final String name;
  private final String fileName;

  private HeldPart(ServletContext application, String head, byte[] content) throws IOException {
    this.application = application;
    this.content = content;
    for (String line : head.replaceAll("\r\n[ \t]+", " ").split("\r\n", -1)) {
      Matcher header = HEADER.matcher(line);
      require(header.matches(), "a part has a malformed header");
      headers.computeIfAbsent(header.group(1), key -> new ArrayList<>()).add(header.group(2).trim());
    }
    String disposition = String.valueOf(getHeader("Content-Disposition"));
    require(getHeaders("Content-Disposition").size() == 1 && disposition.matches("(?is)form-data *;.*"), "each part must be form-data");
    require(!String.valueOf(getContentType()).matches("(?is)multipart/.*"), "a part has parts of its own");
    Map<String, String> parameters = parameters(disposition);
    String plainName = parameters.getOrDefault("name", "");
    require(!parameters.containsKey("name*") && !plainName.contains("\\"), "a part's name is escaped");
    name = withWordsDecoded(plainName);
    require(!name.isEmpty(), "a part has no name");
    fileName = fileName(parameters);
  }

  private static void require(boolean holds, String otherwise) throws IOException {
    if (!holds) {
      throw new IOException(otherwise);
    }
  }

  /** Splits a request's body. The decoder is for the parts' headers. */
  static List<Part> parse(ServletRequest request, byte[] body, Decoder decoder) throws IOException {
    if (body.length == 0) {
      return List.of();
    }
    String boundary = parameters(request.getContentType()).getOrDefault("boundary", "");
    require(boundary.matches("[ -\\[\\]-~]*[!-\\[\\]-~]") && !boundary.contains("=?"), "its type names no plain boundary");
    String text = "\r\n" + new String(body, ISO_8859_1); // which has one character for each byte
    String[] pieces = text.split(Pattern.quote("\r\n--" + boundary), -1);
    require(!pieces[0].contains("--" + boundary), "its first boundary does not begin a line");
    var parts = new ArrayList<Part>();
    for (int i = 1; i < pieces.length; i++) {
      if (pieces[i].startsWith("--")) {
        return List.copyOf(parts);
      }
      String[] halves = pieces[i].split("\r\n\r\n", 2);
      require(halves.length == 2 && halves[0].startsWith("\r\n"), "a part's headers do not follow its boundary, or do not end");
      parts.add(new HeldPart(request.getServletContext(), decoder.decode(halves[0].substring(2)), halves[1].getBytes(ISO_8859_1)));
    }
    throw new IOException("its parts do not end with the boundary that its type names");
  }

  /** Returns the values in their order, with their backslashes. */
  private static Map<String, String> parameters(String header) throws IOException {
    var all = new LinkedHashMap<String, String>();
    String rest = header.replaceFirst("[^;]*", "");
    int end = 0;
    for (Matcher found = PARAMETER.matcher(rest); found.find(); end = found.end()) {
      String value = found.group(2) == null ? found.group(3) : found.group(2);
      require(all.put(found.group(1).toLowerCase(Locale.ROOT), value) == null, "a header has a parameter twice");
    }
    require(rest.substring(end).matches(" *;? *"), "a header has a malformed parameter");
    return all;
  }

  private static String fileName(Map<String, String> parameters) throws IOException {
    String plain = parameters.get("filename");
    if (parameters.containsKey("filename*")) {
      Matcher extended = EXTENDED.matcher(parameters.get("filename*"));
      List<String> order = List.copyOf(parameters.keySet());
      require(extended.matches() && order.indexOf("filename") < order.indexOf("filename*"), "filename* is malformed, or comes before filename");
      plain = URLDecoder.decode(extended.group(2).replace("+", "%2B"), Charset.forName(extended.group(1)));
      require(!plain.contains("\\"), "filename* has a backslash");
      return plain.trim();
    }
    return plain == null ? null : withWordsDecoded(plain).replaceAll("\\\\(.)", "$1");
  }

  private static String withWordsDecoded(String value) throws IOException {
    require(!Pattern.compile("(?<!\\S)=\\?").matcher(WORD.matcher(value).replaceAll("")).find(), "a name has a malformed encoded word");
    try {
      return WORD.matcher(value).replaceAll(HeldPart::decode).trim();
    } catch (UnsupportedCharsetException notAWord) {
      return value.trim();
    }
  }

  private static String decode(MatchResult word) {
    Charset charset = Charset.forName(word.group(1));
    String bytes = word.group(2) != null
        ? new String(Base64.getDecoder().decode(word.group(2)), ISO_8859_1)
        : URLDecoder.decode(word.group(3).replace("%", "%25").replace("+", "%2B").replace('_', ' ').replace('=', '%'), ISO_8859_1);
    return Matcher.quoteReplacement(new String(bytes.getBytes(ISO_8859_1), charset));
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public String getSubmittedFileName() {
    return fileName;
  }

  /** A relative name is in the application's temporary directory, which is a container's default too. */
  @Override
  public void write(String fileName) throws IOException {
    Path directory = application.getAttribute(ServletContext.TEMPDIR) instanceof File own ? own.toPath() : Path.of("");
    Files.write(directory.resolve(fileName), content);
  }

  @Override
  public String getHeader(String name) {
    return headers.containsKey(name) ? headers.get(name).get(0) : null;
  }

  @Override
  public Collection<String> getHeaders(String name) {
    return List.copyOf(headers.getOrDefault(name, List.of()));
  }

  @Override public Collection<String> getHeaderNames() { return List.copyOf(headers.keySet()); }
  @Override public String getContentType() { return getHeader("Content-Type"); }
  @Override public InputStream getInputStream() { return new ByteArrayInputStream(content); }
  @Override public long getSize() { return content.length; }
  @Override public void delete() {} // it is in no file
}
