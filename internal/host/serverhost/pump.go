package serverhost

import (
	"context"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/link/sendqueue"
)

// pump drains the server after each batch of inputs and each tick.
func (c *core) pump(ctx context.Context) {
	defer close(c.stopped)
	defer c.dropLinks()
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	turn := c.turns.run
	if c.turn != nil {
		turn = func(work func()) { c.turns.run(func() { c.turn(work) }) }
	}
	var waiting []server.Job
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
			turn(func() {
				c.noticePause()
				c.takeInputs() // first, since a phone whose message is still in the queue would seem silent
				c.server.Tick(c.clock())
				waiting = c.handOut(append(waiting, c.drain()...))
			})
		case input := <-c.inputs:
			turn(func() {
				c.take(input)
				c.takeInputs()
				waiting = c.handOut(append(waiting, c.drain()...))
			})
		}
	}
}

// handOut gives the workers as many jobs as they have room for, and returns the rest.
func (c *core) handOut(jobs []server.Job) []server.Job {
	for len(jobs) > 0 && len(c.jobs) < cap(c.jobs) {
		c.jobs <- jobs[0]
		jobs[0] = nil
		jobs = jobs[1:]
	}
	return jobs
}

func (c *core) takeInputs() {
	for range len(c.inputs) {
		c.take(<-c.inputs)
	}
}

func (c *core) take(input func(*server.Server)) {
	c.noticePause()
	input(c.server)
}

// drain sends what is urgent, hands the rest to the committer, and returns the new jobs.
func (c *core) drain() []server.Job {
	// A server whose disk has hung says nothing at all. If it answered pings, its phones and its spare would wait on.
	if c.commits.stalled() {
		return nil
	}
	out := c.server.Drain(c.clock())
	c.room.Release(c.undrained)
	c.undrained = 0
	c.drained(c.server)
	c.transferring.Store(c.server.Transferring())
	if c.commits.failure() != nil {
		// A server that can keep nothing sends its phones away: its memory stays bounded, and a spare takes over.
		c.dropLinks()
	}
	deliver(c.address(out.Urgent))
	c.commits.add(c.address(out.Durable), c.barriers)
	c.barriers = nil
	return out.Jobs
}

// A delivery is a send with its link looked up.
type delivery struct {
	server.Send
	out *sendqueue.Queue
}

func (c *core) address(sends []server.Send) (deliveries []delivery) {
	for _, send := range sends {
		if out := c.links[send.Conn]; out != nil {
			deliveries = append(deliveries, delivery{Send: send, out: out})
		}
	}
	return deliveries
}

// deliver hands each link all its messages at once, so that they share a turn on the air.
func deliver(deliveries []delivery) {
	messages := map[*sendqueue.Queue][][]byte{}
	for _, p := range deliveries {
		if len(p.Data) > 0 {
			messages[p.out] = append(messages[p.out], p.Data)
		}
	}
	for _, p := range deliveries {
		p.out.SendWithin(p.MayWait, messages[p.out]...)
		delete(messages, p.out)
		if p.Close {
			p.out.End()
		}
	}
}
