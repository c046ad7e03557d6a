package serverhost

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
)

func TestTheOperatorIsToldOfCallersOfAnotherRelease(t *testing.T) {
	s, _ := newSite(t)
	s.enrol()
	for _, c := range []struct {
		version int
		want    string
	}{{wire.Version - 1, olderCallers}, {wire.Version + 1, newerCallers}} {
		conn := must(link.Dialer{}.Dial(t.Context(), s.URL()))
		check(conn.Write(wire.Encode(&wire.Hello{Version: c.version})))
		eventually(t, "the status says: "+c.want, func() bool {
			protection := s.protection.Load()
			return protection != nil && slices.Contains(protection.Warnings, c.want)
		})
		conn.Close()
	}
}

func TestTheWarningOfAnotherReleaseEndsWhenItsCallersStop(t *testing.T) {
	var callers otherReleases
	noon := time.Unix(1_800_000_000, 0)
	callers.hear(wire.Encode(&wire.Hello{Version: wire.Version}), noon)
	callers.hear([]byte("nonsense"), noon)
	if got := callers.warning(noon); got != "" {
		t.Errorf("with no such caller: %q", got)
	}
	callers.hear(wire.Encode(&wire.Hello{Version: 1}), noon)
	if got := callers.warning(noon.Add(time.Second)); got != olderCallers {
		t.Errorf("after one: %q", got)
	}
	if got := callers.warning(noon.Add(otherReleaseFor)); got != "" {
		t.Errorf("long after: %q", got)
	}
}

func TestABlankServerDoesNotBlameItsKitForPhonesOfAnotherRelease(t *testing.T) {
	var out bytes.Buffer
	p := progressLog{log: slog.New(slog.NewTextHandler(&out, nil)), began: time.Now()}
	for range 2 {
		p.logOtherRelease(olderCallers)
		p.explainWait(refusalsToWorry)
	}
	if logged := out.String(); strings.Count(logged, olderCallers) != 1 || strings.Contains(logged, "kit") {
		t.Errorf("it logged:\n%s", logged)
	}
}
