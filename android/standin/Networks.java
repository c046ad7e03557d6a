import android.net.*;
import java.io.*;
import java.net.InetAddress;
import java.util.List;

/** The Wi-Fi and Unix sockets. As on Android, binding a socket marks it, and only marked sockets have a route to the Wi-Fi. */
class Networks extends Calls {
  private static final int WIFI_MARK = 100;

  static void install(String address) {
    ignores("NetworkRequest$Builder.addTransportType");
    gives("NetworkRequest$Builder.build", (self, args) -> null);
    does("ConnectivityManager.requestNetwork", (self, args) -> Services.post(0, () ->
        ((ConnectivityManager.NetworkCallback) args[1]).onLinkPropertiesChanged(make(Network.class, null), make(LinkProperties.class, null))));
    gives("LinkProperties.getInterfaceName", (self, args) -> "wlan0");
    gives("LinkProperties.getLinkAddresses", (self, args) -> List.of(make(LinkAddress.class, "fe80::1"), make(LinkAddress.class, address)));
    gives("LinkAddress.getAddress", (self, args) -> InetAddress.getByName(value(self)));
    gives("LinkAddress.getPrefixLength", (self, args) -> 24);
    does("Network.bindSocket", (self, args) -> Linux.mark(value(args[0]), WIFI_MARK));

    does("LocalServerSocket.new", (self, args) -> of(self).put("value", Linux.listenAt((String) args[0])));
    gives("LocalServerSocket.accept", (self, args) -> make(LocalSocket.class, Linux.acceptOn(value(self))));
    gives("LocalSocket.getPeerCredentials", (self, args) -> make(Credentials.class, null));
    gives("Credentials.getUid", (self, args) -> 10123);
    gives("Process.myUid", (self, args) -> 10123);
    gives("LocalSocket.getInputStream", (self, args) -> new InputStream() {
      @Override
      public int read() {
        int received = Linux.receiveDescriptor(value(self));
        if (received < 0) {
          return -1;
        }
        FileDescriptor lent = new FileDescriptor();
        of(lent).put("value", received);
        of(self).put("lent", new FileDescriptor[] {lent});
        return 0;
      }
    });
    gives("LocalSocket.getAncillaryFileDescriptors", (self, args) -> of(self).get("lent"));
    does("LocalSocket.close", (self, args) -> Linux.call("close", (int) value(self)));
    does("Os.close", (self, args) -> Linux.call("close", (int) value(args[0])));
  }
}
