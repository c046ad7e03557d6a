package org.lifeboat.app;

import android.app.KeyguardManager;
import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.os.BatteryManager;
import android.os.PowerManager;

/** Reports whether the phone is in use, plugged in, or low on battery. Only Android can send these broadcasts. */
final class DeviceState extends BroadcastReceiver {
  private final EngineService service;

  DeviceState(EngineService service) {
    this.service = service;
    IntentFilter changes = new IntentFilter();
    changes.addAction(Intent.ACTION_SCREEN_ON);
    changes.addAction(Intent.ACTION_SCREEN_OFF);
    changes.addAction(Intent.ACTION_USER_PRESENT);
    changes.addAction(Intent.ACTION_BATTERY_CHANGED); // Android repeats the latest at once, which brings the first reports
    service.registerReceiver(this, changes);
  }

  @Override
  public void onReceive(Context context, Intent intent) {
    if (Intent.ACTION_BATTERY_CHANGED.equals(intent.getAction())) {
      service.report("charging", intent.getIntExtra(BatteryManager.EXTRA_PLUGGED, 0) != 0 ? "yes" : "no");
      int level = intent.getIntExtra(BatteryManager.EXTRA_LEVEL, 100);
      service.report("battery", 5 * level <= intent.getIntExtra(BatteryManager.EXTRA_SCALE, 100) ? "low" : "fine");
    }
    boolean lit = context.getSystemService(PowerManager.class).isInteractive();
    boolean locked = context.getSystemService(KeyguardManager.class).isKeyguardLocked();
    service.report("screen", lit && !locked ? "on" : "off");
  }

  void close() {
    service.unregisterReceiver(this);
  }
}
