//go:build unix

package replication

import (
	"syscall"
	"testing"
	"time"

	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/storage/store/storetest"
)

// The site is so large that a round which visits every pair of phones takes a thousand times as long as one which does not.
func TestARoundOfCopiesAmongNearlyFullPhonesDoesNotStallTheServer(t *testing.T) {
	c := newCrowd(t, 20_000)
	for _, phone := range c.phones {
		phone.Client.Space.Free, phone.Client.Space.Full = 10, true
	}
	page := c.stamp(16384)
	read, _ := c.history.Ledger.Reader(page[0])
	entries, err := read()
	storetest.Must(t, err)
	_, _, err = c.history.Runs.Add(historytest.New(t).Signer().Seal(entries, run.Page, codec.Quick))
	storetest.Must(t, err)
	c.Defer(page)

	before := processorTime(t)
	c.SpreadCopies(Round{})
	if took := processorTime(t) - before; took > 10*time.Second {
		t.Errorf("one round took %v of processor time", took)
	}
}

// processorTime is what this process has used. By the wall clock, a busy machine can make any round seem slow.
func processorTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	storetest.Must(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
