package api

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/token"
)

// A fillingDisk has no room once it is full, but for what the server frees of its reserve.
type fillingDisk struct {
	store.Store
	full    *atomic.Bool
	reserve folder.ServerReserve
}

func (d fillingDisk) Sync() error {
	if d.full.Load() && !d.reserve.Spent() {
		return syscall.ENOSPC
	}
	return d.Store.Sync()
}

func TestAServerWhoseDiskIsFullAnswersAndLogsReadsAndTakesNoChange(t *testing.T) {
	t.Parallel()
	const diskBytes = 1 << 20
	s, full := newSite(t, 0, server.Config{}), new(atomic.Bool)
	reserve := folder.ReserveOfServer(s.cfg.Dir)
	s.stop()
	s.cfg.WrapStore = func(st store.Store) store.Store { return fillingDisk{st, full, reserve} }
	s.cfg.DiskSpace = func(string) (free, total uint64) {
		if full.Load() {
			return diskBytes / 16, diskBytes // which is the reserve's room
		}
		return diskBytes, diskBytes
	}
	s.serve()
	write := func(key string) string {
		w := s.do(request{path: v1 + "writes", key: key, body: line("P-1", "allergy", `{"substance":"`+key+`"}`)})
		if w.Code >= http.StatusMultipleChoices {
			return w.Body.String()
		}
		return ""
	}
	s.eventually(func() string { return write("penicillin") })
	s.eventually(func() string {
		if reserve.Bytes() == 0 {
			return "no room is set aside"
		}
		return ""
	})

	full.Store(true)
	for _, restarted := range []bool{false, true} {
		if restarted {
			s.stop()
			s.serve()
		}
		s.await(v1+"charts/patient/P-1?partial", fields{"": "penicillin"})
		s.await(v1+"board?partial", fields{})
		s.await(v1+"export?partial&format=fhir-zip", fields{})
		s.await(v1+"access", fields{"": "fhir.zip"})
		endpoint := must(control.Listen(s.cfg.Dir, s.host, nil))
		client := endpoint.Client()
		var exported bytes.Buffer
		_, errExport := client.Export(t.Context(), &exported, control.ExportOptions{Partial: true})
		chart, errChart := client.Chart(t.Context(), event.Entity{Type: "patient", Key: "P-1"})
		status, errStatus := client.Status(t.Context())
		_, errInvite := client.Invite(t.Context(), "amal", "", false)
		check(endpoint.Close())
		if err := errors.Join(errExport, errChart, errStatus); err != nil || !strings.Contains(exported.String(), "penicillin") || len(chart.Entries) != 1 {
			t.Fatalf("the commands give %q, %d entries and %v", &exported, len(chart.Entries), err)
		}
		if refusal := write("latex"); status.State != control.DiskFailed || errInvite == nil || !strings.Contains(refusal, "disk") {
			t.Fatalf("it is %s, an invitation gives %v, and a write %q", status.State, errInvite, refusal)
		}
	}
	full.Store(false)
	s.eventually(func() string { return write("latex") })
}

func TestAFullServerThatRestartsDoesNotAskForAPhoneThatItWouldNotTake(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, server.Config{})
	older := s.secrets[token.Operator]
	s.stop()
	check(folder.ReserveOfServer(s.cfg.Dir).Fill(0)) // as if it had been spent
	s.cfg.DiskSpace = func(string) (free, total uint64) { return 0, 1 << 20 }
	s.serve()
	s.secrets[token.Operator] = older
	s.eventually(func() string {
		return mismatch(s.do(request{path: v1 + "board?partial"}), http.StatusServiceUnavailable, fields{"error": "make room on its disk"})
	})
}
