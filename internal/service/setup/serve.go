package setup

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"lifeboat/internal/host/link"
	"lifeboat/internal/storage/kit"
)

// Serve answers on the listener until the folder is a server's or ctx ends, and then closes the listener.
func (s *Setup) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	secure, err := throwawayTLS()
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: s.Handler(), ReadHeaderTimeout: 30 * time.Second,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug), // every browser refuses the certificate
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(link.Secure(listener, secure)) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		return nil
	case <-s.done:
	}
	lastAnswer, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = server.Shutdown(lastAnswer) // whoever is still connected after that is cut off
	return nil
}

// throwawayTLS keeps the kit off the air in clear. There is no site yet, so browsers warn about the certificate.
func throwawayTLS() (*tls.Config, error) {
	k, err := kit.New("Lifeboat first run", nil, time.Now(), rand.Reader)
	if err != nil {
		return nil, err
	}
	id, err := k.NewIdentity(rand.Reader)
	if err != nil {
		return nil, err
	}
	leaves, err := id.Leaves([]string{"localhost"}, time.Now)
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: leaves.GetCertificate}, nil
}
