package org.lifeboat.app;

import android.app.Notification;
import android.app.PendingIntent;
import android.app.Service;
import android.content.Context;
import android.content.Intent;
import android.os.IBinder;
import android.os.SystemClock;
import android.util.Log;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.ProviderException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Keeps the engine running, tells it the phone's state, and sleeps and wakes as it asks. */
public final class EngineService extends Service implements EngineProcess.Listener {
  static final String TAG = "lifeboat";
  private static final int NOTIFICATION = 1;
  private static final long FIRST_RETRY_MS = 1000;
  private static final long LONGEST_RETRY_MS = 5 * 60 * 1000;

  /** The latest line on each subject, all of which a new engine is sent. */
  private final Map<String, String> reports = new LinkedHashMap<>();

  private Power power;
  private Wifi wifi;
  private SocketBinder binder;
  private DeviceState device;
  private EngineProcess engine; // null between runs
  private long startedAt;
  private long retryMs = FIRST_RETRY_MS;

  /** Starts the service, or passes an action to it. It reports whether Android allowed that. */
  static boolean start(Context context, String action) {
    try {
      Api26.startForegroundService(context, new Intent(context, EngineService.class).setAction(action));
      return true;
    } catch (IllegalStateException e) { // an app without the battery exemption may not start from the background
      Log.w(TAG, "cannot start the service", e);
      return false;
    }
  }

  @Override
  public void onCreate() {
    power = Power.of(this);
    wifi = new Wifi(this);
    binder = new SocketBinder(wifi);
    binder.start();
    device = new DeviceState(this);
  }

  @Override
  public int onStartCommand(Intent intent, int flags, int id) {
    showNotification();
    if (engine == null) {
      startEngine();
    } else if (intent != null && intent.getAction() != null) {
      engine.tell("alarm"); // WakeReceiver has taken the wake lock, and the engine's answer says when to release it
    }
    return START_STICKY;
  }

  private void startEngine() {
    power.stayAwake();
    startedAt = SystemClock.elapsedRealtime();
    try {
      engine = new EngineProcess(this, binder.address, this);
      for (String line : reports.values()) {
        engine.tell(line);
      }
    } catch (GeneralSecurityException | ProviderException e) {
      Log.w(TAG, "cannot get the key", e);
      retryLater(R.string.no_key);
    } catch (IOException e) {
      Log.w(TAG, "cannot start the engine", e);
      retryLater(R.string.failed);
    }
  }

  /** Tells the engine something about the phone, unless it knows that already. */
  void report(String subject, String state) {
    String line = subject + " " + state;
    boolean changed = !line.equals(reports.put(subject, line));
    if (changed && engine != null) {
      power.wakeForAMoment();
      engine.tell(line);
    }
  }

  @Override
  public void onLine(String line) {
    String[] words = line.split(" ");
    switch (words[0]) {
      case "open":
        EngineState.set(words[1], R.string.copying);
        showNotification();
        break;
      case "awake":
        power.stayAwake();
        break;
      case "sleep":
        power.sleep(Long.parseLong(words[1]));
        break;
      default:
        break;
    }
  }

  @Override
  public void onExit() {
    engine = null;
    if (SystemClock.elapsedRealtime() - startedAt > LONGEST_RETRY_MS) {
      retryMs = FIRST_RETRY_MS;
    }
    retryLater(R.string.failed);
  }

  /** Sleeps for longer after each failure, so that an engine that cannot start does not empty the battery. */
  private void retryLater(int message) {
    EngineState.set(null, message);
    showNotification();
    power.sleep(retryMs);
    retryMs = Math.min(2 * retryMs, LONGEST_RETRY_MS);
  }

  private void showNotification() {
    boolean restricted = EngineState.address != null && !power.isExempt();
    String text = getString(restricted ? R.string.restricted : EngineState.message);
    PendingIntent open = PendingIntent.getActivity(this, 0, new Intent(this, MainActivity.class), PendingIntent.FLAG_IMMUTABLE);
    Notification.Builder notification = Api26.notification(this, getString(R.string.channel));
    startForeground(NOTIFICATION, notification.setSmallIcon(R.drawable.ring).setContentText(text).setContentIntent(open).build());
  }

  @Override
  public void onDestroy() {
    if (engine != null) {
      engine.close();
    }
    device.close();
    binder.close();
    wifi.close();
    EngineState.set(null, R.string.failed);
    power.sleep(LONGEST_RETRY_MS); // nothing in the app stops the service, so the alarm brings it back
  }

  @Override
  public IBinder onBind(Intent intent) {
    return null;
  }
}
