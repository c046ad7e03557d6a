package server_test

import (
	"fmt"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
)

// The server dies when a phone has the receipt of a later write, and before keepers have the copies of an API write.
// A spare that starts first after a power cut knows as little as this blank server.
func TestAnAPIWriteInFlightLeavesNoGap(t *testing.T) {
	for lastCopied := time.Duration(0); lastCopied < 200*time.Millisecond; lastCopied += 40 * time.Millisecond {
		t.Run(fmt.Sprint(lastCopied), func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
			s.write(1)
			s.run(20*time.Millisecond + lastCopied)
			must(s.server.Submit("K", pressure(125)))
			s.write(1)
			s.run(20 * time.Millisecond)
			s.replace()
			s.connect(s.phones...)
			s.run(5 * time.Second)
			s.expect(server.Whole, 3)
		})
	}
}
