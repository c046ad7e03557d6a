package radio

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"lifeboat/internal/host/wake"
)

const (
	sendPackets = 96      // a sender's buffer: it blocks with this many packets waiting to enter the queue
	windowBytes = 4 << 20 // or with this much that the receiver has not read
	readBytes   = 17 << 10

	firstResend  = 200 * time.Millisecond // TCP's wait after a lost packet, which then doubles
	firstRedial  = time.Second            // and after an unanswered attempt to connect
	longestRetry = 2 * time.Minute
)

// A flow is one direction of a connection. Once it is killed it carries nothing, not even the news of a close.
type flow struct {
	link *link
	up   bool
	ctx  context.Context
	kill context.CancelFunc

	charged *atomic.Int64 // the airtime on its bill; nil if it has none

	unsent  []packet
	arrived []packet
	unread  int // bytes, anywhere between the two ends
	room    wake.Signal
	mail    wake.Signal
}

func newFlow(l *link, up bool) *flow {
	f := &flow{link: l, up: up, room: wake.New(), mail: wake.New()}
	f.ctx, f.kill = context.WithCancel(l.network.ctx)
	return f
}

// pumpIn sends all that one end writes, and then its close.
func (f *flow) pumpIn(from net.Conn) {
	buffer := make([]byte, readBytes)
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			f.sendFaded(bytes.Clone(buffer[:n]))
		}
		if err != nil {
			_ = from.Close() // it has failed or been closed already
			f.send(nil)
			return
		}
	}
}

// pumpOut hands what arrives to the other end.
func (f *flow) pumpOut(to net.Conn) {
	defer f.kill()
	for {
		data, closed := f.receive()
		if f.ctx.Err() != nil {
			return
		}
		if len(data) > 0 {
			if _, err := to.Write(data); err != nil {
				return
			}
		}
		if closed {
			_ = to.Close() // there is nobody to tell
			return
		}
	}
}

// sendFaded is send, but a packet at a time and slowly for as long as the station's link has faded.
func (f *flow) sendFaded(data []byte) {
	for len(data) > 0 {
		size := len(data)
		pause := time.Duration(0)
		f.link.network.with(func() {
			if mbitS := f.link.station.fadeMbitS; mbitS > 0 && !f.link.network.instant {
				size = min(size, packetBytes)
				pause = time.Duration(float64(size*8) / mbitS * float64(time.Microsecond))
			}
		})
		if pause > 0 {
			wake.After(f.ctx, pause)
		}
		f.send(data[:size])
		data = data[size:]
	}
}

// send waits for a path and for room, then gives the channel some data, or a control packet if data is nil.
func (f *flow) send(data []byte) {
	var packets []packet
	for piece := range slices.Chunk(data, packetBytes) {
		packets = append(packets, packet{flow: f, data: piece})
	}
	if data == nil {
		packets = []packet{{flow: f}}
	}
	f.retry(firstResend, f.link.passable)
	f.await(f.room, func() bool {
		if len(f.unsent) >= sendPackets || f.unread >= windowBytes {
			return false
		}
		if f.link.network.instant && !f.link.channel.allowance.admits(f) {
			return false
		}
		f.unread += len(data)
		f.link.channel.submit(f, packets)
		return true
	})
}

// nextPacket takes the first unsent packet, which makes room for the sender.
func (f *flow) nextPacket() packet {
	p := shift(&f.unsent)
	if len(f.unsent) == sendPackets-1 {
		f.room.Raise()
	}
	return p
}

func (f *flow) arrive(p packet) {
	if !f.up && f.link.station.dropReplies {
		f.kill()
	}
	f.arrived = append(f.arrived, p)
	f.mail.Raise()
}

// receive waits for packets, and says whether the last was a control packet. Its result is void if the flow is dead.
func (f *flow) receive() (data []byte, control bool) {
	var packets []packet
	f.await(f.mail, func() bool {
		packets = f.arrived
		f.arrived = nil
		return len(packets) > 0
	})
	for _, p := range packets {
		data = append(data, p.data...)
		control = p.data == nil
	}
	f.retry(firstResend, f.link.passable)
	f.link.network.with(func() { f.unread -= len(data) })
	f.room.Raise()
	return data, control
}

// await calls try, under the lock, at each signal until it succeeds or the flow dies.
func (f *flow) await(signal wake.Signal, try func() bool) {
	for !f.settled(try) {
		select {
		case <-signal:
		case <-f.ctx.Done():
		}
	}
}

// retry is like await, but backs off as TCP does: nobody tells a sender that its path is back.
func (f *flow) retry(wait time.Duration, try func() bool) {
	for ; !f.settled(try); wait = min(2*wait, longestRetry) {
		wake.After(f.ctx, wait)
	}
}

func (f *flow) settled(try func() bool) (done bool) {
	f.link.network.with(func() { done = f.ctx.Err() != nil || try() })
	return done
}
