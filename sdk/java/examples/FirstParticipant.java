import io.github.keelwright.*;
import org.postgresql.ds.PGSimpleDataSource;

public class FirstParticipant {
  public static void main(String[] args) throws Exception {
    var pool = new PGSimpleDataSource(); // or a well-known pool, such as HikariCP
    pool.setUrl(System.getenv("DATABASE"));
    var keelwright = Keelwright.connect();
    var database = keelwright.lend(pool);
    keelwright.serve(args[0], request -> {
      try (var db = database.getConnection(); var take = db.prepareStatement("UPDATE slots SET free = free - ? RETURNING free")) {
        take.setInt(1, Integer.parseInt(request.text()));
        var row = take.executeQuery();
        if (!row.next() || row.getInt("free") < 0) throw new DeclineException("sold out");
        return row.getString("free").getBytes();
      }
    });
    keelwright.awaitClose();
  }
}
