package org.lifeboat.app;

import android.app.AlarmManager;
import android.app.PendingIntent;
import android.content.Context;
import android.content.Intent;
import android.net.Uri;
import android.net.wifi.WifiManager;
import android.os.PowerManager;
import android.os.SystemClock;
import android.provider.Settings;

/** Keeps the phone awake, or lets it sleep until an alarm. There is one for the process. */
final class Power {
  private static final long MOMENT_MS = 2000;
  private static Power instance;

  private final Context context;
  private final PowerManager.WakeLock awake;
  private final PowerManager.WakeLock moment;
  private final WifiManager.MulticastLock multicast;
  private final PendingIntent alarm;

  static Power of(Context context) {
    if (instance == null) {
      instance = new Power(context.getApplicationContext());
    }
    return instance;
  }

  private Power(Context context) {
    this.context = context;
    PowerManager manager = context.getSystemService(PowerManager.class);
    awake = manager.newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "lifeboat:awake");
    awake.setReferenceCounted(false);
    moment = manager.newWakeLock(PowerManager.PARTIAL_WAKE_LOCK, "lifeboat:moment");
    moment.setReferenceCounted(false);
    multicast = context.getSystemService(WifiManager.class).createMulticastLock("lifeboat");
    multicast.setReferenceCounted(false);
    Intent ring = new Intent(context, WakeReceiver.class).setAction(WakeReceiver.ALARM);
    alarm = PendingIntent.getBroadcast(context, 0, ring, PendingIntent.FLAG_IMMUTABLE);
  }

  /** Holds the locks. An alarm that is set stays set, since it restarts the app if Android has killed it by then. */
  void stayAwake() {
    awake.acquire();
    multicast.acquire();
  }

  /** Gives a sleeping engine the time to read a line, and to ask to stay awake. */
  void wakeForAMoment() {
    moment.acquire(MOMENT_MS);
  }

  void sleep(long milliseconds) {
    AlarmManager alarms = context.getSystemService(AlarmManager.class);
    long at = SystemClock.elapsedRealtime() + milliseconds;
    try {
      alarms.setExactAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, at, alarm);
    } catch (SecurityException e) { // on Android 12 the owner can forbid exact alarms
      alarms.setAndAllowWhileIdle(AlarmManager.ELAPSED_REALTIME_WAKEUP, at, alarm);
    }
    multicast.release();
    awake.release();
  }

  /** Reports whether the app is exempt from Doze, which otherwise cuts a resting phone's network and ignores its locks. */
  boolean isExempt() {
    return context.getSystemService(PowerManager.class).isIgnoringBatteryOptimizations(context.getPackageName());
  }

  Intent exemptionRequest() {
    return new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS).setData(Uri.parse("package:" + context.getPackageName()));
  }
}
