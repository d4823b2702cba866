import io.github.keelwright.*;

public class FirstParticipant {
  public static void main(String[] args) throws Exception {
    var keelwright = Keelwright.connect();
    keelwright.serve(args[0], request -> {
      try (var db = request.connection(); var take = db.prepareStatement("UPDATE slots SET free = free - ? RETURNING free")) {
        take.setInt(1, Integer.parseInt(request.text()));
        var row = take.executeQuery();
        if (!row.next() || row.getInt("free") < 0) throw new DeclineException("sold out");
        return row.getString("free").getBytes();
      }
    });
    keelwright.awaitClose();
  }
}
