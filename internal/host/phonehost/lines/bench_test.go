package lines

import (
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/storage/store/diskstore"
)

// BenchmarkPipe times a line from the pipe to its report as local, on a real disk, with no server.
func BenchmarkPipe(b *testing.B) {
	st, err := diskstore.Open(b.TempDir(), diskstore.Options{Budget: phone.DefaultBudget})
	if err != nil {
		b.Fatal(err)
	}
	defer st.Close()
	errCreate := phone.Create(st, wire.Invitation{}, rand.Reader)
	engine, err := phone.Open(st, phone.Config{})
	if err := errors.Join(errCreate, err); err != nil {
		b.Fatal(err)
	}
	desk := NewDesk(io.Discard, slog.New(slog.DiscardHandler))
	host := phonehost.Start(engine, phonehost.Config{Store: st, Asleep: true, Report: desk.Report})
	defer host.Close()
	input := strings.NewReader(strings.Repeat(dose+"\n", b.N))
	b.ResetTimer()
	if err := errors.Join(desk.Feed(b.Context(), input, host), host.Flush(b.Context())); err != nil {
		b.Fatal(err)
	}
}
