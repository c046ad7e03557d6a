package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

func TestAFullPhoneIsNotSentTheRestOfItsCopies(t *testing.T) {
	const writes, noise = 16, 16 << 10
	full := phone.Config{Budget: noise}
	s := newSite(t, server.Config{PageSize: 2}, full, full, full)
	for range writes {
		padding := make([]byte, noise)
		must(s.random.Read(padding))
		must(s.phones[0].Write(s.now, clinical("note", fmt.Sprintf(`{"text":"%x"}`, padding), inpatient)))
	}
	before := s.bytes
	s.run(2 * time.Second)
	if copies := float64(s.bytes-before-s.fetched) / (writes * noise); copies > 1.5 {
		t.Errorf("%.1f copies went to three phones that had no room for any", copies)
	}
}
