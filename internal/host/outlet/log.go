package outlet

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// mostUnread is how many bytes of a log are kept for a reader who has stopped.
	mostUnread = 1 << 20
	// patience is how long a line waits to be written, if the log is up to date. So a crash does not lose the lines before it.
	patience = 50 * time.Millisecond
)

// NewLog gives a log that a stalled reader cannot hold up. It drops lines once too many are unread, and later says how many.
func (o *Outlet) NewLog(format func(io.Writer) slog.Handler) *slog.Logger {
	w := &logWriter{outlet: o, direct: slog.New(format(o))}
	return slog.New(format(w))
}

type logWriter struct {
	outlet  *Outlet
	direct  *slog.Logger // which drops nothing
	dropped atomic.Int64
}

func (w *logWriter) Write(line []byte) (int, error) {
	unread := w.outlet.size()
	if unread > mostUnread {
		w.dropped.Add(1)
		return len(line), nil
	}
	if n := w.dropped.Swap(0); n > 0 {
		w.direct.Warn("nothing was reading this log, so some lines were dropped", "lines", n)
	}
	n, err := w.outlet.Write(line)
	if unread == 0 {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		w.outlet.Await(ctx, 0)
	}
	return n, err
}
