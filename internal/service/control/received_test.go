package control

import (
	"strings"
	"testing"

	"lifeboat/internal/core/server"
)

func TestSharesThatAreKeptUnprovedAreNotSaidToBeLeftOut(t *testing.T) {
	var r receiver
	r.note(nil, server.ErrUnproved)
	r.result.conclude(server.Status{})
	said := strings.Join(r.result.Summary, " ")
	if !strings.Contains(said, "They are kept") || strings.Contains(said, "left out") || strings.Contains(said, "nothing that this server lacks") {
		t.Errorf("it says %q", said)
	}
}
