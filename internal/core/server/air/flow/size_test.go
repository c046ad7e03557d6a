package flow

import (
	"testing"
	"time"
)

func TestOneVeryFastPhoneDoesNotSetTheSizeOfOthersRequests(t *testing.T) {
	p, now, cabled, usual := NewNetwork().Near, time.Second, &Link{}, &Link{}
	p.Done(now, p.Ask(now, cabled, Order{Bytes: mostRequest}), ms)
	p.Done(now, p.Ask(now, usual, Order{Bytes: 50_000}), 20*ms)
	if p.Size(cabled) < mostRequest/2 || p.Size(usual) > 60_000 {
		t.Errorf("requests are of %d and %d bytes", p.Size(cabled), p.Size(usual))
	}
	p.Ask(now+2*trustedFor, usual, Order{Bytes: 1})
	if p.Size(cabled) > staleRequest {
		t.Errorf("a phone that was fast long ago is asked for %d bytes", p.Size(cabled))
	}
}
