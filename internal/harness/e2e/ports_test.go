package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
)

// Systems hand out ports from 32768 up, so one of those can be taken while a test's server is stopped.
// So can one of another package's, whose tests run at the same time: the fleet's begin at 18000, and check's at 20000.
const lowestPort, lastingPorts = 10_000, 8_000

var (
	firstPort  = rand.IntN(lastingPorts) // so that two runs side by side seldom meet
	portsTried atomic.Int32
)

// lastingAddress is a free address that stays free between a server's stop and its next start.
func lastingAddress(t *testing.T) string {
	t.Helper()
	for range lastingPorts {
		port := lowestPort + (firstPort+int(portsTried.Add(1)))%lastingPorts
		address := fmt.Sprintf("127.0.0.1:%d", port)
		if listener, err := net.Listen("tcp", address); err == nil {
			check(t, listener.Close())
			return address
		}
	}
	t.Fatal("no port is free")
	return ""
}
