package control

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/audit"
	"lifeboat/internal/service/handover"
	"lifeboat/internal/service/pieces"
	"lifeboat/internal/storage/kit"
)

const (
	receivePath = "/receive"
	// largestHandover is far more than a phone that keeps everything holds after a year.
	largestHandover = 8 << 30
	// A file's writes wait this long for history that is on its way, so that few are stamped twice.
	fetchPatience = 20 * time.Second
)

// Receive has the server take in a phone's handover file. The keys of its enrolments are given end to end, with zeros
// for any that did not take the kit to find.
func (c *Client) Receive(ctx context.Context, file io.Reader, keys []byte) (Received, error) {
	var received Received
	response, err := c.send(ctx, receivePath+"?key="+hex.EncodeToString(keys), file)
	if err != nil {
		return received, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&received)
	return received, err
}

func (h handlers) receive(w http.ResponseWriter, r *http.Request) {
	keys, _ := hex.DecodeString(r.URL.Query().Get("key")) // a wrong one opens nothing
	received, err := Receive(r.Context(), h.dir, h.backend, r.Body, keys)
	if err == nil {
		err = json.NewEncoder(w).Encode(received)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

// Receive is Client.Receive for a server in this process.
func Receive(ctx context.Context, dir string, backend Backend, file io.Reader, keys []byte) (Received, error) {
	file = io.LimitReader(file, largestHandover)
	defer io.Copy(io.Discard, file) //nolint:errcheck // a caller that is still sending would see a broken connection, and not the refusal
	id, err := identityOf(ctx, dir, backend)
	if err != nil {
		return Received{}, err
	}
	buffered := bufio.NewReader(file)
	if file = buffered; pieces.Is(buffered) {
		return receivePieces(ctx, backend, id.Server.Site, buffered)
	}
	var all Received
	var failure error
	rest := bytes.NewReader(keys)
	for part, err := range handover.Split(file) {
		var key handover.FileKey
		_, _ = rest.Read(key[:]) // most callers give none
		var one Received
		if err == nil {
			one, err = receiveEnrolment(ctx, dir, backend, id, part, key)
		}
		if err == nil {
			all.add(one)
		} else if !errors.Is(err, handover.ErrOtherSite) { // one enrolment must not keep the others back
			failure = cmp.Or(failure, err)
		}
	}
	switch {
	case len(all.Summary) == 0:
		return all, cmp.Or(failure, fmt.Errorf("nothing was taken in: %w", handover.ErrOtherSite))
	case failure != nil:
		return all, fmt.Errorf("%s That device has another enrolment too: %w", strings.Join(all.Summary, " "), failure)
	}
	return all, nil
}

// receiveEnrolment reads a file twice, so that nothing is taken from one that is damaged. In between it lies in the server's
// folder, still encrypted.
func receiveEnrolment(ctx context.Context, dir string, backend Backend, id *kit.Identity, file io.Reader, key handover.FileKey) (Received, error) {
	open := func(in io.Reader) (*handover.Reader, error) {
		return handover.Open(bufio.NewReader(in), id.Server.Site, func(lock handover.Lock) (handover.FileKey, error) {
			if key != (handover.FileKey{}) {
				return key, nil
			}
			return lock.Unlock(id.HandoverKeys(), id.Server.Secret)
		})
	}
	spool, err := os.CreateTemp(dir, "receiving-")
	if err != nil {
		return Received{}, err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()
	_ = os.Remove(spool.Name()) // where an open file can be removed, a crash then leaves nothing behind

	kept := bufio.NewWriter(spool)
	reader, err := open(io.TeeReader(file, kept))
	if err == nil {
		err = reader.Each(func(handover.Record) error { return ctx.Err() })
	}
	if failed := kept.Flush(); failed != nil {
		err = failed // a full disk would otherwise pass for a damaged file
	}
	if err == nil {
		reader, err = open(io.NewSectionReader(spool, 0, largestHandover))
	}
	if err != nil {
		return Received{}, fmt.Errorf("nothing was taken in: %w", err)
	}
	return (&receiver{backend: backend, file: reader}).take(ctx)
}

// A receiver feeds one sound file to the server, a record at a time, so that live work goes on between them.
type receiver struct {
	backend Backend
	file    *handover.Reader
	result  Received
	mayFill event.Spans
	waited  bool // for the history, before the first write
}

func (r *receiver) take(ctx context.Context) (Received, error) {
	if err := audit.LogAct(ctx, r.backend, "the handing in of a phone's file"); err != nil {
		return Received{}, err
	}
	r.result.Saved = time.UnixMilli(r.file.Saved).UTC()
	_, err := change(ctx, r.backend, func(s *server.Server) error {
		sender, err := s.ReceiveRoster(r.file.Phone, r.file.Roster)
		if err != nil {
			return err
		}
		s.ReceiveCheckpoints(sender, r.file.Checkpoints)
		r.result.Phone = sender.Label
		r.result.Revoked = sender.Revoked
		return nil
	})
	if err == nil {
		err = r.file.Each(func(record handover.Record) error { return r.takeRecord(ctx, record) })
	}
	if err != nil {
		return Received{}, err
	}
	return r.finish(ctx)
}

// finish waits for what the file has set going, and says what came of it.
func (r *receiver) finish(ctx context.Context) (Received, error) {
	if err := r.awaitHistory(ctx); err != nil {
		return Received{}, err
	}
	err := r.backend.Do(ctx, func(s *server.Server) {
		s.ParkSymbols()
		r.result.Recovered = s.CountHeld(r.mayFill)
		r.result.conclude(s.Status())
	})
	return r.result, err
}

func (r *receiver) takeRecord(ctx context.Context, record handover.Record) error {
	switch {
	case record.Run != nil:
		return r.backend.Peek(ctx, func(s *server.Server) { r.note(s.ReceiveRun(*record.Run)) })
	case record.Share != nil:
		return r.backend.Peek(ctx, func(s *server.Server) {
			if r.note(s.ReceiveShare(roster.IDOf(r.file.Phone), *record.Share)) {
				r.result.Shares++
			}
		})
	case record.End != nil:
		r.result.Unreadable = record.End.Unreadable
		return nil
	}
	if !r.waited {
		r.waited = true
		if err := r.awaitHistory(ctx); err != nil {
			return err
		}
	}
	_, err := change(ctx, r.backend, func(s *server.Server) error {
		if record.Part != nil {
			return s.ReceivePart(r.file.Phone, *record.Part)
		}
		if carried := record.Carried; carried != nil {
			return s.ReceiveCarried(r.file.Phone, carried.Stretch, &r.result.Writes)
		}
		return s.ReceiveWrites(r.file.Phone, record.Writes, &r.result.Writes)
	})
	return err
}

// note takes the server's word on a run or a share, and reports whether it was of use.
func (r *receiver) note(mayFill event.Spans, err error) bool {
	switch {
	case errors.Is(err, server.ErrUnproved):
		r.result.Unproved++
	case errors.Is(err, server.ErrNotSealed):
		r.result.Unsealed++
	case errors.Is(err, server.ErrExcluded):
		r.result.Excluded++
	}
	r.mayFill = r.mayFill.Union(mayFill)
	return len(mayFill) > 0
}

func (r *receiver) awaitHistory(ctx context.Context) error {
	for began := time.Now(); wake.After(ctx, retryEvery); {
		fetching, err := query(ctx, r.backend, (*server.Server).Fetching)
		if err != nil || !fetching || time.Since(began) > fetchPatience {
			return err
		}
	}
	return ctx.Err()
}
