package serverhost

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

func TestDamageIsLoggedOnceHoweverMuchCameBefore(t *testing.T) {
	var out bytes.Buffer
	p := progressLog{log: slog.New(slog.NewTextHandler(&out, nil))}
	var latest []string
	for n := range 300 {
		latest = append(latest[max(0, len(latest)-100):], fmt.Sprint("fault-", n))
		p.logDamage(latest)
	}
	if logged := strings.Count(out.String(), "fault-"); logged != 300 {
		t.Fatalf("%d lines for 300 faults", logged)
	}
}
