//go:build linux

package android_test

import (
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/stun/v4"

	"lifeboat/internal/host/discovery"
	"lifeboat/internal/host/link"
	"lifeboat/internal/model/trust"
)

// findPhone returns the address that the site's one phone announces.
func findPhone(t *testing.T, site trust.Key) string {
	t.Helper()
	var found []discovery.Found
	eventually(t, "the phone is announced", func() bool {
		found = discovery.Browse(t.Context(), discovery.Phones, site, 1)
		return len(found) > 0
	})
	return found[0].Address
}

func answersPhone(t *testing.T, address string) bool {
	conn, err := link.Dialer{Once: true}.Dial(t.Context(), "https://"+address)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// answersBrowser sends the connectivity checks with which a browser begins, and reports whether one was answered.
func answersBrowser(t *testing.T, address string) bool {
	t.Helper()
	conn, err := net.Dial("udp", address)
	must(t, err)
	defer conn.Close()
	name := rand.Text()
	check := stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(name+":browser"),
		ice.AttrControlling(1), ice.PriorityAttr(1), stun.NewShortTermIntegrity(name), stun.Fingerprint)
	packet := make([]byte, 1500)
	for range 40 {
		must(t, conn.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
		_, _ = conn.Write(check.Raw) // a check that is not sent is not answered
		var answer stun.Message
		if n, err := conn.Read(packet); err == nil && stun.Decode(packet[:n], &answer) == nil && answer.Type == stun.BindingSuccess {
			return true
		}
	}
	return false
}
