package serverhost

import "net"

// sparingFiles has nothing to do, since sockets and files share no small limit here.
func sparingFiles(listener net.Listener) net.Listener { return listener }
