package peer

import (
	"context"
	"errors"
	"net/http/httptrace"
	"time"

	"lifeboat/internal/host/link"
)

const (
	// answerWithin is how long a server on a cable has to answer, before its connection is given up.
	answerWithin = 3 * time.Second
	// tripsAllowed is how many of its round trips any other has beyond that.
	tripsAllowed = 4
)

var errNoAnswer = errors.New("no answer in time")

// A path is what is known of the way to one server. Only one question at a time may use it.
type path struct {
	took [2]time.Duration // by the last two answers
}

// trip is how long an answer takes. A single slow one says more of the server than of the path, and is left out.
func (p *path) trip() time.Duration { return min(p.took[0], p.took[1]) }

// time runs one request, and ends its context if the answer is overdue. The time starts once there is a connection, since
// dialling has limits of its own. A new connection may be on a far slower path than the last, so it has longer.
func (p *path) time(ctx context.Context, request func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sent time.Time
	overdue := time.AfterFunc(time.Hour, func() { cancel(errNoAnswer) })
	defer overdue.Stop()
	connected := func(conn httptrace.GotConnInfo) {
		sent = time.Now()
		if conn.Reused {
			overdue.Reset(answerWithin + tripsAllowed*p.trip())
		} else {
			overdue.Reset(link.DialTimeout)
		}
	}
	err := request(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: connected}))
	if err == nil {
		p.took = [2]time.Duration{p.took[1], time.Since(sent)}
	}
	return err
}
