package demo

import (
	"bytes"
	"context"
	"crypto/rand"
	_ "embed"
	"fmt"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// wards has the ward of each of the demo's own phones.
var wards = []string{"A", "A", "B", "B"}

// story is a morning's writes, with a blank line between one phone's turn and the next's.
//
//go:embed story.jsonl
var story []byte

// admit enrols the phones, and has them take turns to write the story.
func (s *Site) admit(ctx context.Context) error {
	for i, ward := range wards {
		if err := s.enrol(ctx, fmt.Sprint("phone-", i+1), ward); err != nil {
			return err
		}
	}
	for i, turn := range bytes.Split(story, []byte("\n\n")) {
		for line := range bytes.Lines(turn) {
			w, err := event.ParseWrite(line)
			if err == nil {
				_, err = s.phones[i%len(s.phones)].Write(w)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Site) enrol(ctx context.Context, name, ward string) error {
	text, err := s.run("invite", "--name", name, "--ward", ward)
	if err != nil {
		return err
	}
	invitation, err := wire.ParseInvitation(text)
	if err != nil {
		return err
	}
	st := memstore.New()
	if err := phone.Create(st, invitation, rand.Reader); err != nil {
		return err
	}
	engine, err := phone.Open(st, phone.Config{SyncPeriod: 5 * time.Second})
	if err != nil {
		return err
	}
	host := phonehost.Start(engine, phonehost.Config{Store: st, Dial: link.Dialer{}.Dial})
	s.phones = append(s.phones, host)
	return host.Enrolled(ctx)
}
