package serverhost

import (
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"
)

const (
	// diskFiles is how many of the process's open files are kept for the disk, or half of them if it has few.
	diskFiles = 256
	// consoleConnections is how many connections are kept from phones, so that the operator can still be told why they are shut out.
	consoleConnections = 8
	// fullFor is how long the warning stays after the limit was last reached, and how often it is logged.
	fullFor = time.Minute
)

// A connectionLimit is a listener that shares the process's open files among the disk, the console and the phones, and
// says so when they run out.
type connectionLimit struct {
	net.Listener
	files, most int
	log         *slog.Logger

	open     atomic.Int64
	lastFull atomic.Pointer[time.Time]
	logging  rate.Sometimes
}

func limitConnections(listener net.Listener, files int, log *slog.Logger) *connectionLimit {
	most := files - min(files/2, diskFiles)
	return &connectionLimit{
		Listener: netutil.LimitListener(listener, most), files: files, most: most, log: log, logging: rate.Sometimes{Interval: fullFor},
	}
}

func (l *connectionLimit) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.open.Add(1)
	if !l.hasRoomForPhones() {
		l.lastFull.Store(new(time.Now()))
		l.logging.Do(func() { l.log.Warn(l.advice()) })
	}
	return countedConn{Conn: conn, release: sync.OnceFunc(func() { l.open.Add(-1) })}, nil
}

func (l *connectionLimit) hasRoomForPhones() bool {
	return l.open.Load() <= int64(l.most-consoleConnections)
}

// warning is empty unless the limit has been reached lately.
func (l *connectionLimit) warning() string {
	if at := l.lastFull.Load(); at == nil || time.Since(*at) > fullFor {
		return ""
	}
	return l.advice()
}

func (l *connectionLimit) advice() string {
	return fmt.Sprintf("Phones are being turned away: the server has reached its limit of %d open files. "+
		"Raise that with `ulimit -n`, or LimitNOFILE under systemd, and restart it.", l.files)
}

type countedConn struct {
	net.Conn
	release func()
}

func (c countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
