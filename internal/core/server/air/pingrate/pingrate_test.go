package pingrate

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/trust"
)

func TestOnlyThoseThatWereHushedAreWoken(t *testing.T) {
	table := clients.NewTable(nil, false)
	mirror, _ := table.AddMirror(trust.Key{})
	spoke, silent := table.Phone(roster.Member{Line: 1}), table.Phone(roster.Member{Line: 2})
	for _, client := range []*clients.Client{mirror, spoke, silent} {
		client.Session = &clients.Session{Client: client}
	}
	var h Hush
	h.Review(time.Second, table, true, func() int { return WhileMissing })
	if !h.Tell(spoke.Session) || h.Tell(mirror.Session) {
		t.Error("a long rebuild hushes the wrong clients")
	}
	if wake := h.Review(2*time.Second, table, true, func() int { return WhileMissing - 1 }); !slices.Equal(wake, []*clients.Session{spoke.Session}) {
		t.Errorf("%d are woken", len(wake))
	}
}
