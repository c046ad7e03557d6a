package org.lifeboat.app;

import android.app.Notification;
import android.app.NotificationManager;
import android.content.Context;
import android.content.Intent;

/** Calls of Android 8, made by name because Debian's android.jar is Android 6's. Every supported phone has them. */
final class Api26 {
  private static final String CHANNEL = "copying";
  private static final int IMPORTANCE_LOW = 2;

  private Api26() {}

  static void startForegroundService(Context context, Intent intent) {
    try {
      Context.class.getMethod("startForegroundService", Intent.class).invoke(context, intent);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Begins a silent notification, in a channel that Android's settings list under the given name. */
  static Notification.Builder notification(Context context, String channelName) {
    try {
      Class<?> type = Class.forName("android.app.NotificationChannel");
      Object channel = type.getConstructor(String.class, CharSequence.class, int.class).newInstance(CHANNEL, channelName, IMPORTANCE_LOW);
      NotificationManager manager = context.getSystemService(NotificationManager.class);
      NotificationManager.class.getMethod("createNotificationChannel", type).invoke(manager, channel);
      return Notification.Builder.class.getConstructor(Context.class, String.class).newInstance(context, CHANNEL);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
