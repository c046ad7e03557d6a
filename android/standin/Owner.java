import android.content.Intent;
import java.io.File;
import java.util.*;

/** Does to the phone what each line of standard input says. Its arguments are the phone's folder and its Wi-Fi address. */
public class Owner {
  static final String APP = "org.lifeboat.app";

  public static void main(String[] args) {
    Thread.setDefaultUncaughtExceptionHandler((thread, e) -> crash(e));
    File home = new File(args[0]);
    Services.install(home);
    Screens.install(home);
    Networks.install(args[1]);
    Keystore.install(new File(home, "keystore").toPath());
    Services.post(0, Linux::forbidNetlink);
    for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
      List<String> words = List.of(lines.nextLine().split(" "));
      Services.post(0, () -> act(words));
    }
    System.exit(0);
  }

  private static void act(List<String> words) throws Exception {
    switch (words.get(0)) {
      case "boot" -> Services.deliver(new Intent(null, Class.forName(APP + ".WakeReceiver")).setAction(Intent.ACTION_BOOT_COMPLETED));
      case "ring" -> Services.ring();
      case "exempt" -> Services.exempt = true;
      case "unlock", "lock" -> {
        Services.inUse = words.get(0).equals("unlock");
        Services.broadcast(Services.inUse ? Intent.ACTION_USER_PRESENT : Intent.ACTION_SCREEN_OFF);
      }
      case "plug", "unplug" -> {
        Services.plugged = words.get(0).equals("plug");
        Services.broadcast(Intent.ACTION_BATTERY_CHANGED);
      }
      case "open" -> Screens.open();
      case "close" -> Screens.close();
      case "follow" -> Screens.follow(words.get(1));
      case "scan" -> Screens.scan();
      case "photograph" -> Screens.photograph();
      case "pick" -> Screens.pick();
      case "print" -> Screens.print();
      case "save" -> Screens.save(words.get(1), words.subList(2, words.size()));
      default -> throw new AssertionError("nobody can " + words);
    }
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }

  static void crash(Throwable e) {
    e.printStackTrace();
    Calls.show("crashed", e);
    Runtime.getRuntime().halt(1);
  }
}
