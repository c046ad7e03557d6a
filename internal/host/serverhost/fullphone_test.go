package serverhost

import (
	"crypto/rand"
	"sync/atomic"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/storage/store/memstore"
)

func TestAPhoneWithAFullDiskHandsOverAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	s, _ := newSite(t)
	var invitation wire.Invitation
	check(s.Do(t.Context(), func(core *server.Server) { invitation = must(core.Invite("full", "", false)) }))
	st := memstore.New()
	check(phone.Create(st, invitation, rand.Reader))
	var notices atomic.Int32
	start := func() *phonehost.Host {
		h := phonehost.Start(must(phone.Open(st, phone.Config{})), phonehost.Config{
			Store: st, Dial: link.Dialer{}.Dial, Report: func(out phone.Output) { notices.Add(int32(len(out.Notices))) },
		})
		t.Cleanup(h.Close)
		return h
	}
	first := start()
	check(first.Enrolled(t.Context()))
	first.Close()
	must(must(phone.Open(st, phone.Config{})).Write(s.Now(), dose))
	check(st.Sync())

	st.SetFull(true)
	full := start()
	must(full.Write(dose))
	eventually(t, "the stored write comes", func() bool { return s.events() > 0 })
	if s.events() != 1 || notices.Load() != 0 {
		t.Errorf("with the disk full, %d events and %d notices", s.events(), notices.Load())
	}
	st.SetFull(false)
	eventually(t, "both have receipts", func() bool { return full.Status().Stamped == 2 && notices.Load() == 3 })
	if n := s.events(); n != 2 {
		t.Errorf("%d events", n)
	}
}
