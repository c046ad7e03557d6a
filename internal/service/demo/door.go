package demo

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"time"
)

// A door lets this machine's browsers reach the server over plain HTTP. They trust a loopback address as they do
// HTTPS, so nobody has to install the certificate authority of a site that will last ten minutes.
type door struct {
	server *http.Server
	port   int // new each time, so that a browser starts with no phone of an earlier demo
}

func openDoor(server *url.URL, authority []byte) (*door, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	proxy := httputil.NewSingleHostReverseProxy(server)
	proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) {
		http.Error(w, "The demo's server is dead. Press Enter in its terminal to start a blank one.", http.StatusBadGateway)
	}
	d := &door{server: &http.Server{Handler: proxy, ReadHeaderTimeout: time.Minute}, port: listener.Addr().(*net.TCPAddr).Port}
	go func() { _ = d.server.Serve(listener) }() // until it is closed
	return d, nil
}

func (d *door) origin(host string) string {
	return "http://" + net.JoinHostPort(host, strconv.Itoa(d.port))
}
