package nearby

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"testing"
	"time"

	"context"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/lan"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/storage/store/memstore"
)

func TestTheSocketForBrowsersIsTiedToEachNewConnectionToTheWiFi(t *testing.T) {
	address := &net.UnixAddr{Net: "unix", Name: "@lifeboat-test-" + rand.Text()}
	shell, errListen := net.ListenUnix("unix", address)
	disk := memstore.New()
	errCreate := phone.Create(disk, wire.Invitation{URL: "https://127.0.0.1:1"}, rand.Reader)
	engine, errOpen := phone.Open(disk, phone.Config{})
	if err := errors.Join(errListen, errCreate, errOpen); err != nil {
		t.Fatal(err)
	}
	defer shell.Close()
	lan.SetBinder(address.Name)
	noServer := func(context.Context, string) (transport.Link, error) { return nil, errors.New("no server") }
	host := phonehost.Start(engine, phonehost.Config{Store: disk, Dial: noServer, Report: func(phone.Output) {}})
	defer host.Close()
	network := &Network{NoMDNS: true, OnPort: func(int) {}, Log: slog.Default()}
	defer network.Serve(host)()

	_ = shell.SetDeadline(time.Now().Add(30 * time.Second))
	for connection := range 2 {
		lent, err := shell.Accept()
		if err != nil {
			t.Fatalf("no socket was lent for connection %d: %v", connection+1, err)
		}
		lent.Close()
		lan.SetAdapters(nil)
	}
}
