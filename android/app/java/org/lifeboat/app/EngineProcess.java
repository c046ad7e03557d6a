package org.lifeboat.app;

import android.content.Context;
import android.os.Handler;
import android.os.Looper;
import android.util.Log;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.security.GeneralSecurityException;
import java.util.Scanner;
import java.util.TimeZone;

/** One run of the Go engine. It ends by itself if this process dies, because its input then closes. */
final class EngineProcess {
  /** Its methods are called on the main thread, and never after close. */
  interface Listener {
    void onLine(String line);

    void onExit();
  }

  private final Handler main = new Handler(Looper.getMainLooper());
  private final Listener listener;
  private final Process process;
  private final PrintStream input;
  private boolean closed;

  EngineProcess(Context context, String binderName, Listener listener) throws GeneralSecurityException, IOException {
    this.listener = listener;
    // Android leaves this folder out of transfers to a new phone too, which allowBackup does not stop.
    File records = new File(context.getNoBackupFilesDir(), "engine");
    String key = DeviceKey.hexFor(records);
    ProcessBuilder command = new ProcessBuilder(
        context.getApplicationInfo().nativeLibraryDir + "/liblifeboat.so", "phone", "app", "--shell",
        "--data", records.getPath(), "--zone", TimeZone.getDefault().getID(), "--bind-sockets", "@" + binderName);
    command.environment().put("TMPDIR", context.getCacheDir().getPath());
    process = command.start();
    input = new PrintStream(process.getOutputStream(), true);
    tell("key " + key);
    new Thread("engine output") {
      @Override
      public void run() {
        for (Scanner lines = new Scanner(process.getInputStream()); lines.hasNextLine(); ) {
          deliver(lines.nextLine());
        }
        deliver(null);
      }
    }.start();
    new Thread("engine log") {
      @Override
      public void run() {
        for (Scanner lines = new Scanner(process.getErrorStream()); lines.hasNextLine(); ) {
          Log.i(EngineService.TAG, lines.nextLine());
        }
      }
    }.start();
  }

  /** Sends a line. If the engine has died the line is lost, and onExit follows. */
  void tell(String line) {
    input.println(line);
  }

  /** Has the engine save its writes and exit. */
  void close() {
    closed = true;
    input.close();
  }

  /** Hands the listener a line of output, or its end if the line is null. */
  private void deliver(final String line) {
    main.post(new Runnable() {
      @Override
      public void run() {
        if (closed) {
          return;
        }
        if (line == null) {
          close();
          listener.onExit();
        } else {
          listener.onLine(line);
        }
      }
    });
  }
}
