package io.github.keelwright;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What makes a ticket good for one body: a salt, the body's length, and a hash of the salt and the body. */
record Seal(String salt, long length, String hash) {
  static final String HEADER = "Keelwright-Seal";

  private static final Pattern FORM = Pattern.compile("([0-9A-Za-z]{16,64}) ([0-9]{1,15}) ([0-9a-f]{64})");

  static Seal of(byte[] body) {
    return of(UUID.randomUUID().toString().replace("-", ""), body);
  }

  static Seal of(String salt, byte[] body) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      digest.update(salt.getBytes(US_ASCII));
      return new Seal(salt, body.length, HexFormat.of().formatHex(digest.digest(body)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }

  /** Returns null if the header is missing, or is no seal. */
  static Seal parse(String header) {
    Matcher fields = FORM.matcher(String.valueOf(header));
    return fields.matches() ? new Seal(fields.group(1), Long.parseLong(fields.group(2)), fields.group(3)) : null;
  }

  @Override
  public String toString() {
    return salt + " " + length + " " + hash;
  }
}
