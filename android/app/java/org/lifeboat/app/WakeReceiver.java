package org.lifeboat.app;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;

/** Starts the service after a boot or an update, and passes each alarm on to it. */
public final class WakeReceiver extends BroadcastReceiver {
  static final String ALARM = "org.lifeboat.app.ALARM";

  @Override
  public void onReceive(Context context, Intent intent) {
    if (EngineService.start(context, intent.getAction())) {
      Power.of(context).stayAwake(); // Android keeps the phone awake only until this method returns
    }
  }
}
