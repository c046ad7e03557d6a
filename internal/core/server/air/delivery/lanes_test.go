package delivery

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"weak"

	"lifeboat/internal/core/server/air/transfer"
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/known/sitetime"
	"lifeboat/internal/format/wire"
)

func TestALaneLetsGoOfWhatItHasSent(t *testing.T) {
	var l lane
	message := &wire.Synced{}
	sent := weak.Make(message)
	l.messages = append(l.messages, Ready(message))
	l.next()
	runtime.GC()
	if sent.Value() != nil {
		t.Error("the lane keeps its last message alive")
	}
	runtime.KeepAlive(&l)
}

// A recorder is a host that keeps what it is given.
type recorder struct {
	sent   [][]byte
	failed []error
}

func (*recorder) Prepare(*clients.Session)               {}
func (r *recorder) Send(_ *clients.Session, data []byte) { r.sent = append(r.sent, data) }
func (r *recorder) Failed(_ *clients.Session, err error) { r.failed = append(r.failed, err) }

func TestAQuickMessageWaitsForAPromptOneThatIsBeingBuilt(t *testing.T) {
	host := &recorder{}
	lanes := NewLanes(host, &sitetime.Clock{}, transfer.New(nil), historytest.New(t).History, 1)
	c := &clients.Session{Client: &clients.Client{}}
	lanes.Add(c, Prompt, Message{Build: Ready(&wire.Runs{}).Build})
	lanes.Add(c, Express, Ready(&wire.Synced{}))

	jobs := append(lanes.Start(Prompt, false), lanes.Start(Express, false)...)
	if len(jobs) != 1 || len(host.sent) > 0 {
		t.Fatalf("there are %d jobs, and %d messages have gone", len(jobs), len(host.sent))
	}
	lanes.Finish(jobs[0]())
	lanes.Start(Express, false)
	want := [][]byte{wire.Encode(&wire.Runs{}), wire.Encode(&wire.Synced{})}
	if !slices.EqualFunc(host.sent, want, bytes.Equal) || len(host.failed) > 0 {
		t.Errorf("sent %x, with the failures %v", host.sent, host.failed)
	}
}

// Jobs start once in a turn of the server's loop, however long that takes, so a few in each would fall ever further behind.
func TestAllTheReceiptsOfABusyTurnStartTogether(t *testing.T) {
	const owed = 200
	lanes := NewLanes(&recorder{}, &sitetime.Clock{}, transfer.New(nil), historytest.New(t).History, 2)
	for range owed {
		lanes.Add(&clients.Session{Client: &clients.Client{}}, Prompt, Message{Build: Ready(&wire.Runs{}).Build})
	}
	if started := len(lanes.Start(Prompt, true)); started != owed {
		t.Errorf("%d of %d receipts were started", started, owed)
	}
}

func TestHeavyMessagesAreMadeOneAtATimeAndHoldUpNoOthers(t *testing.T) {
	host := &recorder{}
	lanes := NewLanes(host, &sitetime.Clock{}, transfer.New(nil), historytest.New(t).History, 8)
	for _, heavy := range []bool{true, true, true, false} {
		lanes.Add(&clients.Session{Client: &clients.Client{}}, Express, Message{Build: Ready(&wire.Runs{}).Build, Heavy: heavy})
	}
	for _, want := range []int{2, 1, 1, 0} {
		jobs := append(lanes.Start(Express, false), lanes.Start(Express, false)...)
		if len(jobs) != want {
			t.Fatalf("%d jobs start, want %d", len(jobs), want)
		}
		for _, job := range jobs {
			lanes.Finish(job())
		}
	}
}
