package serverhost

import (
	"log/slog"
	"net"
	"strings"
	"testing"
)

func TestTheLimitOfOpenFilesIsNamedAndLeavesRoomForTheConsole(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	limit := limitConnections(listener, 40, slog.New(slog.NewTextHandler(&log, nil)))
	defer limit.Close()
	const forPhones = 20 - consoleConnections
	var accepted []net.Conn
	for n := 1; n <= 20; n++ {
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		conn, err := limit.Accept()
		if err != nil {
			t.Fatal(err)
		}
		accepted = append(accepted, conn)
		if room := limit.hasRoomForPhones(); room != (n <= forPhones) || room != (limit.warning() == "") {
			t.Errorf("with %d connections, room for phones is %v and the warning is %q", n, room, limit.warning())
		}
	}
	if strings.Count(log.String(), "limit of 40 open files") != 1 {
		t.Errorf("the log should name the limit once: %s", &log)
	}
	for _, conn := range accepted {
		conn.Close()
		conn.Close() // as both TLS and HTTP may
	}
	if open := limit.open.Load(); open != 0 {
		t.Errorf("%d connections are still counted", open)
	}
}
