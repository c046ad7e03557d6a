package api

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	transport "lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	hosts "lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/storage/token"
)

// A stallingLink lets a phone answer a server's first request for its roster, and holds back any later one.
type stallingLink struct {
	hosts.Link
	asked  *atomic.Int32
	resume <-chan struct{}
}

func (l stallingLink) Read() ([]byte, error) {
	data, err := l.Link.Read()
	m, _ := wire.Decode(data)
	if ask, ok := m.(*wire.AskRoster); ok && ask.Have.Len() > 256 {
		l.asked.Add(1)
		<-l.resume
	}
	return data, err
}

func TestAGoodTokenIsToldToWaitWhileOnlyPartOfTheRosterHasCome(t *testing.T) {
	s := newSite(t, 3, server.Config{})
	lab := token.HashOf("lb1_lab")
	check(s.api.do(t.Context(), func(core *server.Server) {
		for n := range 300 { // more than is asked for at once
			check(core.ChangeWard("phone-0", fmt.Sprint("ward ", n)))
		}
	}))
	s.stop()
	s.serve() // so that the token is in a later term
	s.await(v1+"status", fields{"state": "whole"})
	check(s.api.do(t.Context(), func(core *server.Server) { check(core.RecordToken(roster.Token{Hash: lab, Name: "lab", Role: "read"})) }))
	s.await(v1+"status", fields{"pending": "[]"})
	for _, p := range s.phones {
		p.Close()
	}
	s.stop()

	// The replacement's time stands still meanwhile, so it never gives up waiting for the rest.
	stalled, resume := context.WithCancel(t.Context())
	still, thaw := context.WithCancel(t.Context())
	running := clock.System()
	frozen := running()
	s.cfg.Clock = func() clock.Now {
		if still.Err() == nil {
			return frozen
		}
		return running()
	}
	s.replace()
	var askedAgain atomic.Int32
	dial := func(ctx context.Context, url string) (hosts.Link, error) {
		conn, err := transport.Dialer{}.Dial(ctx, url)
		if err != nil {
			return nil, err
		}
		return stallingLink{conn, &askedAgain, stalled.Done()}, nil
	}
	t.Cleanup(phonehost.Start(must(phone.Open(s.disks[0], phone.Config{})), phonehost.Config{Store: s.disks[0], Dial: dial}).Close)
	s.eventually(func() string {
		if askedAgain.Load() == 0 {
			return "the server has not had the first part of the roster"
		}
		return ""
	})
	with := func(secret string) request {
		return request{path: v1 + "status", role: nobody, header: http.Header{"Authorization": {"Bearer " + secret}}}
	}
	s.expect(with("lb1_lab"), http.StatusServiceUnavailable, fields{"error": "try again"})
	resume()
	s.eventually(func() string { return mismatch(s.do(with("lb1_lab")), http.StatusOK, nil) })
	thaw()
	s.eventually(func() string { return mismatch(s.do(with("lb1_unknown")), http.StatusUnauthorized, nil) })
}
