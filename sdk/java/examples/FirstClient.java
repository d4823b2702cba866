import io.github.keelwright.*;

public class FirstClient {
  public static void main(String[] args) throws Exception {
    try (var keelwright = Keelwright.connect()) {
      var options = new Options().withKey("vessel", args[0]).withReadYourWrites();
      Result result = keelwright.exec(options, new Op("vessel", "3"), new Op("yard", "3"));
      System.out.println("booked; the vessel has " + result.text("vessel") + " slots left");
    } catch (AbortedException e) {
      System.out.println("not booked: " + e.service() + ": " + e.reason());
    }
  }
}
