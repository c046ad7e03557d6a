package org.lifeboat.app;

import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.net.Network;
import android.net.NetworkCapabilities;
import android.net.NetworkRequest;
import android.os.Handler;
import android.os.Looper;
import android.util.Log;
import java.io.FileDescriptor;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.NetworkInterface;
import java.net.SocketException;

/**
 * Follows the Wi-Fi network for the engine, which Android does not let list the interfaces. Requesting the network also
 * keeps Android from dropping it for having no internet.
 */
final class Wifi extends ConnectivityManager.NetworkCallback {
  private static final String NONE = "none";

  private final Handler main = new Handler(Looper.getMainLooper());
  private final EngineService service;
  private volatile Network current; // set on Android's callback thread, and read on the binder's

  Wifi(EngineService service) {
    this.service = service;
    NetworkRequest anyWifi = new NetworkRequest.Builder().addTransportType(NetworkCapabilities.TRANSPORT_WIFI).build();
    service.getSystemService(ConnectivityManager.class).requestNetwork(anyWifi, this);
  }

  /** Android 8 and later call this for each new network too. */
  @Override
  public void onLinkPropertiesChanged(Network network, LinkProperties link) {
    if (!network.equals(current)) {
      report(NONE); // sockets that were bound to another network are dead, even if the address is the same
    }
    current = network;
    report(describe(link));
  }

  @Override
  public void onLost(Network network) {
    if (network.equals(current)) {
      current = null;
      report(NONE);
    }
  }

  /** Makes a socket use the Wi-Fi, if there is one. */
  void bind(FileDescriptor socket) throws IOException {
    Network network = current;
    if (network != null) {
      network.bindSocket(socket);
    }
  }

  void close() {
    service.getSystemService(ConnectivityManager.class).unregisterNetworkCallback(this);
  }

  private static String describe(LinkProperties link) {
    NetworkInterface adapter = null;
    try {
      adapter = link.getInterfaceName() == null ? null : NetworkInterface.getByName(link.getInterfaceName());
    } catch (SocketException e) {
      Log.w(EngineService.TAG, "cannot find the Wi-Fi's interface", e);
    }
    StringBuilder addresses = new StringBuilder();
    for (LinkAddress address : link.getLinkAddresses()) {
      if (address.getAddress() instanceof Inet4Address) {
        addresses.append(' ').append(address.getAddress().getHostAddress()).append('/').append(address.getPrefixLength());
      }
    }
    return adapter == null || addresses.length() == 0 ? NONE : adapter.getIndex() + addresses.toString();
  }

  private void report(final String state) {
    main.post(new Runnable() {
      @Override
      public void run() {
        service.report("network", state);
      }
    });
  }
}
