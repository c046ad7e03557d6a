package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"lifeboat/check/record"
)

// writers is how many API writes are under way at once.
const writers = 4

// Watch is an outside system at work until ctx ends. It writes, and reads each server's status, board, charts and history.
// Servers come and go, so a call that fails is only a call that was not answered.
func Watch(ctx context.Context, servers []*API, seed uint64) {
	var group sync.WaitGroup
	repeat := func(rate float64, do func()) { group.Go(func() { Repeat(ctx, rate, do) }) }
	for i := range uint64(writers) {
		load := NewLoad(seed + i)
		repeat(2, func() { postUntilDone(ctx, servers, load.Next()) })
	}
	for _, server := range servers {
		repeat(4, func() { _, _ = server.Status(ctx) })
		repeat(4, func() { _ = server.ReadBoard(ctx) })
		for _, plain := range []bool{true, false} {
			load := NewLoad(seed)
			repeat(4, func() { _ = server.ReadChart(ctx, load.Patient(), plain) })
			repeat(0.5, func() { _ = server.ReadExport(ctx, plain, false) })
		}
	}
	group.Wait()
}

// postUntilDone offers a write to each server in turn, as a careful caller would.
func postUntilDone(ctx context.Context, servers []*API, w Write) {
	for ctx.Err() == nil {
		for _, server := range servers {
			switch server.Post(ctx, w) {
			case http.StatusCreated, http.StatusBadRequest, http.StatusUnprocessableEntity:
				return
			}
		}
		time.Sleep(250 * time.Millisecond)
	}
}

// Await polls until a server's status is as wanted, and gives that server. Its error has the last that each one said.
func Await(ctx context.Context, servers []*API, wanted func(Status) bool) (*API, error) {
	last := make([]error, len(servers))
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for i, server := range servers {
			switch status, err := server.Status(ctx); {
			case err == nil && wanted(status):
				return server, nil
			case err == nil:
				last[i] = fmt.Errorf("%s says %+v", server.URL, status)
			case ctx.Err() == nil:
				last[i] = err
			}
		}
	}
	return nil, errors.Join(append(last, ctx.Err())...)
}

// Settle waits, once nothing more is being written, until a server is whole with every entry safe and has stayed
// the same for quiet. Then it records the history and every chart.
func Settle(ctx context.Context, servers []*API, quiet time.Duration, final bool) error {
	var fingerprint string
	var since time.Time
	server, err := Await(ctx, servers, func(s Status) bool {
		if s.State != record.Whole || s.Unsafe > 0 {
			return false
		}
		if s.Fingerprint != fingerprint {
			fingerprint = s.Fingerprint
			since = time.Now()
		}
		return time.Since(since) >= quiet
	})
	if err != nil {
		return err
	}
	for i := range patients {
		_ = server.ReadChart(ctx, Patient(fmt.Sprintf("P-%d", i)), true) // a patient may have no record yet
	}
	return server.ReadExport(ctx, true, final)
}
