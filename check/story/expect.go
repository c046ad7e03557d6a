//go:build unix

package story

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// expect records the answer to a probe. A nil failure means that the claim held.
func (s *site) expect(promise int, claim string, failure error) {
	probe := record.Probe{Promise: promise, Claim: claim}
	if failure != nil {
		probe.Failure = failure.Error()
		fmt.Fprintln(s.logs, "# BROKEN:", claim)
	}
	s.log.Add(record.Record{Probe: &probe})
}

// unless is a failure if held is false.
func unless(held bool, format string, args ...any) error {
	if held {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// await waits for a server to say what is wanted.
func (s *site) await(v *server, wanted func(client.Status) bool) error {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	_, err := client.Await(ctx, []*client.API{v.api}, wanted)
	return err
}

func inState(state string) func(client.Status) bool {
	return func(status client.Status) bool { return status.State == state }
}

func answering(client.Status) bool { return true }

// recovers waits, under load, for a server to be whole.
func (s *site) recovers(v *server) {
	s.expect(1, "a server is whole again once every phone is back", s.await(v, inState(record.Whole)))
}

// settle stops the load and records the site at rest.
func (s *site) settle(final bool) {
	s.quiet()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	for _, p := range s.phones { // a phone's writes go up in order, so this one shows that the rest have
		s.expect(1, "a write becomes safe once the faults are over", p.reaches(p.write("rest", `{}`, ""), record.Safe))
	}
	s.expect(1, "the site comes to rest whole, with every entry safe", client.Settle(ctx, s.apis(), time.Second, final))
}

// reaches waits for a phone to say one of the states of a write. One that is copied is still local: no server has it.
func (p *phone) reaches(w client.Write, states ...string) error {
	if slices.Contains(states, record.Local) {
		states = append(states, record.Copied)
	}
	for deadline := time.Now().Add(patience); !slices.Contains(states, p.Told(w).State); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s says %q of write %s, not %v", p.who, p.Told(w).State, w.Ref, states)
		}
	}
	return nil
}

// refuses is a failure unless the command fails, and mentions the cause.
func (s *site) refuses(cause string, args ...string) error {
	out, err := s.lifeboat.Run(args...)
	return unless(err != nil && strings.Contains(out+err.Error(), cause), "%v should fail with %q, and gave %.200q, %v", args, cause, out, err)
}

// answers is a failure unless a GET has the status code.
func (s *site) answers(api *client.API, path string, code int) error {
	reply, err := api.Get(s.ctx, path)
	return unless(err == nil && reply.Code == code, "%s should give %d, and gave %d %.200s, %v", path, code, reply.Code, reply.Body, err)
}
