package link

import (
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"

	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/kit"
)

// AnswerPhones takes the links that other phones open to this one, until stop is called. It calls serve with each, on
// a goroutine of its own. Stopping closes the listener, and leaves it to serve to close its links.
func AnswerPhones(listener net.Listener, serve func(transport.Caller)) (stop func() error, err error) {
	var seed [32]byte
	rand.Read(seed[:])
	certificate, err := kit.MinimalCertificate(seed)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		if conn, err := Accept(w, r); err == nil {
			serve(caller{conn, conn.secure.NetConn().(*corkable).Conn.(*visitor)})
		}
	})
	server := &http.Server{
		Handler: routes, ReadHeaderTimeout: DialTimeout, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug),
	}
	secure := tls.NewListener(newLobby(listener), ServerTLS(func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return certificate, nil
	}))
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = server.Serve(secure) // it ends only when it is closed
	}()
	return func() error {
		err := server.Close()
		<-stopped
		return err
	}, nil
}

type caller struct {
	*Conn
	visitor *visitor
}

func (c caller) Admit() { c.visitor.leave() }
