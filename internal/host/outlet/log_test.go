package outlet

import (
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestALogThatNobodyReadsStaysSmallAndSaysWhatItDropped(t *testing.T) {
	reader, stalled := io.Pipe()
	o := New(stalled)
	log := o.NewLog(func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
	for range 3000 {
		log.Info(strings.Repeat("x", 1000))
	}
	if o.size() > mostUnread+2000 {
		t.Errorf("%d bytes are waiting", o.size())
	}
	go func() {
		o.Await(t.Context(), 0)
		log.Info("afterwards")
		o.Await(t.Context(), 0)
		stalled.Close()
	}()
	all, _ := io.ReadAll(reader)
	if end := string(all[len(all)-300:]); !strings.Contains(end, "lines were dropped") || !strings.Contains(end, "afterwards") {
		t.Errorf("the log ends %q", end)
	}
}
