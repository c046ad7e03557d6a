package sendqueue

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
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
