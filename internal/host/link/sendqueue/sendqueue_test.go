package sendqueue

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A gate is a sink that takes a message only when the test lets it.
type gate struct {
	pass    chan error
	closed  chan struct{}
	written []string
}

func newGate() *gate { return &gate{pass: make(chan error), closed: make(chan struct{}, 10)} }

func (g *gate) Write(messages ...[]byte) error {
	for _, message := range messages {
		if err := <-g.pass; err != nil {
			return err
		}
		g.written = append(g.written, string(message))
	}
	return nil
}

func (g *gate) Close() error {
	g.closed <- struct{}{}
	return nil
}

func TestEndClosesOnlyAfterAllIsWrittenInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := newGate()
		q := New(sink)
		q.Send([]byte("a"))
		q.Send([]byte("b"))
		q.End()
		q.Send([]byte("late"))
		sink.pass <- nil
		synctest.Wait()
		if len(sink.closed) > 0 {
			t.Fatal("closed with a message waiting")
		}
		sink.pass <- nil
		<-sink.closed
		if !slices.Equal(sink.written, []string{"a", "b"}) {
			t.Errorf("wrote %q", sink.written)
		}
	})
}

func TestStuckPeerIsCutOffAndNeverBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := newGate()
		q := New(sink)
		message := make([]byte, Limit/4)
		for range 4 {
			q.Send(message)
		}
		synctest.Wait()
		if len(sink.closed) > 0 {
			t.Fatal("cut off within the limit")
		}
		q.Send(message)
		<-sink.closed
		sink.pass <- errors.New("closed")
	})
}

func TestNothingFollowsAFailedWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink := newGate()
		q := New(sink)
		q.Send([]byte("a"))
		q.Send([]byte("b"))
		sink.pass <- errors.New("broken")
		<-sink.closed
		synctest.Wait()
		select {
		case sink.pass <- nil:
			t.Error("a message was written after one was lost")
		default:
		}
	})
}

// A tally is a sink that notes how many messages each write has.
type tally struct{ writes chan int }

func (s tally) Write(messages ...[]byte) error {
	s.writes <- len(messages)
	return nil
}

func (s tally) Close() error {
	close(s.writes)
	return nil
}

func TestAMessageThatMayWaitGoesWithTheNextOrWhenItsTimeIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, began := tally{make(chan int, 10)}, time.Now()
		q := New(sink)
		expect := func(messages int, at time.Duration) {
			t.Helper()
			if got := <-sink.writes; got != messages || time.Since(began) != at {
				t.Fatalf("%d were written after %v, want %d after %v", got, time.Since(began), messages, at)
			}
			synctest.Wait()
		}
		q.SendWithin(5*time.Second, []byte("a"))
		time.Sleep(time.Second)
		q.Send([]byte("b"))
		expect(2, time.Second)
		q.SendWithin(5*time.Second, []byte("c"))
		time.Sleep(time.Second)
		q.SendWithin(5*time.Second, []byte("d"))
		expect(2, 6*time.Second)
		q.SendWithin(5*time.Second, []byte("e"))
		q.End()
		expect(1, 6*time.Second)
		expect(0, 6*time.Second)
	})
}

func TestPeersThatStopReadingHoldNoMoreThanThePoolTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, peers = 1000, 50
		pool, reader := NewPool(limit), tally{make(chan int, 1000)}
		reading := pool.New(reader)
		var sinks []*gate
		var queues []*Queue
		for range peers {
			sinks = append(sinks, newGate())
			queues = append(queues, pool.New(sinks[len(sinks)-1]))
		}
		for round := 1; round <= 20; round++ {
			held := 0
			for _, q := range queues {
				q.Send(make([]byte, 10))
			}
			reading.Send(make([]byte, 10))
			synctest.Wait()
			for _, sink := range sinks {
				if len(sink.closed) == 0 {
					held += 10 * round
				}
			}
			if held > limit || held < limit/4 {
				t.Errorf("after %d rounds, those that are still connected have %d bytes waiting", round, held)
			}
			if _, open := <-reader.writes; !open {
				t.Fatal("the peer that reads was cut off")
			}
		}
		for _, sink := range sinks {
			sink.pass <- errors.New("closed")
		}
		if synctest.Wait(); pool.total != 0 || len(pool.bytes) > 0 {
			t.Errorf("with every peer gone, %d queues have %d bytes", len(pool.bytes), pool.total)
		}
	})
}
