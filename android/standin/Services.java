import android.app.*;
import android.content.*;
import android.content.pm.ApplicationInfo;
import android.net.wifi.WifiManager;
import android.os.PowerManager;
import java.io.File;
import java.util.*;
import java.util.concurrent.*;

/** The main thread, intents, the service's life, locks and alarms. */
class Services extends Calls {
  interface Task {
    void run() throws Throwable;
  }

  static final ScheduledExecutorService mainThread = Executors.newSingleThreadScheduledExecutor();
  static boolean exempt, inUse, plugged;
  static BroadcastReceiver receiver;
  private static Service service;
  private static boolean inForeground;
  private static Object channel;
  private static Future<?> alarm;
  private static Intent alarmIntent;

  static Future<?> post(long delayMs, Task task) {
    return mainThread.schedule(() -> {
      try {
        task.run();
      } catch (Throwable e) {
        Owner.crash(e);
      }
    }, delayMs, TimeUnit.MILLISECONDS);
  }

  static void install(File home) {
    context(home);
    intents();
    foreground();
    power();
  }

  private static void context(File home) {
    gives("Context.getSystemService", (self, args) -> make((Class<?>) args[0], null));
    gives("Context.getString", (self, args) -> resourceName("string", args[0]));
    gives("ContextWrapper.getApplicationContext", (self, args) -> make(Application.class, null));
    gives("ContextWrapper.getPackageName", (self, args) -> Owner.APP);
    gives("ContextWrapper.getNoBackupFilesDir", (self, args) -> folder(home, "no_backup"));
    gives("ContextWrapper.getCacheDir", (self, args) -> folder(home, "cache"));
    gives("ContextWrapper.getApplicationInfo", (self, args) -> {
      ApplicationInfo info = new ApplicationInfo();
      info.nativeLibraryDir = folder(home, "lib").getPath();
      return info;
    });
    gives("Looper.getMainLooper", (self, args) -> null);
    ignores("Handler.new", "Handler.removeCallbacks");
    gives("Handler.post", (self, args) -> post(0, ((Runnable) args[0])::run) != null);
    gives("Handler.postDelayed", (self, args) -> post((long) args[1], ((Runnable) args[0])::run) != null);
    for (String level : List.of("Log.i", "Log.w")) {
      gives(level, (self, args) -> {
        System.err.println(Arrays.toString(args));
        return 0;
      });
    }
  }

  private static void intents() {
    does("Intent.new", (self, args) -> of(self).put(args.length == 1 ? "action" : "class", args[args.length - 1]));
    does("Intent.setAction", (self, args) -> of(self).put("action", args[0]));
    does("Intent.setData", (self, args) -> of(self).put("data", args[0]));
    does("Intent.putExtra", (self, args) -> of(self).put((String) args[0], args[1]));
    does("Intent.addFlags", (self, args) -> of(self).put("flags", args[0]));
    gives("Intent.getAction", (self, args) -> of(self).get("action"));
    gives("Intent.getData", (self, args) -> of(self).get("data"));
    gives("Intent.getIntExtra", (self, args) -> of(self).getOrDefault(args[0], args[1]));
    ignores("Intent.addCategory", "Intent.setType");
    gives("PendingIntent.getBroadcast", (self, args) -> make(PendingIntent.class, args[2]));
    gives("PendingIntent.getActivity", (self, args) -> make(PendingIntent.class, args[2]));
    does("IntentFilter.addAction", (self, args) -> of(self).put((String) args[0], true));
    gives("ContextWrapper.registerReceiver", (self, args) -> {
      receiver = (BroadcastReceiver) args[0];
      of(receiver).putAll(of(args[1]));
      post(0, () -> broadcast(Intent.ACTION_BATTERY_CHANGED));
      return null;
    });
  }

  private static void foreground() {
    gives("Context.startForegroundService", (self, args) -> {
      post(0, () -> startService((Intent) args[0]));
      return null;
    });
    does("NotificationChannel.new", (self, args) -> of(self).put("value", args[0]));
    does("NotificationManager.createNotificationChannel", (self, args) -> channel = value(args[0]));
    does("Notification$Builder.new", (self, args) -> Owner.require(args[1].equals(channel), "a notification needs a channel"));
    ignores("Notification$Builder.setSmallIcon", "Notification$Builder.setContentIntent");
    does("Notification$Builder.setContentText", (self, args) -> of(self).put("value", args[0]));
    gives("Notification$Builder.build", (self, args) -> make(Notification.class, value(self)));
    does("Service.startForeground", (self, args) -> {
      inForeground = true;
      show("notification", value(args[1]));
    });
  }

  private static void power() {
    gives("PowerManager.isIgnoringBatteryOptimizations", (self, args) -> exempt);
    gives("PowerManager.isInteractive", (self, args) -> inUse);
    gives("KeyguardManager.isKeyguardLocked", (self, args) -> !inUse);
    gives("PowerManager.newWakeLock", (self, args) -> make(PowerManager.WakeLock.class, args[1]));
    gives("WifiManager.createMulticastLock", (self, args) -> make(WifiManager.MulticastLock.class, "multicast"));
    for (String lock : List.of("PowerManager$WakeLock", "WifiManager$MulticastLock")) {
      ignores(lock + ".setReferenceCounted");
      does(lock + ".acquire", (self, args) -> show(value(self), "held"));
      does(lock + ".release", (self, args) -> {
        Owner.require(alarm != null, "the phone would sleep with no alarm");
        show(value(self), "free");
      });
    }
    gives("SystemClock.elapsedRealtime", (self, args) -> System.nanoTime() / 1_000_000);
    does("AlarmManager.setExactAndAllowWhileIdle", (self, args) -> {
      if (alarm != null) {
        alarm.cancel(false);
      }
      alarmIntent = value(args[2]);
      alarm = post((long) args[1] - System.nanoTime() / 1_000_000, Services::ring);
    });
  }

  /** Rings the alarm now, if one is set. */
  static void ring() throws ReflectiveOperationException {
    if (alarm != null) {
      alarm.cancel(false);
      alarm = null;
      deliver(alarmIntent);
    }
  }

  /** Gives an intent to the receiver that it names. */
  static void deliver(Intent intent) throws ReflectiveOperationException {
    ((BroadcastReceiver) make((Class<?>) of(intent).get("class"), null)).onReceive(make(Application.class, null), intent);
  }

  static void broadcast(String action) {
    if (receiver != null && of(receiver).containsKey(action)) {
      receiver.onReceive(service, new Intent(action).putExtra("plugged", plugged ? 1 : 0));
    }
  }

  private static void startService(Intent intent) throws ReflectiveOperationException {
    if (service == null) {
      service = (Service) make((Class<?>) of(intent).get("class"), null);
      service.onCreate();
    }
    inForeground = false;
    service.onStartCommand(intent, 0, 1);
    Owner.require(inForeground, "the service did not call startForeground");
  }

  static String resourceName(String kind, Object id) throws ReflectiveOperationException {
    for (var field : Class.forName(Owner.APP + ".R$" + kind).getFields()) {
      if (field.get(null).equals(id)) {
        return field.getName();
      }
    }
    throw new AssertionError("no " + kind + " has the id " + id);
  }

  private static File folder(File home, String name) {
    File folder = new File(home, name);
    folder.mkdirs();
    return folder;
  }
}
