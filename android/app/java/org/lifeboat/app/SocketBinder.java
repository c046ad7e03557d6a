package org.lifeboat.app;

import android.net.LocalServerSocket;
import android.net.LocalSocket;
import android.system.ErrnoException;
import android.system.Os;
import android.system.OsConstants;
import android.util.Log;
import java.io.FileDescriptor;
import java.io.IOException;
import java.util.UUID;

/**
 * Binds each socket that the engine lends it to the Wi-Fi. Android would otherwise route it over mobile data when the
 * Wi-Fi has no internet, and binding the whole process does not cover a child.
 */
final class SocketBinder extends Thread {
  /** The abstract Unix socket to lend to. It is random, so that no other app can take it first. */
  final String address = "lifeboat-" + UUID.randomUUID();

  private final Wifi wifi;
  private final LocalServerSocket listener;
  private volatile boolean closed;

  SocketBinder(Wifi wifi) {
    super("socket binder");
    this.wifi = wifi;
    try {
      listener = new LocalServerSocket(address);
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void run() {
    while (!closed) {
      try (LocalSocket caller = listener.accept()) {
        if (caller.getPeerCredentials().getUid() == android.os.Process.myUid()) {
          bindFrom(caller);
        }
      } catch (IOException | ErrnoException e) {
        Log.w(EngineService.TAG, "a socket was not bound", e);
      }
    }
  }

  private void bindFrom(LocalSocket caller) throws IOException, ErrnoException {
    caller.getInputStream().read(); // the descriptor comes with one byte
    FileDescriptor[] lent = caller.getAncillaryFileDescriptors();
    if (lent == null) {
      return;
    }
    try {
      wifi.bind(lent[0]);
    } finally {
      Os.close(lent[0]);
    }
  }

  void close() {
    closed = true;
    try {
      Os.shutdown(listener.getFileDescriptor(), OsConstants.SHUT_RDWR); // closing alone does not end accept
      listener.close();
    } catch (IOException | ErrnoException e) {
      Log.w(EngineService.TAG, "cannot stop binding sockets", e);
    }
  }
}
