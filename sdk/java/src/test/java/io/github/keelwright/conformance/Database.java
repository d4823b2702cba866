package io.github.keelwright.conformance;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.sql.DataSource;

/** The application's own pool, of connections to a private server that listens only on a Unix socket. */
final class Database {
  private Database() {}

  /** Takes a connection string in either of libpq's forms. */
  static DataSource pool(String source, int connections) {
    var pool = new HikariConfig();
    pool.setJdbcUrl("jdbc:postgresql://127.0.0.1/" + parameter(source, "dbname", "postgres") + "?sslmode=disable&gssEncMode=disable");
    pool.setUsername(parameter(source, "user", "postgres"));
    pool.addDataSourceProperty("currentSchema", parameter(source, "search_path", "public"));
    pool.addDataSourceProperty("socketFactory", UnixSockets.class.getName());
    pool.addDataSourceProperty("socketFactoryArg", parameter(source, "host", "") + "/.s.PGSQL.5432");
    pool.setMinimumIdle(1);
    pool.setMaximumPoolSize(connections);
    pool.setInitializationFailTimeout(-1); // it connects in the background, since the server may be down
    return new HikariDataSource(pool);
  }

  private static String parameter(String source, String name, String otherwise) {
    Matcher found = Pattern.compile("\\b" + name + "=([^ &]+)").matcher(source);
    return found.find() ? found.group(1) : otherwise;
  }
}
